# A rebuilt region's replica can make every region skip folds that no store has

## How it showed

In simulator seed 1000070003, a region was destroyed, and its rebuild was begun three times while the other regions crashed and restarted. Afterwards every copy of every store of one stripe, in all three regions,
was at fold 84 or before, and every replica of that stripe offered only the folds after 86, or later ones. Each store asked the others to seed it, and all declined. That stripe answered nothing again, and the rebuild never ended.

No answer was wrong. But the hubs went on to trim those folds' verdicts, and no command brings the stripe back, so we count its data as lost.

## Cause

By that seed's trace. A replica whose region begins a new epoch [cuts its commit batches](../crates/roles/src/stripe/epoch_end.rs) through all that it has fed, here 86, since they name batches that it has just dropped.
Unlike a trim, that does not wait until stores have saved them. It is harmless while other replicas keep those folds.

But the stripe's replicas in the second region were only at 84, and the third region had just been down. One of them followed the rebuilt replica, and [took its rebase](../crates/roles/src/stripe/mod.rs) to 86. Its neighbours and the third region then took the same
from it. A rebase is taken on the understanding that whatever it skips is stored in two regions, and nothing checks that.

## Not fixed yet

No fix has been tried. A replica should take a rebase only if every shard has been saved past it somewhere, and otherwise wait for its hubs, or another replica, to send the folds themselves.
The hubs must then be shown to keep those folds for it. The other two places that cut commit batches without regard to saves, in `notice_rebases` and at a hole in the feed, need the same look.

## Test

Expected to fail: `no_region_skips_folds_that_only_a_rebuilt_one_has_fed`, in `testing/sim/tests/seeds.rs`. It replays that seed, so a change to a role may hide it. A fix needs a test that builds the situation on purpose.

## Cost

None.

# A write that had been settled as `too_old` ran after a rebuild

## Who found it
An independent test of the core.

## How it showed
A cut-off region said `too_old` of a write, and was then destroyed and rebuilt. A `latest` read and the history showed that the write had had no effect. One more copy of it then ran, and overwrote a newer value.

## Cause
The stripe answered once the batch that ruled the id out was sealed in its own region. A rebuilt region's table has only what was folded.

## Fix
The leader says `too_old` only once [the batch that ruled the id out](cut-off-region-never-says-too-old.md) is folded ([`too_old.rs`](../../crates/log/src/stripe/too_old.rs)). It goes by batches and not by writes, since one that only logs a stamp can be lost too.
Certifiers were not affected: their table is made from folds.

| option | why not |
|---|---|
| Have a rebuilt region refuse every older stamp. | It misses ids with no stamp and regions that are put back, and a lost `regional` write could no longer be resent. |
| Give the error a bookmark, which the `latest` read would find lost. | Released clients would not send it. |

## Test
`a_write_is_too_old_only_once_what_rules_it_out_has_been_folded`, in [`stripe.rs`](../../crates/log/tests/stripe.rs).

## Cost
A plain write's `too_old` can take as long as a `global` ack. In a cut-off region that has yet to merge that batch, it is `unknown` until the region rejoins.
That includes a first send whose stamp is older than a name that its quota has pushed out, which a library used to send again at once with a newer stamp.

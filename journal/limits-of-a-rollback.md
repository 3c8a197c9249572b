# Three limits that no rule removes

**The problem.** [The fault model](../docs/operations/fault-model.md#what-it-cannot-survive) listed many losses that were only bugs. These three rows stay, and this is why.

## A whole cluster is put back while most dates are wrong

Every disk is as it was at the snapshot, so only the date says how far the lost branch may have gone. Take a cluster that is put back twice, with the same wrong date each time.
Both runs start from the same inputs, so whatever positions the second may choose, the first may have used. A bare position then names an entry of each. A bookmark has its branch's hash, and is refused.

A random leap would make that rare, and not impossible. It was not built: positions must stay under 2^53, and the cluster cannot tell such a start from any other, so every blackout would pay for one.

## A cluster is put back, and none of a PostgreSQL copy's nodes runs

Nothing writes to the database, so it is just as it would be had those nodes only stopped. It can hide the lost branch only by refusing whenever its nodes are down, [which was rejected](bugs/pg-view-ahead-of-log.md).
What it shows is a whole snapshot that was once committed.

## A caller changes the stamp of a resend

Once an id has been forgotten, a resend with a newer stamp has the same bytes as a first send under that id. Only a table that never forgot could tell them apart.

## A second reading

By a reader who wrote none of the three.

| proof | does it hold? |
|---|---|
| Wrong dates | **For a guarantee, yes.** Two runs from the same disks and dates draw from the same positions, so some pair of runs clashes. It does not show that nothing helps. [`Timeline::next`](../crates/model/src/timeline.rs) already leaps at random if the date is unset or has gone back. Only a plausible date that repeats gets no such leap. A leap of up to an hour at each blackout would use little of the 69 years, so that is a choice and not a limit. |
| PostgreSQL | **Yes, given that SQL must answer while its nodes are down.** No message reaches the database in either run, so it answers alike. A lease would shorten the time, and could not make it zero, since a restore may be quicker than any lease. |
| A changed stamp | **Yes, for a table of bounded size.** After enough names, two histories that differ in whether one id ran leave the same table. It must run that id in both, or refuse new names for ever. The archive has the ids, but a retention trims it. The same holds for a dropped stamp. |

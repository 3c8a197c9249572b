# A transaction that 0.4.0 declined commits after a kill

**Not fixed.**

## How it showed
It was foreseen when folds were given [their rules](../rules-in-the-fold.md), and then tried. One node of 0.3.0 was started with 0.4.0, and its upgrade was not finished. It declined 50 payments that wrote through a pointer to `_meridian/log`.
It was killed, and started with this build. One payment had then taken effect. After `SIGTERM` none had, nor after a kill once the upgrade had been finished.

It needs every node to go from an unfinished 0.4.0 to this build at once. A hub that had [stopped before the others](clean-stop-splits-a-verdict.md), and hears no offer of their verdicts, can do the same. While one node of 0.4.0 answers, this build refuses to start.

## Cause
A verdict is answered before its batch is on disk. Under edition 2 this build makes it again by the rules of 0.3.0, and nothing in the folder says that 0.4.0 ran last.

## What was tried
[The decision](../rules-in-the-fold.md#folds-that-are-stored-already) shows that the two releases can leave the same folder after opposite answers, and lists the traces of 0.4.0 that were looked at.
An earlier decline of the same kind on the tape would tell in this trial, but not for the first such transaction.

## Test
[`verdicts/main.rs`](../../testing/formats/tests/verdicts/main.rs): `open_bug_a_log_that_release_0_4_0_decided_under_edition_2_gives_the_same_bytes` is expected to fail.

## What to do meanwhile
Run `meridian upgrade finish` with 0.4.0 first, as the changelog says.

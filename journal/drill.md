# A drill of operator's commands against faults

Most hangs lay in the supervisor, the commands and the connectors, which the simulator never runs. So `testing/interop/drill.py` draws commands and faults from a seed, on real processes.

A planted bug made `reshard` return before its switch. One seed caught that, and another did not, since reports are checked only once the fault is healed.

## An hour on fresh seeds
Seeds 5000 to 5030 and 6002 to 6029 ran once each, two at a time, for 63 minutes. The machine was busy, with 40 to 400 runnable threads on 32 cores. They gave over 450 commands and repairs against a fault, and 29 restored into three regions.
The drill and the product changed meanwhile, so a seed may draw other steps now. The first 8 ran a release build from before the fixes below, and the other 51 ran test builds as those landed.

| seeds | outcome | cause |
|---|---|---|
| 57 of 59 | passed | |
| 5007 | failed | The product: [`fault` panicked beside a new node](bugs/fault-panics-beside-a-new-node.md). |
| 6013 | failed | The drill: it compared a history with its acks while a write was still in doubt. It now settles those first. |
| 6005, 6007, 6009 | passed, after 7 to 9 refusals | The product: [a freed disk was refused as full](bugs/freed-disk-is-refused-as-full.md). |
| 6002 | passed, after a silent minute | The product: [a command did not name its wait](bugs/commands-wait-without-a-name.md). The drill let `status` do so in its place, and now asks it of both. |

The drill also gained two checks. Every history must be whole, but for writes that are older than the retention, and a short retention must delete some. After `index add`, a search by words must find every write.

## In CI
`test_drill.py` runs seeds 0 and 1 with three fixed steps each, and seed 0 then restores its backup. Both passed five times of five, in 100 to 106 s together, on that busy machine. They use neither PostgreSQL nor S3, whose seeds take up to four minutes.

## What it does not check
- A node that keeps a copy in PostgreSQL is never moved, and no cluster is secured or upgraded.
- A command that fails under a fault is only run again. Its message is checked only if it says that nothing was changed.

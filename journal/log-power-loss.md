# The log, with its power cut at every step

**The problem.** An independent review deleted the log's `fdatasync`, and no test failed. The simulator has a disk of its own, and
the log's tests ran on a real one, where a kill loses nothing. The review also found that a new log's folder was not synced into its parent.

| option | |
|---|---|
| a faulty block device, or a FUSE file system | it tests the kernel too, but needs privileges, and cannot cheaply try every step |
| the real log inside the simulator | the log has threads and blocks, and a seed would try few of its steps |
| **the stores' `Volume` and its simulated disk** | chosen: it needed direct writes in place, which tear by sector |

`strace` shows the same real path before and after: one direct `pwrite64` and one `fdatasync` for each write. They now go through a
dynamic call. We did not time it.

[The test](../crates/storage/src/log/tests/crashes.rs) runs the writer's own loop over three boots, with files used again or deleted.
At every step it kills the log or cuts its power, lets it recover and write, and cuts the power again at every step of that.
Each of these was planted by hand, and failed a test:

| planted | what was seen |
|---|---|
| no sync of a write; of a new file's name; or of the log's folder into its parent | a write was lost |
| a write reported before its sync | a write was lost |
| no sync of the newest file in recovery | after a kill and then a power loss, the log was damaged |
| one salt for every use of a file | the log was damaged |
| no sync of a replaced file, of its name, or of the folders above it | the file was empty or missing |
| the real volume's syncs do nothing | the kernel did not refuse to sync `/dev/null` |

Recovery also synced the log's folder. A file's name is synced before anything is written to it, so that did nothing, and has gone.

**The same fault elsewhere.** Folders that were made for a node, a local cluster or the secrets were synced into their parents one level
up or not at all, and a node's was synced only by the process that stamped it. `write_durably` now syncs every folder above its
file, and a node does so at each start. A local cluster's `founding` marker was not synced. A bare `start` that crashed between
stamping its folder and writing its cluster file could never start again; it now takes its id from the stamp. The stores' engine was
already tested this way, and the archive's folder now is. No test cuts the power under the secrets or the marker.

**With real processes.** [`power_loss.rs`](../crates/cli/tests/processes/power_loss.rs) runs a demo with a preloaded library that saves what each sync covers. It kills nodes under load,
leaves their folders with only that, and checks every ack. It loses all that was not synced; partial losses and torn blocks are left to the tests above.

**Still assumed:** that the disk honours a flush. We also assumed that a sector is written whole or not at all, [and no longer do](bugs/torn-last-block.md).

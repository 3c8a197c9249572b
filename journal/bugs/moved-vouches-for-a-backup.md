# `--moved`, left in a service file, vouched for a backup

## Who found it
An independent test of the documents' own caveats, on real processes.

## How it showed
Central was cut off, so west was moved with `start --moved`, as the runbook said. A transaction committed. West was then put back to its backup from before the move, with the flag still in,
and the cut shifted to east. The global log forked, and two trucks got one container.

## Cause
The flag was an operator's word, but it was given again at every start. A marker in the folder was to make it count once, and the backup had no marker.

## Fix
The flag is gone. `meridian vouch` already did the same job, and it names the boot that it speaks to, so nothing can repeat it.

| option | why not |
|---|---|
| Keep the marker outside the folder. | A snapshot of the machine puts that back too. |
| Have the flag name the copy's identity. | A snapshot of the disk, taken after the copy and before its first start, has that identity. |
| Have the flag name a date. | It would trust a clock, and a restore within the time would still fork. |
| Ask the other regions whether the word has been used. | The one that knows is the one that is cut off. |

The other flags of `start` can be left in. `--restored` only takes trust away, and `--join` is read only while the folder is empty.

## Test
[`restoring.rs`](../../crates/cli/tests/processes/restoring.rs): `no_flag_of_start_vouches_for_a_folder`, which failed first; and `a_word_for_a_moved_region_does_not_hold_for_its_backup`, for the procedure that replaces it.
A second reader found those less strict than the first reproduction, since they send no second truck. With `vouch` in place of the flag, that reproduction passes on real processes. In CI only the simulator has it, as `a_verdict_survives_while_the_region_that_has_it_is_away`.

## Cost
A node whose service file still has the flag does not start until it is taken out. Moving a whole region while another is away takes one command more.

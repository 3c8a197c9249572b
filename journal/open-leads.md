# Leads that nobody has followed

Independent tests of the fixes left these. Each comes from reading the code, unless it says that it was seen.

## These could lose data or give a wrong answer
- An emptied hub goes by its file's edition for the one tick in which it first applies the merger's checkpoint, since `announce_configuration` ends a tick. Progress or a checkpoint of that tick may lack the doubtful times. So may the progress of a certifier that has been copied ahead of its merger.
- The log's points do not cover a backup's write that was saved only after a later election, so `backup` may miss a join there.
- A gateway that restarts in a restored cluster, and hears only a hub that has yet to reach the restore, takes the log for empty once that hub has stood still for a second or is cut off. It may then run a `regional` resend with no stamp.
- Seen: two sound backups of a trimmed archive of two shards restored other histories than their cluster had. They may only begin at other positions.

## These could stop progress
- One passing error in reading a backup may drop its `is_verified` for good.
- Seen once: `restore` succeeded, with no warning, while two of three copies of the archive were down.
- On starved cores, one region's stripes reached terms 42 and 50 with no node killed.

## From the first reports on 0.2.0
- An archive whose donor is lost before its first whole object is empty, but may not stop seeding. If every copy is such, `restore` may send the backup again and again, until one restarts.

# A copy that takes longer to seed than the log is kept never catches up

## How it showed

An independent review seeded an archive under load, on a link twice as fast as the writes. It finished, threw 602 MiB
away, finished again, threw 893 MiB away, and so on.

## Cause

A checkpoint is fixed when its transfer begins. If the log passes its budget meanwhile, it is trimmed past that
checkpoint, so the finished copy is stranded again. Every seeding starts from nothing, and an archive only grows.

## Not fixed yet

No fix was tried. The design:

- Seed the archive incrementally. The first pull names the last position that the recipient has. The donor sends only
  later objects, and cuts the one that spans that position; the recipient numbers their row groups and builds their
  postings itself. Each round is then shorter than the last, whenever the link is faster than the writes. A copy that
  merely lagged would also keep its data.
- The other stores have no such order. Their recipient should spool the feed to its own disk from the checkpoint's fold
  on, and apply it afterwards.
- Trim only as far as the budget needs, and not all the way to the next reader.

## Test

`crates/stores/tests/replica/seeding.rs`: `catches_up_though_the_log_is_kept_for_less_time_than_a_seeding_takes`, which
is expected to fail.

## Cost

None so far.

# `write` and `import` failed while the first region was down

## How it showed

An independent test of adoption killed the first of three regions. Both commands failed, though their help says that they use the others. `import` gave up after 5 s, whatever `--timeout-ms` said.

## Cause

Both must stay in one region once they have sent a write, and both took the first. The id of a `write` names its region, so that a repeat without `--stamp` goes to the right one.

## Fix

A `write` with neither `--region` nor `--id` fails over as the library does. Its id then names no region, so a repeat needs the `--stamp` that was printed with it, and goes to that stamp's region. Without the stamp it is not sent.

`import` first finds a region that answers a read at the latest position, or any that answers if its token may not read. A resumed import still settles its open calls where they were sent.

Choosing the region of a `write` beforehand would have kept the id as it was. But only a round trip between regions tells a cut-off region from an open one, and every command would have paid that.

## Test

`testing/interop/test_first_region.py`, and `a_write_leaves_a_first_region_that_is_down_and_its_repeat_follows_it` in `crates/cli/tests/calls.rs`.

## Cost

One round trip between regions at the start of an import. A script that repeats a `write` with only the `--id` must add the `--stamp`.

# One machine with no link abroad stopped its region taking writes

## How it showed

One machine of east lost its links to the other regions. Its logs grew until they reached their budget, and east then
refused writes.

## Cause

A stripe replica trimmed only what it had itself heard two regions' stores save, and a hub only what it had itself heard
a remote hub hold. Such a machine still gets every record through its neighbours. And one live replica over its budget
stops its whole group.

## Fix

At each checkpoint, a hub or stripe replica tells its neighbours how far it has itself heard that the log is held
elsewhere. One that needs the space goes by that, once. So one replica of each group must hear of all that the mark
rests on.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_machine_with_no_link_abroad_trims_its_logs`.

## Cost

Two small messages for each checkpoint, in version 5 of the `peer` format. Such a machine keeps its log at
`retain_bytes`, since it hears nothing from its readers abroad.

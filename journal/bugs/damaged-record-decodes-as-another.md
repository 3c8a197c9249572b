# A damaged fold or verdict batch decoded, and changed when it was sent on

## Who found it
The fuzzer of records, before any release had the fault.

## How it showed
A record whose optional date or ballast had a bad tag, and which had rules after that, was accepted. Encoded again, its rules were taken for the missing field.

## Cause
A trailing field with a bad tag passes for absent, and the new fields for rules were not checked against those before them.

## Fix
Both decoders refuse rules that follow an absent field.

## Test
[`mutations.rs`](../../testing/fuzz/tests/mutations.rs): `record`.

## Cost
About 35 lines.

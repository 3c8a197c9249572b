# Java took quadratic time over an entity's marks

## How it showed

An independent test of the kinds of bug that users of other databases report read an entity of 140,000 attributes with short names and marks. That took 30 to 61 s, against 0.6 s without marks.

## Cause

`Map.copyOf` probes linearly and does not spread its hashes, and short strings have hashes that lie close together.

## Fix

Every map or set of names that users choose is a `HashMap` or a `HashSet`: in `Entity`, `Write` and `DeclinedException`.

## Test

`marksOfShortNamesCostAboutAsMuchAsTheirValues` in Java's `ValuesTest`.

## Cost

A node for each mark.

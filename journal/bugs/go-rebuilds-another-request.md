# The same Go code built another request at each send

## How it showed

An independent test of the clients and connectors called `Add` of a name, and then `SetAll` with that name among others. In 47 of 90 sends its saved id was refused as that of a different request.

## Cause

The same as [in Java](java-rebuilds-another-request.md): the write was split where the name came back, in the order of a map.

## Fix

`SetAll` sorts the names.

## Test

`TestTheOrderOfAMapDoesNotChangeARequest` in `clients/go/updates_test.go`.

## Cost

A sort for each `SetAll`.

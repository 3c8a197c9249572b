# The same Java program built another request after a restart

## How it showed

An independent test of the client libraries set a default, and then called `setAll(Map.of(...))` with that name again. In 13 of 24 restarts the saved id was refused as that of a different request.

## Cause

Java began a new write wherever a name came back. That place followed the map's order, which differs in each process. Go did the same for `Add` and then `SetAll`.

## Fix

Java merges repeated sets, as the other libraries do. Java and Go sort the map that they are given.

## Test

Java's `ValuesTest`, and Go's `TestTheOrderOfAMapDoesNotChangeARequest`.

## Cost

A sort for each `setAll`. A Java transaction that names an attribute twice in one update may be another request than 0.4.0 built, so its saved id should be settled before the upgrade.

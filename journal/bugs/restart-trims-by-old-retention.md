# An archive trimmed by a retention that had been lifted

## How it showed

An independent test of backups and retention stopped an archive's node, ran `retention set forever`, wrote, and started the node. The new writes' history was deleted.

## Cause

The store aged its history by the feed, and took its retention from the node, which hears of a change later or, behind a cut link, never. A stream did the same.

## Fix

A store is told through which log time its retention is [confirmed](../confirmed-configuration.md) by most of its region's hubs, and nothing ages past that. After a start, or a change of retention, that time is zero.
The first version also looked for a trim as soon as a new retention was confirmed. That trimmed only the objects saved so far, and left the rest under the quarter that makes a trim due.

## Test

`crates/cli/tests/processes/configuration.rs`: `an_archive_that_has_not_heard_that_the_retention_is_lifted_deletes_nothing_newer`. `crates/stores/src/stream/tests.rs` has the stream.

## Cost

History is kept about a second longer. Nothing is deleted while most of a region's hubs are down, or run 0.2.0.

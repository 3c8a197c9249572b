# A worker with the plugin of 0.4.0 sent part of an entity as its whole state

## How it showed
An independent test of the connector's upgrade found it. A task moved from an upgraded worker to an older one during a snapshot. A key's last record then had 15 of its 25 attributes, and no task failed.

## Cause
The new plugin saves a page token that may lie inside an entity, with `entity_sent` beside it. The older one ignored that field, and took the entity's remaining parts for all of it. It ignored `writes_sent` too, and so would repeat part of an entry.

## Fix
An offset that has either field keeps its bookmark under `bookmark_within`. The older plugin needs `bookmark`, so its task fails. Every other offset is as before, and those of 0.4.0 are still read. Renaming `page` and `position` would have done as well, but people read those to see how far a share has come.

## Test
`OffsetTest`. Its test of offsets inside an entity or an entry failed before the fix.

## Cost
A task that meets such an offset on an older worker fails, and must be restarted once that worker is upgraded. The plugin can be taken back to 0.4.0 only while no share has such an offset.

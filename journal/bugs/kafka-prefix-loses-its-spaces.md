# The connector's prefix lost its spaces

## How it showed
An independent test that followed public reports of other systems' bugs found it. The prefix `"pay "` published `payroll/1`.

## Cause
Kafka's `ConfigDef` trims every string.

## Fix
`Settings.prefix` gives the value as it was sent, and everything uses that. The offsets name the prefix, so a connector that had followed the trimmed one fails, and says to start a new topic.

## Test
`TaskTest.aPrefixKeepsItsSpaces`.

## Cost
A space that was typed by mistake now counts.

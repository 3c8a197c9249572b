# A snapshot's records were dated after later writes

## How it showed
An independent test of the clients and connectors found it. An old state had a timestamp 2 to 5 s later than the write that followed it, so a consumer that goes by timestamps would keep the old one.

## Cause
Snapshot and gap records had no timestamp, so the producer used the time of sending.

## Fix
A share's timestamps never fall, and the last one is saved in its offset. A snapshot is dated a minute before its first page arrived, so that the writes after it seldom have to be raised from their own times.

The time of the snapshot's position would be exact, but no answer gives it. It could also be weeks old in an idle cluster, and Kafka would then delete the records at once.

## Test
`TaskTest.timestampsNeverFallAndAreNeverInTheFuture`. The fault test still requires each write to have its entry's time.

## Cost
An offset has one more field.

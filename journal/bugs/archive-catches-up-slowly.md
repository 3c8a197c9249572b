# A lagging archive gains only a minute in each minute at the peak

## Who found it
A run on 72 machines.

## How it showed
An archive was 20 minutes behind. While the peak went on, that of the busiest shard gained 0.29 million positions a second, which is the log's own rate. It was current after 534 s, half of them with no load.

## Cause
Not traced. Those machines had 0.25 to 0.9 of four cores idle, and four of the seven were also building indexes.

## No test
It did not show in the simulator. An archive that could apply ten times the load was held for 20 s, and was current 2.25 s later, where the least is 2.22. So in that story neither the feed nor its windows held it back.
What is left is the processor's time for each entry, which a simulation takes as given, and which only a benchmark can hold.

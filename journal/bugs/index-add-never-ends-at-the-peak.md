# `index add` does not end under the peak

## Who found it
A run on 72 machines.

## How it showed
After 800 s, 11 of 21 copies were ready, and the distance had grown from 237 to 308 million entries. The build was abandoned.

## Cause
With no load, the busiest shard's copies replayed 0.2 to 0.4 million positions a second, and the peak's log moves at 0.29. Writers are not slowed for a set that is building. In one region, two machines also got two new copies each.

## No test
It did not show in the simulator, where an index was added under a steady load, over 22 s of history, and took over in 2.2 s. A replay costs no processor time there.
Giving it a price would make the story fail by that price alone, and a faster replay would not make it pass. The speed of a replay belongs in a benchmark.

# The stores' CPU is spread thin

At a quarter of peak the four stores take 27% of the nodes' CPU: the key-value store about half of that, with its gets. No
function of theirs has 2%. On separate machines with two copies, the largest was the packing of strings.

Each pair below ran side by side on a shared machine, once, with two key-value copies. Figures are µs of CPU for each entry,
summed over three regions, of about 240 in all.

| | key-value threads | other | |
|---|---|---|---|
| a fold's hash slots are prefetched, and a get allocates less (ebee5ca) | 43.8 → 41.9 | stripes 41.4 → 40.6 | kept |
| strings are packed only at import, as in 6b07fa1 | 45.1 → 40.4 | saves and merges 27.4 → 30.2 | no: under 1% before the first large merge, for twice the bytes |
| abbreviated keys in a table's index, as in 5b2e1fa | the same samples, in another function | | no |
| a batch's sessions are prefetched | | more samples than before | no |

We expected more from taking the packing off the thread that answers gets. But each byte that is not packed is a byte of fresh
memory, first in a layer and then in the page cache, and that costs half as much as packing it did. A second copy of the
store repeats every apply, and is the larger cost.

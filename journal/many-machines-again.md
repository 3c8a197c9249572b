# The whole peak on 108 machines, again

**The questions.** One 32-core machine carries three tenths of the peak and a thirtieth of the data, so it cannot answer these.

1. Does a returning hub or worker still start a storm at the whole peak, and how busy is each of a hub's threads?
2. With roles counted by load, how many cores does the peak take over all 420 million shipments, and where do they and the waits go?
3. Is a destroyed worker made good within ten minutes, with no failed cold transaction?

One run of `testing/workloads/returns.toml` answers all three. The data needs 30 machines of 22 GiB in each region, and a repair needs spares.
We take 36, as did the run that showed the storm.

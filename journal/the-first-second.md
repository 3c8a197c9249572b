# The longer tail at 0.3 of the peak was the first second, and the extra cores were lent sessions

[Two runs of three](the-third-edition-timed.md) at 0.3 of the peak had a cold p99 of 141 to 168 ms in east, and took 1.7 more cores than the third. Those were two faults of the balancer.

- **It reacted late.** It measured over 100 ms. When the load began, the thread that a worker's roles share was swamped for 100 to 300 ms, and then the gateway's own thread for 100 more. The first second had a p99 of 146 to 242 ms, and it is a fifteenth of the run. It now measures over 25 ms.
- **Lent sessions did not come back.** A gateway that is 0.65 busy by itself measures 0.36 + 0.48 when it lends. They came back only if that sum stayed below 0.85 in each of 30 windows, and its average below 0.78. Now only the average counts. It must be below 0.95 for a second.

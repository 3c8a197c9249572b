# The advised cluster of small machines has not held the peak

## Who found it
[A run on 135 machines](../the-peak-on-small-machines.md), and a later one on 258.

## How it showed
The 135 machines of two cores that the planner advised acked 83% of the peak. Its new plan of 144 has never run. The 258 smaller ones that it advises acked 8.7% of the peak, and 99% of two fifths of it once they had settled.

## Cause
The first run's gateways were full, mostly with packets. The second collapsed under [clients' handshakes](redials-outlast-a-pause.md), which has been fixed since.

## No test
What is in doubt is the price of a call and of a packet on such machines. The simulator and the planner's tests take those prices as given, so a test of either would only repeat them. Only another run of that size can say.

# Rehearsals: a chain's links are made side by side

**The problem.** On about a hundred noisy machines, 63% of the hot transactions committed within a second. The aim is 97%.

## The roofline of a serial chain

The nth busiest container of `hot.toml` and `peak.toml` is offered 183 / n transactions a second, of 1,870 in all. For 97% to commit, every container must be able to take 125 a second.
That is a link every 8 ms, and every 5.5 ms while a region has the turn, since a third of the time passes between turns. A link goes from the hub through a gateway to its caller and back.
On those machines a link took 20 to 120 ms, and a caller that thinks for 6 ms would miss the aim on any machines. [So no shorter hop could reach it](chains.md#a-chain-holds-its-own-place).

A link needs only its predecessor's *new* value, and a container's new slot does not depend on its old one. So the links need not be made one after another.

# The whole peak on small machines

## The question
The brief allows up to 1,000 small machines, and the most that have run is 108. Does the peak hold on the fewest machines of one or two cores that the planner allows?
That is 135 machines of two cores, or 249 of one. The simulator's census of 1,000 nodes passes, but its machines are all alike, and it can only guess what a packet costs.

The run has a twentieth of the shipments, on the layout for all of them. Machines of two cores go first, since if they cannot hold it, those of one core cannot either.

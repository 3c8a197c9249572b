# A region that rejoins can refuse nearly all its `regional` writes

**Since [the one flow control](../reported-capacity.md):** both causes below are gone, with the window and the credit. A rejoining region's writes are limited only if its backlog stops shrinking, or most open regions are short of cores. [It still happens on ten cores](#again-with-the-one-flow-control). `folds_from_the_start_of_a_cut_do_not_set_the_pace_after_it` is now in `crates/roles/src/hub/log_usage.rs`, and passes: all 75,000 writes of the first 3 s are admitted. The other sections describe the code before it.

## How it showed

[`cut-one-machine.toml`](../fault-runs.md#the-three-failures-on-few-cores), unscaled, on ad07341, with ten cores for the nine nodes and the generator together. That gives each node one thread.
West acked 84,000 `regional` writes a second throughout the cut. Within a second of its end that fell, and for the other 320 s of the load it averaged 1,400. An earlier run, on f8df1c1, had every update acked.

The refused calls were tried again, and 40 s later the generator itself was seconds late. From then on, two fifths of east's and central's calls failed too, among them 26,432 cold transactions.
Their waits rose in step with the generator's lateness, so we take that for the cause; the run cannot show that the cluster would have served them. No ack was lost, and no answer was wrong.

## Cause

Two further runs printed the state of each gateway's admission every second. They showed two things.

1. **Folds from the start of the cut set the pace.** The others fold a few of the region's blocks just as it is cut off, and it learns of that first when it returns. Its window takes those for the
   rate of folding, and paces writers by it, while the region replays what the others did without it. After a cut of 60 s a gateway that had taken 1.3 MB a second was held to 46 KB, for 3 s. This ends with the backlog's first fold, or after 5.6 s.
   It cannot be what happened after 610 s, by when the window has dropped its marks for those blocks.
2. **Catching up makes the gateway's thread late, and lateness cuts write credit.** After a cut of 610 s, in a run that had gone wrong before, west's gateways were up to 82 ms late, where plain writes yield at 25, though the hubs reported no queue. Credit fell to between
   2,000 and 11,000 writes a second at each, of the 28,000 that it needed. Those writes yield to work that shares their thread, as they are meant to; but the replay does not yield to them.

The second is probably what happened in the first run, which had no such trace. With twenty cores, and slightly later code, every update was acked and none of the others' transactions failed. We have not run f8df1c1 on as few as ten.

## Not fixed yet

No fix has been tried. For the first, a window whose limit has been lifted could stay so until it has seen folds for a whole target delay. The second needs the replay to leave room on its thread.

## Test

Expected to fail, for the first cause: `folds_from_the_start_of_a_cut_do_not_set_the_pace_after_it`, in `crates/roles/src/gateway/regional_window.rs`. No test has the second, since the simulator has no processors.

## Again, with the one flow control

The same load ran on ten cores with a cut of 120 s, [once backlogs were merged faster](../a-backlog-by-capacity.md#why-it-still-ran-at-its-floor). Another cluster was running, and was not kept off those cores.
Its 10 million entries were merged in 63 s. For 40 s of that about 5,000 of 93,000 writes a second were acked, and it took three minutes more to get back to all of them.
The generator ran up to 5 s late, and 118 cold transactions failed. There was no breach in 32.7 million answers.

The cause is not traced. A guess: the rejoining region's own queues do not slow its backlog, since only open regions' do, so the merge takes the cores that its writers need.
`a_region_that_rejoins_on_busy_cores_goes_on_taking_regional_writes` does not show it. There all regions share one core, so the others' queues stand in for its own. Give west a core of its own next.

## In the simulator, with a core of its own

With one core for west's roles alone, the simulator shows it. West takes 100 writes a second through a cut of 12 s and after it.

| each write | the core, in ns a byte | the others in the cut | acked in the worst second |
|---|---|---|---|
| 3 KB | 240 (a cut of 8 s); 280; 320 | idle | 96; 47; 46% |
| 3 KB | 360, in nine seeds | idle | 1 to 49% |
| 12 KB | 50 to 88 | idle | all, after up to 0.9 s |
| 12 KB | 70 | 300 KB a second | 36%, in the first second |

So we infer two causes. A backlog moves at no less than 1 MB a second, however busy its own region is; with the larger writes that is under their own rate, and none is refused.
And the replay of what the others did yields to nobody. Real nodes write far more than 1 MB a second, so the second is the likelier there. No fix has been tried.

Expected to fail, for the first: `a_region_that_rejoins_on_its_own_busy_core_goes_on_taking_regional_writes`, in `testing/sim/src/progress/backlogs.rs`.

Under starved cores a real run also had west's stripes reach terms 42 and 50 with no node killed, and its nodes drop each other's connections as silent. That has not been followed.

## With no senders' controllers

In that story west now acks 34% in the first second after the heal, none in the next four, and then 26 to 57%. Its gateways refuse for `in_flight`. We infer that shipping, which nothing paces at the sender, fills its core.
[On 99 machines](../the-cut-on-the-advised-cluster.md) west acked 53 to 78% during its merge. Still no fix has been tried.

## With one pace

What a rejoining region has missed now comes at [a pace](../one-pace-for-a-rejoin.md) that its own calls can lower, but only to three times the write rate. The simulated story still fails, and we infer that 1 MB a second is still its cause.
With `cut-one-machine.toml` on 16 cores, west acked 93% of its writes during the merge, where it had acked 89%. Those are one run each.

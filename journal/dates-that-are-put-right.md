# Dates that are put right

## The problem
[Dating by a quorum](dated-by-a-quorum.md) deleted the guess by which release 0.3.0 doubted past times, and took any agreed date for the time. Its proof shows that no rule is right in every run.
But it answered even where the log itself showed a wrong date: a lone node that leapt ahead and came back [missed acked writes](bugs/lone-clock-leap-answers-wrongly.md). A right answer comes before progress, so such times should be refused.

## The rule
A *leap* is a gap between two folds' dates that log time does not account for. A *step back* is an agreed date that is over 500 ms before the last fold's time.

| what the folds show | what is refused |
|---|---|
| A leap alone | Nothing. It was an outage. |
| A leap, and then a step back of about its length | The times from the leap until the date has caught up, for ever. |
| A step back, and a leap past it before the date has caught up | Nothing more than the undated span. The date was slow, and dated no entry. |
| A step back of over 5 s after a longer leap, and the date runs on | The times from that leap on, since it may have been an outage and a wrong date together. |
| A step back of over 5 s with no such leap, and the date runs on | Every earlier time, unless a leap of that length follows within a day. Then only the times between the two. |
| A step back of 5 s at most that matches no leap within a day | Its own length. |

## Options
| option | why, or why not |
|---|---|
| Refuse every earlier time after any step back. | It is never wrong about the past. But one boot in 1970 would cost a lone node all of `at_time`, and so would each correction by a time service. |
| Bring back the rule of 0.3.0 as it was. | It reads each fold's own date, which an undated fold no longer carries, and it refuses right times after a slow boot. The simulator's `a_slow_date_at_boot_costs_no_earlier_time` holds that fix. |
| Only refuse from the last leap of about the step's length. | It ends the case that was shown. A cluster that was founded with its date ahead would still answer wrongly, and old and new hubs would [differ](bugs/upgrade-splits-doubtful-times.md). |
| **The table above, in the checkpoint's old layout.** | It has about 170 lines, where 0.3.0 had 220 without its tests. Both releases' folds give the same spans in every test, and either release reads the other's checkpoint. |

The worst of the old rule's refusals came from one slow hub, which could step the date back by itself. That now takes a quorum.

## What no rule can tell
In each of these, a run with right clocks leaves the same folds, and must be answered.

- A date that is slow after an outage, by less than the outage, and is later put right. That is two outages.
- A date that was ahead from the start, if the cluster is stopped just after it is put right, for as long as the step. That is a slow date which is corrected.
- A date that drifts ahead by under 5 s and is stepped back. The step does not say when the drift began. Times before it are out by at most the step.

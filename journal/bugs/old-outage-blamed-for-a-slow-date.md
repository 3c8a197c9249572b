# A date that is briefly slow is blamed on an old outage

*[One definition of time](../dated-by-a-quorum.md) has since replaced the rule and the tests that this describes.*

## How it showed
An independent test of the fixes to times stopped a lone node for 7 s. Later its date was 7 s slow for one second. `at_time` then refused every time since the outage.

## Cause
The fix of [lasting-fast-date-is-not-doubted](lasting-fast-date-is-not-doubted.md) pairs a step back with a leap of any age, and an outage looks like a leap. The span is given up at once, and is not given back when the date returns.

## Fix
Log time that has passed between two folds is no leap. So a pause of a lone node that lasted under 15 s is never blamed. Log time counts at most 10 s of one, and nothing of a restart or an election.

## Test
`a_pause_that_the_leader_has_timed_is_not_blamed_for_a_slow_date`, in `crates/log/src/doubtful_times.rs`.

## What is left
Any other outage is still blamed. These two logs have the same folds.

| | first gap of 20 s | step back of 20 s | second gap of 20 s |
|---|---|---|---|
| all times are right | an outage | the date goes wrong | it is set right |
| all since the first gap are wrong | the date goes wrong | it is set right | an outage, such as the restart that follows a correction |

| option | why not |
|---|---|
| Give the span back when the date returns. | The second log would answer wrongly. |
| Have the leader say that the second gap was a step, and no outage. | A machine that its hypervisor suspends shows the same. |
| Have a hub go by when it heard each fold. | One that lags would take a leap for an outage. |
| Put the leader's kernel boot and monotonic clock in each fold, to show that the first gap was an outage. | It is sound, and was not built. It needs a new version of `records`, and says nothing across a reboot or another leader. |

`a_date_that_is_briefly_slow_by_an_old_outages_length_puts_little_in_doubt` is expected to fail.

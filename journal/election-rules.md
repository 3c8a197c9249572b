# What each special election rule gains

[A switch](election-switches.patch), which is not applied, turned off one rule at a time. There were 600 random link patterns, 300 forced ones and 300 failures of one machine.
A run was repeated without each rule that it had reached, up to 120 times a rule for patterns and 27 for failures. In patterns the rule went off only at the fault, and only calls begun in the first half of promise 19's bound were timed.

Each figure is the mean change in the longest wait **without** the rule, and its standard error. So a rule that pays has a positive one.

| rule | patterns | misses with > without | % of the bound | failures | ms | a test in `replicas` needs it |
|---|---|---|---|---|---|---|
| await_candidate | 120 | 0>0 | -0.1±0.2 | 27 | +0.0±0.0 | no |
| deaf | 53 | 0>0 | +4.6±1.1 | 0 | - | yes |
| decline | 1 | 0>0 | +0.0±0.0 | 0 | - | yes |
| drop_gated | 103 | 9>9 | +0.3±0.3 | 0 | - | no |
| early_ping | 117 | 0>0 | -0.0±0.1 | 27 | -0.3±0.2 | no |
| futile | 6 | 0>0 | +7.5±4.8 | 0 | - | yes |
| head_start | 120 | 2>1 | -0.1±0.5 | 27 | +1.4±1.4 | no |
| hopeless_wait | 120 | 4>2 | -0.6±0.6 | 27 | +0.0±0.0 | no |
| ignore_unfit | 113 | 4>4 | -2.0±0.4 | 0 | - | no |
| kept_request | 78 | 5>5 | +0.1±0.8 | 24 | +23.1±8.2 | no |
| name_successor | 8 | 0>0 | -1.8±3.6 | 0 | - | no |
| obstacle_wait | 120 | 4>3 | -0.6±0.4 | 27 | +9.2±4.8 | no |
| outbid | 0 | - | - | 0 | - | no |
| owes_vote | 0 | - | - | 0 | - | yes |
| own_terms | 120 | 9>22 | +7.0±1.5 | 27 | +0.0±0.0 | yes |
| pass_win | 66 | 0>0 | -9.3±1.5 | 0 | - | no |
| pledge | 17 | 2>2 | -1.6±1.5 | 0 | - | no |
| repeat_votes | 120 | 4>4 | -0.2±0.2 | 27 | +2.5±1.5 | no |
| resigned | 120 | 9>9 | -0.1±0.1 | 19 | +0.0±0.0 | yes |
| retry_transfer | 0 | - | - | 0 | - | yes |
| rival_sync_wait | 0 | - | - | 0 | - | no |
| sync_wait | 29 | 0>0 | +0.4±0.4 | 0 | - | yes |
| vote_in_lease | 120 | 9>9 | +0.1±0.1 | 27 | +0.0±0.0 | no |
| voter_wait | 120 | 4>4 | +0.1±0.2 | 27 | +0.0±0.0 | no |
| withdraw_for_fitter | 120 | 9>4 | -2.4±0.8 | 27 | +0.0±0.0 | no |
| withdrawn | 4 | 0>0 | +0.0±0.0 | 27 | +0.0±0.0 | yes |
| yield | 22 | 0>0 | -0.3±0.3 | 27 | +7.4±6.7 | yes |

`own_terms`, `deaf` and `kept_request` clearly pay. **`pass_win`, `withdraw_for_fitter` and `ignore_unfit` cost time here.** `outbid` and `rival_sync_wait` were never reached, and no test in `replicas` needs them.

None has been deleted. Those five are the candidates, and have yet to be swept together, on fresh seeds. A sweep of this size cannot see a rule that mends one seed in a thousand.
`pass_win` and `outbid` come from [such seeds](bugs/far-elections.md), and `rival_sync_wait` acts only on slow disks. So this sweep is too little to delete them on.

# `status` said Healthy with no index, and while stores stood still

## How it showed

An independent review moved `index/0` by a rolling restart, and left no index in any region. Another left a node's stores 83 positions behind for a minute. `status` said Healthy to both.

## Cause

It looked only at the roles that a node reported, and called a role lagging only once it was 1,000 folds behind.

## Fix

Each node's roles are compared with those that the cluster file gives it. A node also reports the hash of its file, and is not believed if that differs.

A role that is behind the head of the log is watched until it moves. If it has not within the recovery bound, that is a symptom, in `status` and in the console.

## Test

`crates/admin/tests/scale.rs`: `a_role_that_its_node_does_not_run_is_a_problem`, `a_node_with_another_cluster_file_is_a_problem`, `a_store_that_stands_still_a_little_behind_the_log_is_a_problem`.

## Cost

`status` polls until every role that was behind has moved: as a rule once more, and at most for 3 s and five round trips. A node's status has a new field, `config_hash`.

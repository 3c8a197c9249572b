# Each case has a node `a` that is in trouble, beside a node `b` that nearly is. A check lists every
# alert that fires at its time, so one that lists none is a check for silence.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a node goes down, and another only restarts
    interval: 1m
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1 0x10}
      - {series: 'up{job="meridian", instance="b"}', values: 1 0 1x9}
    promql_expr_test:
      - &firing
        expr: count by (alertname, instance, region, entity, holder) (ALERTS{alertstate="firing"})
        eval_time: 2m
      - <<: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MeridianNodeDown", instance="a"}', value: 1}

  - name: a node restarts again and again
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="meridian", instance="a"}', values: 0+60x10}
      - {series: 'process_start_time_seconds{job="meridian", instance="b"}', values: 0 60x9}
    promql_expr_test:
      - <<: *firing
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MeridianNodeRestarting", instance="a"}', value: 1}

  - name: a region is cut off, and elsewhere only one hub of two
    interval: 1m
    input_series:
      - {series: 'meridian_node_info{instance="a", region="west"}', values: 1x60}
      - {series: 'meridian_node_info{instance="b", region="east"}', values: 1x60}
      - {series: 'meridian_node_info{instance="c", region="east"}', values: 1x60}
      - {series: 'meridian_role_healthy{instance="a", role="hub"}', values: 0x60}
      - {series: 'meridian_role_healthy{instance="b", role="hub"}', values: 0x60}
      - {series: 'meridian_role_healthy{instance="c", role="hub"}', values: 0x60}
      - {series: 'meridian_role_trouble{instance="a", role="hub", trouble="cut_off"}', values: 1x60}
      - {series: 'meridian_role_trouble{instance="b", role="hub", trouble="cut_off"}', values: 1x60}
    promql_expr_test:
      - {<<: *firing, eval_time: 0m}
      - <<: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="MeridianRegionCutOff", region="west"}', value: 1}

  - name: one backlog grows, and another is being merged
    interval: 1m
    input_series:
      - {series: 'meridian_node_info{instance="a", region="west"}', values: 1x60}
      - {series: 'meridian_node_info{instance="b", region="east"}', values: 1x60}
      - {series: 'meridian_backlog_entries{instance="a"}', values: 0+50000x30}
      - {series: 'meridian_backlog_entries{instance="b"}', values: 9000000-50000x30}
    promql_expr_test:
      - {<<: *firing, eval_time: 10m}
      - <<: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MeridianBacklogGrowing", region="west"}', value: 1}

  - name: troubles last, and an election does not
    interval: 1m
    input_series:
      - {series: 'meridian_role_trouble{instance="a", role="hub", trouble="leaderless"}', values: 1x60}
      - {series: 'meridian_role_trouble{instance="b", role="hub", trouble="leaderless"}', values: 1 stale}
      - {series: 'meridian_role_trouble{instance="a", role="stripe/0", trouble="old_copies"}', values: 1x60}
      - {series: 'meridian_role_trouble{instance="a", role="kv/0", trouble="stuck"}', values: 1x60}
      - {series: 'meridian_role_trouble{instance="a", role="index/0", trouble="halted"}', values: 1x60}
    promql_expr_test:
      - {<<: *firing, eval_time: 0m}
      - <<: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MeridianNoLeader", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianOldDisks", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianRoleStuck", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianDiskFull", instance="a"}', value: 1}

  - name: one copy has forked and one region waits, and others are soon compared
    interval: 1m
    input_series:
      - {series: 'meridian_node_info{instance="a", region="west"}', values: 1x60}
      - {series: 'meridian_node_info{instance="b", region="east"}', values: 1x60}
      - {series: 'meridian_role_trouble{instance="a", role="kv/0", trouble="diverged"}', values: 1x60}
      - {series: 'meridian_role_trouble{instance="b", role="kv/0", trouble="unconfirmed"}', values: 1 stale}
      - {series: 'meridian_role_trouble{instance="a", role="hub", trouble="uncompared"}', values: 1x60}
      - {series: 'meridian_role_trouble{instance="b", role="hub", trouble="uncompared"}', values: 1 stale}
    promql_expr_test:
      - {<<: *firing, eval_time: 0m}
      - <<: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MeridianLogForked", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianRegionWaiting", region="west"}', value: 1}

  - name: catching up goes through its stages and never ends
    interval: 1m
    input_series:
      - {series: 'meridian_role_trouble{instance="a", role="stripe/0", trouble="empty"}', values: 1x19 stale}
      - {series: 'meridian_role_trouble{instance="a", role="stripe/0", trouble="backfilling"}', values: _x20 1x40}
      - {series: 'meridian_role_trouble{instance="b", role="stripe/0", trouble="empty"}', values: 1x19 stale}
    promql_expr_test:
      - {<<: *firing, eval_time: 25m}
      - <<: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="MeridianStillCatchingUp", instance="a"}', value: 1}

  - name: a store finds no donor, and another soon does
    interval: 1m
    input_series:
      - {series: 'meridian_role_trouble{instance="a", role="kv/0", trouble="no_donor"}', values: 1x10}
      - {series: 'meridian_role_trouble{instance="b", role="kv/1", trouble="no_donor"}', values: 1 stale}
    promql_expr_test:
      - {<<: *firing, eval_time: 1m}
      - <<: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MeridianNoDonor", instance="a"}', value: 1}

  - name: a store stops, and another stays a minute behind
    interval: 1m
    input_series:
      - {series: 'meridian_position{job="meridian", instance="c", role="hub"}', values: 1000+1000x20}
      - {series: 'meridian_position{job="meridian", instance="a", role="archive/0"}', values: 1000x20}
      - {series: 'meridian_position{job="meridian", instance="b", role="kv/0"}', values: 0+1000x20}
    promql_expr_test:
      - {<<: *firing, eval_time: 5m}
      - <<: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MeridianStoreBehind", instance="a"}', value: 1}

  - name: a disk fills, and is damaged
    interval: 1m
    input_series:
      - {series: 'meridian_disk_size_bytes{instance="a"}', values: 100x20}
      - {series: 'meridian_disk_free_bytes{instance="a"}', values: 10x20}
      - {series: 'meridian_disk_size_bytes{instance="b"}', values: 100x20}
      - {series: 'meridian_disk_free_bytes{instance="b"}', values: 15x20}
      - {series: 'meridian_damaged_disks_total{instance="a"}', values: 0x9 1x10}
      - {series: 'meridian_damaged_disks_total{instance="b"}', values: 0x20}
    promql_expr_test:
      - {<<: *firing, eval_time: 5m}
      - <<: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MeridianDiskFilling", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianDiskDamaged", instance="a"}', value: 1}

  - name: one in twenty syncs and verdicts are slow, and elsewhere one in a thousand
    interval: 1m
    input_series:
      - {series: 'meridian_node_info{instance="a", region="west"}', values: 1x60}
      - {series: 'meridian_node_info{instance="b", region="east"}', values: 1x60}
      - {series: 'meridian_log_sync_seconds_bucket{instance="a", le="0.01"}', values: 0+950x20}
      - {series: 'meridian_log_sync_seconds_bucket{instance="a", le="1.0"}', values: 0+1000x20}
      - {series: 'meridian_log_sync_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x20}
      - {series: 'meridian_log_sync_seconds_bucket{instance="b", le="0.01"}', values: 0+999x20}
      - {series: 'meridian_log_sync_seconds_bucket{instance="b", le="1.0"}', values: 0+1000x20}
      - {series: 'meridian_log_sync_seconds_bucket{instance="b", le="+Inf"}', values: 0+1000x20}
      - {series: 'meridian_hop_seconds_bucket{instance="a", hop="verdict", le="0.1"}', values: 0+950x20}
      - {series: 'meridian_hop_seconds_bucket{instance="a", hop="verdict", le="1.0"}', values: 0+1000x20}
      - {series: 'meridian_hop_seconds_bucket{instance="a", hop="verdict", le="+Inf"}', values: 0+1000x20}
      - {series: 'meridian_hop_seconds_bucket{instance="b", hop="verdict", le="0.1"}', values: 0+999x20}
      - {series: 'meridian_hop_seconds_bucket{instance="b", hop="verdict", le="1.0"}', values: 0+1000x20}
      - {series: 'meridian_hop_seconds_bucket{instance="b", hop="verdict", le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - {<<: *firing, eval_time: 5m}
      - <<: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MeridianSlowDisk", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianSlowVerdicts", region="west"}', value: 1}

  - name: a gateway sees no transaction decided, and elsewhere one waits out an election
    interval: 1m
    input_series:
      - {series: 'meridian_node_info{instance="a", region="west"}', values: 1x5}
      - {series: 'meridian_node_info{instance="b", region="east"}', values: 1x5}
      - {series: 'meridian_undecided_seconds{instance="a", role="gateway", work="transactions"}', values: 2+60x5}
      - {series: 'meridian_undecided_seconds{instance="b", role="gateway", work="transactions"}', values: 4x5}
    promql_expr_test:
      - {<<: *firing, eval_time: 0m}
      - <<: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MeridianTransactionsUndecided", region="west"}', value: 1}

  - name: writes stall at a gateway, at a leader and on a stripe with none, and elsewhere a follower is behind
    interval: 1m
    input_series:
      - {series: 'meridian_node_info{instance="a", region="west"}', values: 1x5}
      - {series: 'meridian_node_info{instance="d", region="west"}', values: 1x5}
      - {series: 'meridian_undecided_seconds{instance="a", role="gateway", work="writes to stripe 0"}', values: 60x5}
      - {series: 'meridian_undecided_seconds{instance="a", role="stripe/0", work="writes to stripe 0"}', values: 0x5}
      - {series: 'meridian_undecided_seconds{instance="a", role="stripe/1", work="writes to stripe 1"}', values: 60x5}
      - {series: 'meridian_undecided_seconds{instance="d", role="stripe/1", work="writes to stripe 1"}', values: 0x5}
      - {series: 'meridian_group_leader{instance="a", role="stripe/1", group="regional"}', values: 1x5}
      - {series: 'meridian_undecided_seconds{instance="a", role="stripe/2", work="writes to stripe 2"}', values: 60x5}
      - {series: 'meridian_undecided_seconds{instance="d", role="stripe/2", work="writes to stripe 2"}', values: 60x5}
      - {series: 'meridian_node_info{instance="b", region="east"}', values: 1x5}
      - {series: 'meridian_node_info{instance="c", region="east"}', values: 1x5}
      - {series: 'meridian_undecided_seconds{instance="b", role="stripe/0", work="writes to stripe 0"}', values: 60x5}
      - {series: 'meridian_undecided_seconds{instance="c", role="stripe/0", work="writes to stripe 0"}', values: 0x5}
      - {series: 'meridian_group_leader{instance="b", role="stripe/0", group="regional"}', values: 0x5}
      - {series: 'meridian_group_leader{instance="c", role="stripe/0", group="regional"}', values: 1x5}
    promql_expr_test:
      - <<: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MeridianWritesUndecided", region="west"}', value: 3}

  - name: calls are refused, and elsewhere only rejected
    interval: 1m
    input_series:
      - {series: 'meridian_node_info{instance="a", region="west"}', values: 1x60}
      - {series: 'meridian_node_info{instance="b", region="east"}', values: 1x60}
      - {series: 'meridian_calls_total{instance="a", call="transact", outcome="ok"}', values: 0+900x20}
      - {series: 'meridian_calls_total{instance="a", call="transact", outcome="overloaded"}', values: 0+100x20}
      - {series: 'meridian_calls_total{instance="b", call="transact", outcome="ok"}', values: 0+500x20}
      - {series: 'meridian_calls_total{instance="b", call="transact", outcome="rejected"}', values: 0+490x20}
      - {series: 'meridian_calls_total{instance="b", call="transact", outcome="unknown"}', values: 0+10x20}
    promql_expr_test:
      - {<<: *firing, eval_time: 3m}
      - <<: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MeridianCallsFailing", region="west"}', value: 1}

  - name: refusals add up over the hubs
    interval: 1m
    input_series:
      - {series: 'meridian_hot_refusals_per_second{instance="a", entity="container/1", attribute="slot"}', values: 0.8x20}
      - {series: 'meridian_hot_refusals_per_second{instance="b", entity="container/1", attribute="slot"}', values: 0.8x20}
      - {series: 'meridian_hot_refusals_per_second{instance="b", entity="container/2", attribute="slot"}', values: 0.8x20}
    promql_expr_test:
      - {<<: *firing, eval_time: 5m}
      - <<: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MeridianHotEntity", entity="container/1"}', value: 1}

  - name: one holder's ids near their quota in one table
    interval: 1m
    input_series:
      - {series: 'meridian_dedup_quota_used_ratio{instance="a", holder="depot"}', values: 0.95x5}
      - {series: 'meridian_dedup_quota_used_ratio{instance="b", holder="depot"}', values: 0.2x5}
      - {series: 'meridian_dedup_quota_used_ratio{instance="c", holder="port"}', values: 0.6x5}
    promql_expr_test:
      - <<: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MeridianIdsNearQuota", holder="depot"}', value: 1}

  - name: one hub's clock is far from the others, and one node's is far from that of Prometheus
    interval: 1m
    input_series:
      - {series: 'meridian_clock_skew_seconds{instance="a", role="hub"}', values: 30x5}
      - {series: 'meridian_clock_skew_seconds{instance="b", role="hub"}', values: 0.1x5}
      - {series: 'meridian_date_seconds{instance="b"}', values: 1+60x5}
      - {series: 'meridian_date_seconds{instance="c"}', values: 20+60x5}
      - {series: 'meridian_times_stand_still{instance="a", role="hub"}', values: 0 0 0 1 1 1}
    promql_expr_test:
      - <<: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MeridianClockSkewed", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianClockSkewed", instance="c"}', value: 1}
      - <<: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MeridianClockSkewed", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianClockSkewed", instance="c"}', value: 1}
          - {labels: '{alertname="MeridianTimesStandStill"}', value: 1}

  - name: a certificate nears its end
    interval: 1m
    input_series:
      - {series: 'meridian_certificate_expires_soon{instance="a"}', values: 1x5}
      - {series: 'meridian_certificate_expires_soon{instance="b"}', values: 0x5}
    promql_expr_test:
      - <<: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MeridianCertificateExpiring", instance="a"}', value: 1}

  - name: the scrape's token expires
    interval: 1m
    input_series:
      - {series: 'up{job="meridian", instance="a"}', values: 1 0x10}
    promql_expr_test:
      - <<: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="MeridianNodeDown", instance="a"}', value: 1}
          - {labels: '{alertname="MeridianNoNodeScraped"}', value: 1}

  - name: a store stays damaged, and another has long been refilled
    interval: 1m
    input_series:
      - {series: 'meridian_role_trouble{instance="a", role="kv/0", trouble="damaged"}', values: 1x100}
      - {series: 'meridian_damaged_disks_total{instance="a", role="kv/0"}', values: 0 1x100}
      - {series: 'meridian_damaged_disks_total{instance="b", role="kv/0"}', values: 0 1x100}
    promql_expr_test:
      - <<: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="MeridianDiskDamaged", instance="a"}', value: 1}

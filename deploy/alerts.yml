# Prometheus rules for the job `meridian`. `critical` means that calls are failing now.
# Test them with: promtool test rules alerts.test.yml
groups:
  - name: meridian
    rules:
      - alert: MeridianNodeDown
        expr: up{job="meridian"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operations/runbook.md#a-node-is-down

      # No other alert can fire then.
      - alert: MeridianNoNodeScraped
        expr: max by (job) (up{job="meridian"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node can be scraped. Either all are down, or the scrape's token has expired."
          runbook: docs/operations/runbook.md#a-node-is-down

      - alert: MeridianNodeRestarting
        expr: changes(process_start_time_seconds{job="meridian"}[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in half an hour."
          runbook: docs/operations/runbook.md#a-node-is-down

      # One hub that has lost its own network is not a region that is cut off.
      - alert: MeridianRegionCutOff
        expr: |
          count by (region) (meridian_node_info and on (instance) meridian_role_trouble{role="hub", trouble="cut_off"})
            == count by (region) (meridian_node_info and on (instance) meridian_role_healthy{role="hub"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} is cut off, and refuses transactions and global writes."
          runbook: docs/operations/runbook.md#a-region-is-cut-off

      - alert: MeridianBacklogGrowing
        expr: |
          max by (region) (
            (meridian_backlog_entries > 100000 and meridian_backlog_entries > meridian_backlog_entries offset 5m)
              * on (instance) group_left (region) meridian_node_info)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has {{ $value | humanize }} entries that no other region is sure to have."
          runbook: docs/operations/runbook.md#a-region-is-cut-off

      - alert: MeridianNoLeader
        expr: meridian_role_trouble{trouble="leaderless"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} knows of no leader."
          runbook: docs/operations/runbook.md#a-group-has-no-leader

      # These two go by outcomes, whatever the cause. No single fault may stall a region for 15 s.
      - alert: MeridianTransactionsUndecided
        expr: |
          max by (region) (
            (meridian_undecided_seconds{work="transactions"} > 15) * on (instance) group_left (region) meridian_node_info)
        labels: {severity: critical}
        annotations:
          summary: "A gateway in {{ $labels.region }} has seen no transaction decided for {{ $value | humanizeDuration }}."
          runbook: docs/operations/runbook.md#nothing-is-being-decided

      # By a gateway, by the stripe's leader, or by all its replicas. Any one of the others may merely be behind.
      - alert: MeridianWritesUndecided
        expr: |
          max by (region, work) (
            (meridian_undecided_seconds{role="gateway", work!="transactions"}
              or meridian_undecided_seconds{role=~"stripe/.*"} and on (instance, role) meridian_group_leader == 1)
            * on (instance) group_left (region) meridian_node_info) > 15
          or min by (region, work) (
            meridian_undecided_seconds{role=~"stripe/.*"} * on (instance) group_left (region) meridian_node_info) > 15
        labels: {severity: critical}
        annotations:
          summary: "No {{ $labels.work }} in {{ $labels.region }} have been decided for {{ $value | humanizeDuration }}."
          runbook: docs/operations/runbook.md#nothing-is-being-decided

      - alert: MeridianLogForked
        expr: meridian_role_trouble{trouble=~"diverged|unconfirmed"}
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} holds entries or verdicts that may differ from the other copies', and does not answer."
          runbook: docs/operations/runbook.md#the-global-log-has-forked

      - alert: MeridianOldDisks
        expr: meridian_role_trouble{trouble=~"old_copies|orphaned|forked"}
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} shows that its region has old disks."
          runbook: docs/operations/runbook.md#a-disk-is-damaged-lost-or-restored-from-a-backup

      - alert: MeridianNoDonor
        expr: meridian_role_trouble{trouble="no_donor"}
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} finds no copy to be seeded from. Its shard may have none left."
          runbook: docs/operations/runbook.md#a-shard-has-no-copy-left

      - alert: MeridianRegionWaiting
        expr: count by (region) (meridian_node_info and on (instance) meridian_role_trouble{trouble="uncompared"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Replicas in {{ $labels.region }} have restarted, and wait to be compared with the other regions."
          runbook: docs/operations/runbook.md#a-region-has-restarted-while-another-is-away

      - alert: MeridianRoleStuck
        expr: meridian_role_trouble{trouble="stuck"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} does not report its status."
          runbook: docs/operations/runbook.md#a-node-is-slow-or-stuck

      - alert: MeridianStillCatchingUp
        expr: max without (trouble) (meridian_role_trouble{trouble=~"empty|unregistered|superseded|restored|backfilling|starting|seeding|refilling"})
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} has been catching up for half an hour."
          runbook: docs/operations/runbook.md#a-node-is-catching-up

      # Measured in time, so that it means the same at any load.
      - alert: MeridianStoreBehind
        expr: |
          meridian_position{role=~"(kv|index|archive|stream)/.*"}
            < on (job) group_left max by (job) (meridian_position{role="hub"} offset 5m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} is more than five minutes behind the log."
          runbook: docs/operations/runbook.md#a-store-is-behind

      - alert: MeridianDiskFilling
        expr: meridian_disk_free_bytes / meridian_disk_size_bytes < 0.12
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          runbook: docs/operations/runbook.md#a-disk-is-full

      - alert: MeridianDiskFull
        expr: count by (instance) (meridian_role_trouble{trouble=~"low_on_disk|halted|over_budget"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Roles on {{ $labels.instance }} have stopped for lack of disk space."
          runbook: docs/operations/runbook.md#a-disk-is-full

      - alert: MeridianDiskDamaged
        expr: |
          increase(meridian_damaged_disks_total[1h]) > 0
            or max without (trouble) (meridian_role_trouble{trouble="damaged"})
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} on {{ $labels.instance }} found its files damaged, and started empty or stopped."
          runbook: docs/operations/runbook.md#a-disk-is-damaged-lost-or-restored-from-a-backup

      - alert: MeridianSlowDisk
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(meridian_log_sync_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One in a hundred syncs on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          runbook: docs/operations/runbook.md#a-node-is-slow-or-stuck

      # A rejection is a right answer, and is not counted.
      - alert: MeridianCallsFailing
        expr: |
          sum by (region, call) (
            rate(meridian_calls_total{outcome=~"overloaded|unavailable|unknown|expired"}[5m])
              * on (instance) group_left (region) meridian_node_info)
          / sum by (region, call) (rate(meridian_calls_total[5m]) * on (instance) group_left (region) meridian_node_info)
            > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.call }} calls in {{ $labels.region }} fail."
          runbook: docs/operations/runbook.md#calls-are-refused-or-slow

      # Set it to a few times the round trip to the nearest other region.
      - alert: MeridianSlowVerdicts
        expr: |
          histogram_quantile(0.99, sum by (region, le) (
            rate(meridian_hop_seconds_bucket{hop="verdict"}[5m]) * on (instance) group_left (region) meridian_node_info))
            > 0.4
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One in a hundred verdicts in {{ $labels.region }} takes {{ $value | humanizeDuration }}."
          runbook: docs/operations/runbook.md#calls-are-refused-or-slow

      - alert: MeridianHotEntity
        expr: sum by (entity, attribute) (meridian_hot_refusals_per_second) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More callers want {{ $labels.attribute }} of {{ $labels.entity }} than can take turns."
          runbook: docs/operations/runbook.md#transactions-on-some-entity-are-slow-or-refused

      - alert: MeridianIdsNearQuota
        expr: max by (holder) (meridian_dedup_quota_used_ratio) > 0.9
        labels: {severity: warning}
        annotations:
          summary: "The request ids of {{ or $labels.holder \"all clients\" }} take {{ $value | humanizePercentage }} of their quota."
          runbook: docs/operations/runbook.md#a-quota-of-request-ids-is-used-up

      # The second test compares a node with Prometheus, since hubs that are all wrong agree.
      - alert: MeridianClockSkewed
        expr: |
          max by (instance) (meridian_clock_skew_seconds) > 0.25
            or max by (instance) (abs(meridian_date_seconds - timestamp(meridian_date_seconds))) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The date of {{ $labels.instance }} is out by {{ $value | humanizeDuration }}."
          runbook: docs/operations/runbook.md#clocks-disagree

      - alert: MeridianTimesStandStill
        expr: max(meridian_times_stand_still) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "New entries are undated, so nothing can be read or restored at these times."
          runbook: docs/operations/runbook.md#clocks-disagree

      - alert: MeridianCertificateExpiring
        expr: meridian_certificate_expires_soon == 1
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under 30 days left."
          runbook: docs/operations/runbook.md#replacing-secrets

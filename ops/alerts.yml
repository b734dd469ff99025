# `page` means that trades fail, or will at the next failure. `ticket` can wait for the morning.
# `runbook` names a section of docs/runbook.md. The labels come from `lockstep targets`.

groups:
  - name: lockstep
    rules:
      # How many more failures each group survives, or less than 0 if it has stopped. A node that
      # is down has no metrics of its own, so `up * 0` stands in for them.
      - record: lockstep:epoch_log:survives
        expr: |
          sum by (cluster) (lockstep_epoch_voter{epoch_log="member"} or up{job="lockstep", epoch_log="member"} * 0)
            - ceil(count by (cluster) (up{job="lockstep", epoch_log="member"}) / 2)
      - record: lockstep:lane:survives
        expr: sum by (cluster, lane) (lockstep_lane_voter or up{job="lockstep", role="sequencer"} * 0) - 2
      - record: lockstep:partition:survives
        expr: sum by (cluster, partition) (lockstep_serving{role="replica"} or up{job="lockstep", role="replica"} * 0) - 1

      - alert: LockstepOrderStopped
        expr: sum by (cluster) (lockstep_epoch_leader or up{job="lockstep"} * 0) == 0
        for: 15s
        labels: {severity: page, runbook: lost-majority}
        annotations:
          summary: The epoch log has no leader, so no transaction runs.

      - alert: LockstepGroupStopped
        expr: lockstep:lane:survives < 0 or lockstep:partition:survives < 0
        for: 15s
        labels: {severity: page, runbook: lost-majority}
        annotations:
          summary: '{{ if $labels.lane }}Lane {{ $labels.lane }}{{ else }}Partition {{ $labels.partition }}{{ end }} has stopped.'

      - alert: LockstepNoFailureToSpare
        expr: lockstep:epoch_log:survives == 0 or lockstep:lane:survives == 0 or lockstep:partition:survives == 0
        for: 5m
        labels: {severity: page, runbook: lost-machine}
        annotations:
          summary: The next failure stops {{ if $labels.lane }}lane {{ $labels.lane }}{{ else if $labels.partition }}partition {{ $labels.partition }}{{ else }}the epoch log{{ end }}.

      - alert: LockstepNodeDown
        expr: up{job="lockstep"} == 0
        for: 2m
        labels: {severity: ticket, runbook: lost-machine}
        annotations:
          summary: '{{ $labels.node }} does not answer.'

      # Each start begins the waits of the other alerts anew. A replica's scrub can take 40 minutes to reach a bad place.
      - alert: LockstepNodeRestarting
        expr: changes(process_start_time_seconds{job="lockstep"}[15m]) >= 4 or changes(process_start_time_seconds{job="lockstep"}[6h]) >= 8
        labels: {severity: ticket, runbook: restarts}
        annotations:
          summary: '{{ $labels.node }} restarts again and again.'

      - alert: LockstepNodeBehind
        expr: lockstep_serving{role!="registrar"} == 0 or lockstep_lag_epochs{role!="registrar"} > 200
        for: 15m
        labels: {severity: ticket, runbook: slow-or-refusing}
        annotations:
          summary: '{{ $labels.node }} is not catching up.'

      - alert: LockstepReplicasDiffered
        expr: increase(lockstep_hash_mismatches_total[10m]) > 0 or increase(lockstep_result_mismatches_total[10m]) > 0 or lockstep_hash_disputes > 0
        labels: {severity: page, runbook: hash-mismatch}
        annotations:
          summary: '{{ $labels.node }} saw replicas differ.'

      - alert: LockstepHistoryChanged
        expr: increase(lockstep_history_changed_total[10m]) > 0
        labels: {severity: page, runbook: history-changed}
        annotations:
          summary: 'A client of {{ $labels.node }} saw a history that the cluster no longer has.'

      # A replica that cannot reach the target overstates the lag, and one that is replaying understates it.
      # A partition that is down is behind by the time since it last served.
      - alert: LockstepBackupBehind
        expr: |
          max by (cluster) (
            min by (cluster, partition) (lockstep_backup_lag_seconds and lockstep_serving == 1)
            or (
              time() - max by (cluster, partition) (max_over_time(timestamp(lockstep_backup_on == 1 and lockstep_serving == 1)[30m:15s]))
              and on (cluster, partition) lockstep:partition:survives < 0
              unless on (cluster) (lockstep_backup_on == 0 and lockstep_serving == 1)
            )
          ) > 30
        for: 2m
        labels: {severity: page, runbook: backup-behind}
        annotations:
          summary: 'The backup is {{ $value | humanizeDuration }} behind. `lockstep status` says why.'

      - alert: LockstepBackupFailing
        expr: avg_over_time(lockstep_backup_failing[5m]) > 0.5
        for: 10m
        labels: {severity: ticket, runbook: backup-behind}
        annotations:
          summary: '{{ $labels.node }} cannot use the target of the backup.'

      - alert: LockstepChangeLogGap
        expr: lockstep_change_log_has_gap > 0
        for: 15m
        labels: {severity: ticket, runbook: backup-behind}
        annotations:
          summary: 'The change log of {{ $labels.node }} has a gap that no sibling has filled.'

      - alert: LockstepDiskFilling
        expr: lockstep_disk_free_bytes / lockstep_disk_size_bytes < 0.1
        for: 1m
        labels: {severity: page, runbook: full-disk}
        annotations:
          summary: '{{ $labels.node }} has {{ $value | humanizePercentage }} of its disk left.'

      # Writes are refused long before a disk is full, since compaction needs the rest.
      - alert: LockstepRoomRunningOut
        expr: max_over_time(lockstep_disk_room_bytes[5m]) / lockstep_disk_size_bytes < 0.05
        for: 1m
        labels: {severity: ticket, runbook: full-disk}
        annotations:
          summary: '{{ $labels.node }} has room for rows on only {{ $value | humanizePercentage }} of its disk.'

      # Each compaction clears the flag for a moment, which must not restart the wait.
      - alert: LockstepNoRoom
        expr: max_over_time(lockstep_disk_full[30s]) > 0
        for: 45s
        labels: {severity: page, runbook: full-disk}
        annotations:
          summary: '{{ $labels.node }} has no room for more rows.'

      - alert: LockstepClocksDisagree
        expr: max by (cluster) (lockstep_clocks_disagree) > 0
        for: 30s
        labels: {severity: page, runbook: clocks-disagree}
        annotations:
          summary: 'The clocks disagree, so calls that read the time are refused and timers wait. Set them right, and if this lasts run `lockstep set-time`.'

      - alert: LockstepDiskStalled
        expr: lockstep_disk_stalled > 0
        for: 30s
        labels: {severity: page, runbook: stalled-disk}
        annotations:
          summary: '{{ $labels.node }} stores nothing.'

      # The first scrape of a process may count a find already, which `increase` would miss.
      - alert: LockstepStoreDamaged
        expr: lockstep_damage_found > 0 unless lockstep_damage_found == lockstep_damage_found offset 1h
        labels: {severity: ticket, runbook: damaged-data}
        annotations:
          summary: '{{ $labels.node }} has found its rows or files damaged.'

      - alert: LockstepLogNotTrimmed
        expr: max by (cluster, lane) (lockstep_log_bytes / lockstep_log_limit_bytes) > 0.5
        for: 1m
        labels: {severity: page, runbook: full-disk}
        annotations:
          summary: The log of lane {{ $labels.lane }} is half way to its limit.

      - alert: LockstepMemoryNearBudget
        expr: process_resident_memory_bytes / lockstep_memory_budget_bytes > 0.9
        for: 1m
        labels: {severity: page, runbook: memory}
        annotations:
          summary: '{{ $labels.node }} uses {{ $value | humanizePercentage }} of its memory budget.'

      - alert: LockstepRequestsFailing
        expr: |
          (sum by (cluster) (rate(lockstep_refusals_total{reason=~"overloaded|partition_unavailable|no_leader|late|disk_full|over_quota"}[1m]))
            + sum by (cluster) (rate(lockstep_answers_total{status="unknown"}[1m])))
            / sum by (cluster) (rate(lockstep_answers_total[1m])) > 0.001
        for: 2m
        labels: {severity: page, runbook: slow-or-refusing}
        annotations:
          summary: '{{ $value | humanizePercentage }} of requests are refused or get no answer.'

      - alert: LockstepSlow
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(lockstep_request_seconds_bucket[1m]))) > 0.025
        for: 10m
        labels: {severity: ticket, runbook: slow-or-refusing}
        annotations:
          summary: The slowest 1% of requests wait more than 25 ms.

      # A machine's slowness comes and goes, so one quick moment must not restart the wait.
      - alert: LockstepSlowMachine
        expr: avg_over_time(lockstep_slow[5m]) > 0.5
        for: 10m
        labels: {severity: ticket, runbook: slow-machine}
        annotations:
          summary: '{{ $labels.node }} is much slower than another member of its lane. `lockstep status` says why.'

      - alert: LockstepNodeSaturated
        expr: rate(lockstep_loop_busy_seconds_total[1m]) > 0.85
        for: 10m
        labels: {severity: ticket, runbook: slow-or-refusing}
        annotations:
          summary: The event loop of {{ $labels.node }} is nearly always busy.

      - alert: LockstepRecordQuota
        expr: max by (cluster, partition) (lockstep_record_quota_percent) >= 60
        labels: {severity: ticket, runbook: over-quota}
        annotations:
          summary: A token has used {{ $value }}% of its quota of idempotency records on partition {{ $labels.partition }}.

      - alert: LockstepReceiptsGrowing
        expr: |
          lockstep_receipt_bytes / lockstep_disk_size_bytes > 0.25
            or 14 * 86400 * deriv(lockstep_receipt_bytes[6h]) / lockstep_disk_free_bytes > 1
        for: 1h
        labels: {severity: ticket, runbook: receipts}
        annotations:
          summary: 'Receipts of chosen ids take a quarter of the disk of {{ $labels.node }}, or will fill it within two weeks.'

      - alert: LockstepCertificatesExpiring
        expr: sum by (cluster) (lockstep_certificate_expiring) > 0
        labels: {severity: ticket, runbook: expiring-certificates}
        annotations:
          summary: The certificates of {{ $value }} nodes end within 60 days.

      - alert: LockstepHotKey
        expr: sum by (cluster) (rate(lockstep_refusals_total{reason="hot_key"}[1m])) > 0
        for: 2m
        labels: {severity: ticket, runbook: hot-key}
        annotations:
          summary: One key gets more requests than it can take. `lockstep status` names it.

      # Every sequencer reports the whole cluster's sets, so `max` and not `sum`. A set may dissolve
      # and form again, which must not restart the wait.
      - alert: LockstepContendedHostBusy
        expr: |
          max by (cluster, partition) (rate(lockstep_loop_busy_seconds_total{role="replica"}[1m]) and lockstep_serving == 1) > 0.8
            and on (cluster, partition)
          label_replace(max by (cluster, host) (avg_over_time(lockstep_contended_write_rate[1m])) >= 100, "partition", "$1", "host", "(.+)")
        for: 5m
        labels: {severity: ticket, runbook: busy-host}
        annotations:
          summary: Partition {{ $labels.partition }} hosts a contended set and is {{ $value | humanizePercentage }} busy. `lockstep status` names the set.

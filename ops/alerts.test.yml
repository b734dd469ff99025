# promtool test rules alerts.test.yml

rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: one sequencer dies after a minute, and a second after ten
    interval: 30s
    input_series:
      - {series: 'up{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-0"}', values: 1x40}
      - {series: 'lockstep_lane_voter{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-0"}', values: 1x40}
      - {series: 'lockstep_epoch_voter{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-0"}', values: 1x40}
      - {series: 'up{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-1"}', values: 1x20 0x20}
      - {series: 'lockstep_lane_voter{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-1"}', values: 1x20 stale}
      - {series: 'lockstep_epoch_voter{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-1"}', values: 1x20 stale}
      - {series: 'up{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-2"}', values: 1 1 0x38}
      - {series: 'lockstep_lane_voter{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-2"}', values: 1 1 stale}
      - {series: 'lockstep_epoch_voter{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-2"}', values: 1 1 stale}
      - {series: 'lockstep_epoch_leader{job="lockstep", role="sequencer", lane="0", epoch_log="member", node="seq-0-0"}', values: 1x20 0x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: LockstepNodeDown
        exp_alerts: []
      - eval_time: 4m
        alertname: LockstepNodeDown
        exp_alerts:
          - exp_labels: {job: lockstep, role: sequencer, lane: "0", epoch_log: member, node: seq-0-2, severity: ticket, runbook: lost-machine}
            exp_annotations: {summary: 'seq-0-2 does not answer.'}
      - eval_time: 4m
        alertname: LockstepNoFailureToSpare
        exp_alerts: []
      - eval_time: 8m
        alertname: LockstepNoFailureToSpare
        exp_alerts:
          - exp_labels: {severity: page, runbook: lost-machine}
            exp_annotations: {summary: 'The next failure stops the epoch log.'}
          - exp_labels: {lane: "0", severity: page, runbook: lost-machine}
            exp_annotations: {summary: 'The next failure stops lane 0.'}
      - eval_time: 8m
        alertname: LockstepOrderStopped
        exp_alerts: []
      - eval_time: 8m
        alertname: LockstepGroupStopped
        exp_alerts: []
      - eval_time: 12m
        alertname: LockstepOrderStopped
        exp_alerts:
          - exp_labels: {severity: page, runbook: lost-majority}
            exp_annotations: {summary: 'The epoch log has no leader, so no transaction runs.'}
      - eval_time: 12m
        alertname: LockstepGroupStopped
        exp_alerts:
          - exp_labels: {lane: "0", severity: page, runbook: lost-majority}
            exp_annotations: {summary: 'Lane 0 has stopped.'}

  - name: a partition works until its last replica is gone, and is then still noticed
    interval: 30s
    input_series:
      - {series: 'up{job="lockstep", role="replica", partition="7", node="rep-7-0"}', values: 0x20}
      - {series: 'up{job="lockstep", role="replica", partition="7", node="rep-7-1"}', values: 0x20}
      - {series: 'up{job="lockstep", role="replica", partition="7", node="rep-7-2"}', values: 1x14 0x6}
      - {series: 'lockstep_serving{job="lockstep", role="replica", partition="7", node="rep-7-2"}', values: 1x14 stale}
    alert_rule_test:
      - eval_time: 6m
        alertname: LockstepGroupStopped
        exp_alerts: []
      - eval_time: 6m
        alertname: LockstepNoFailureToSpare
        exp_alerts:
          - exp_labels: {partition: "7", severity: page, runbook: lost-machine}
            exp_annotations: {summary: 'The next failure stops partition 7.'}
      - eval_time: 9m
        alertname: LockstepGroupStopped
        exp_alerts:
          - exp_labels: {partition: "7", severity: page, runbook: lost-majority}
            exp_annotations: {summary: 'Partition 7 has stopped.'}

  - name: a replica that catches up is left alone, and one that cannot is reported
    interval: 30s
    input_series:
      - {series: 'lockstep_serving{node="rep-0-0"}', values: 0x20 1x20}
      - {series: 'lockstep_lag_epochs{node="rep-1-0"}', values: 300+50x40}
      - {series: 'lockstep_loop_busy_seconds_total{node="rep-0-0"}', values: 0+15x40}
      - {series: 'lockstep_loop_busy_seconds_total{node="rep-1-0"}', values: 0+29x40}
    alert_rule_test:
      - eval_time: 18m
        alertname: LockstepNodeBehind
        exp_alerts:
          - exp_labels: {node: rep-1-0, severity: ticket, runbook: slow-or-refusing}
            exp_annotations: {summary: 'rep-1-0 is not catching up.'}
      - eval_time: 18m
        alertname: LockstepNodeSaturated
        exp_alerts:
          - exp_labels: {node: rep-1-0, severity: ticket, runbook: slow-or-refusing}
            exp_annotations: {summary: 'The event loop of rep-1-0 is nearly always busy.'}

  - name: a mismatch pages even if it is repaired between two scrapes
    interval: 30s
    input_series:
      - {series: 'lockstep_hash_mismatches_total{node="rep-3-0"}', values: 0x4 1x10}
      - {series: 'lockstep_hash_disputes{node="rep-3-0"}', values: 0x14}
    alert_rule_test:
      - eval_time: 1m
        alertname: LockstepReplicasDiffered
        exp_alerts: []
      - eval_time: 5m
        alertname: LockstepReplicasDiffered
        exp_alerts:
          - exp_labels: {node: rep-3-0, severity: page, runbook: hash-mismatch}
            exp_annotations: {summary: 'rep-3-0 saw replicas differ.'}

  - name: a replica runs out of room on a half-empty disk, and trades are refused
    interval: 30s
    input_series:
      - {series: 'lockstep_disk_size_bytes{node="rep-0-0"}', values: 100x20}
      - {series: 'lockstep_disk_room_bytes{node="rep-0-0"}', values: 20 0x19}
      - {series: 'lockstep_disk_full{node="rep-0-0"}', values: 0 1x19}
      - {series: 'lockstep_refusals_total{reason="disk_full"}', values: 0+30x20}
      - {series: 'lockstep_answers_total{status="refused"}', values: 0+30x20}
      - {series: 'lockstep_answers_total{status="unknown"}', values: 0x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: LockstepNoRoom
        exp_alerts:
          - exp_labels: {node: rep-0-0, severity: page, runbook: full-disk}
            exp_annotations: {summary: 'rep-0-0 has no room for more rows.'}
      - eval_time: 4m
        alertname: LockstepRequestsFailing
        exp_alerts:
          - exp_labels: {severity: page, runbook: slow-or-refusing}
            exp_annotations: {summary: '100% of requests are refused or get no answer.'}
      - eval_time: 8m
        alertname: LockstepRoomRunningOut
        exp_alerts:
          - exp_labels: {node: rep-0-0, severity: ticket, runbook: full-disk}
            exp_annotations: {summary: 'rep-0-0 has room for rows on only 0% of its disk.'}

  - name: the clocks disagree for a moment, and later for good
    interval: 15s
    input_series:
      - {series: 'lockstep_clocks_disagree{node="seq-0-0"}', values: 0 1 0x6 1x12}
      - {series: 'lockstep_clocks_disagree{node="seq-0-1"}', values: 0 1 0x6 1x12}
    alert_rule_test:
      - {eval_time: 1m, alertname: LockstepClocksDisagree, exp_alerts: []}
      - eval_time: 4m
        alertname: LockstepClocksDisagree
        exp_alerts:
          - exp_labels: {severity: page, runbook: clocks-disagree}
            exp_annotations: {summary: 'The clocks disagree, so calls that read the time are refused and timers wait. Set them right, and if this lasts run `lockstep set-time`.'}

  - name: one replica's disk stalls, and another found damage before its first scrape
    interval: 1m
    input_series:
      - {series: 'lockstep_disk_stalled{node="rep-0-0"}', values: 0 1x5}
      - {series: 'lockstep_damage_found{node="rep-0-1"}', values: 1x70}
    alert_rule_test:
      - eval_time: 2m
        alertname: LockstepDiskStalled
        exp_alerts:
          - exp_labels: {node: rep-0-0, severity: page, runbook: stalled-disk}
            exp_annotations: {summary: 'rep-0-0 stores nothing.'}
      - eval_time: 2m
        alertname: LockstepStoreDamaged
        exp_alerts:
          - exp_labels: {node: rep-0-1, severity: ticket, runbook: damaged-data}
            exp_annotations: {summary: 'rep-0-1 has found its rows or files damaged.'}
      - eval_time: 65m
        alertname: LockstepStoreDamaged
        exp_alerts: []

  - name: a disk and a log fill up
    interval: 30s
    input_series:
      - {series: 'lockstep_disk_size_bytes{node="seq-0-0"}', values: 100x10}
      - {series: 'lockstep_disk_free_bytes{node="seq-0-0"}', values: 50x4 5x6}
      - {series: 'lockstep_log_bytes{node="seq-0-0", lane="0"}', values: 40x4 60x6}
      - {series: 'lockstep_log_limit_bytes{node="seq-0-0", lane="0"}', values: 100x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: LockstepDiskFilling
        exp_alerts: []
      - eval_time: 2m
        alertname: LockstepLogNotTrimmed
        exp_alerts: []
      - eval_time: 5m
        alertname: LockstepDiskFilling
        exp_alerts:
          - exp_labels: {node: seq-0-0, severity: page, runbook: full-disk}
            exp_annotations: {summary: 'seq-0-0 has 5% of its disk left.'}
      - eval_time: 5m
        alertname: LockstepLogNotTrimmed
        exp_alerts:
          - exp_labels: {lane: "0", severity: page, runbook: full-disk}
            exp_annotations: {summary: 'The log of lane 0 is half way to its limit.'}

  - name: a node nears its own memory budget, while a larger node that uses more does not
    interval: 30s
    input_series:
      - {series: 'process_resident_memory_bytes{node="rep-0-0"}', values: 80x4 95x6}
      - {series: 'lockstep_memory_budget_bytes{node="rep-0-0"}', values: 100x10}
      - {series: 'process_resident_memory_bytes{node="seq-0-0"}', values: 150x10}
      - {series: 'lockstep_memory_budget_bytes{node="seq-0-0"}', values: 200x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: LockstepMemoryNearBudget
        exp_alerts: []
      - eval_time: 5m
        alertname: LockstepMemoryNearBudget
        exp_alerts:
          - exp_labels: {node: rep-0-0, severity: page, runbook: memory}
            exp_annotations: {summary: 'rep-0-0 uses 95% of its memory budget.'}

  - name: shedding a hot key wakes nobody, but overload does
    interval: 30s
    input_series:
      - {series: 'lockstep_answers_total{status="committed"}', values: 0+800x20}
      - {series: 'lockstep_answers_total{status="refused"}', values: 0+200x20}
      - {series: 'lockstep_answers_total{status="unknown"}', values: 0x20}
      - {series: 'lockstep_refusals_total{reason="hot_key"}', values: 0+200x10 2000x10}
      - {series: 'lockstep_refusals_total{reason="overloaded"}', values: 0x10 200+200x10}
    alert_rule_test:
      - eval_time: 4m
        alertname: LockstepRequestsFailing
        exp_alerts: []
      - eval_time: 4m
        alertname: LockstepHotKey
        exp_alerts:
          - exp_labels: {severity: ticket, runbook: hot-key}
            exp_annotations: {summary: 'One key gets more requests than it can take. `lockstep status` names it.'}
      - eval_time: 9m
        alertname: LockstepHotKey
        exp_alerts: []
      - eval_time: 9m
        alertname: LockstepRequestsFailing
        exp_alerts:
          - exp_labels: {severity: page, runbook: slow-or-refusing}
            exp_annotations: {summary: '20% of requests are refused or get no answer.'}

  - name: 2% of slow requests are too many, and 0.5% are not
    interval: 30s
    input_series:
      - {series: 'lockstep_request_seconds_bucket{cluster="a", le="0.025"}', values: 0+980x30}
      - {series: 'lockstep_request_seconds_bucket{cluster="a", le="0.05"}', values: 0+1000x30}
      - {series: 'lockstep_request_seconds_bucket{cluster="a", le="+Inf"}', values: 0+1000x30}
      - {series: 'lockstep_request_seconds_bucket{cluster="b", le="0.025"}', values: 0+995x30}
      - {series: 'lockstep_request_seconds_bucket{cluster="b", le="0.05"}', values: 0+1000x30}
      - {series: 'lockstep_request_seconds_bucket{cluster="b", le="+Inf"}', values: 0+1000x30}
    alert_rule_test:
      - eval_time: 12m
        alertname: LockstepSlow
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket, runbook: slow-or-refusing}
            exp_annotations: {summary: 'The slowest 1% of requests wait more than 25 ms.'}

  - name: a token that nears its quota of records is reported before it is refused
    interval: 30s
    input_series:
      - {series: 'lockstep_record_quota_percent{cluster="a", partition="3", node="rep-3-0"}', values: 0+10x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: LockstepRecordQuota
        exp_alerts: []
      - eval_time: 3m
        alertname: LockstepRecordQuota
        exp_alerts:
          - exp_labels: {cluster: a, partition: "3", severity: ticket, runbook: over-quota}
            exp_annotations: {summary: A token has used 60% of its quota of idempotency records on partition 3.}

  - name: receipts are reported weeks before they fill a disk
    interval: 1m
    input_series:
      - {series: 'lockstep_receipt_bytes{cluster="a", node="rep-0-0"}', values: 0+100x120}
      - {series: 'lockstep_receipt_bytes{cluster="a", node="rep-1-0"}', values: 0+10x120}
      - {series: 'lockstep_disk_free_bytes{cluster="a", node="rep-0-0"}', values: 1000000x120}
      - {series: 'lockstep_disk_free_bytes{cluster="a", node="rep-1-0"}', values: 1000000x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: LockstepReceiptsGrowing
        exp_alerts:
          - exp_labels: {cluster: a, node: rep-0-0, severity: ticket, runbook: receipts}
            exp_annotations: {summary: 'Receipts of chosen ids take a quarter of the disk of rep-0-0, or will fill it within two weeks.'}

  - name: certificates that will expire are reported once for the cluster
    interval: 1m
    input_series:
      - {series: 'lockstep_certificate_expiring{cluster="a", node="seq-0-0"}', values: 0 0 1 1}
      - {series: 'lockstep_certificate_expiring{cluster="a", node="rep-0-0"}', values: 0 0 1 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: LockstepCertificatesExpiring
        exp_alerts: []
      - eval_time: 3m
        alertname: LockstepCertificatesExpiring
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket, runbook: expiring-certificates}
            exp_annotations: {summary: The certificates of 2 nodes end within 60 days.}

  - name: a machine that is slow most of the time is named, and one with a slow spell is not
    interval: 1m
    input_series:
      - {series: 'lockstep_slow{node="seq-0-0"}', values: 0x20}
      - {series: 'lockstep_slow{node="seq-0-1"}', values: 1 1 1 0 1 1 1 0 1 1 1 0 1 0x8}
      - {series: 'lockstep_slow{node="seq-1-2"}', values: 0x6 1x4 0x9}
    alert_rule_test:
      - eval_time: 11m
        alertname: LockstepSlowMachine
        exp_alerts:
          - exp_labels: {node: seq-0-1, severity: ticket, runbook: slow-machine}
            exp_annotations: {summary: 'seq-0-1 is much slower than another member of its lane. `lockstep status` says why.'}
      - eval_time: 20m
        alertname: LockstepSlowMachine
        exp_alerts: []

  - name: a busy host is named, but not for a trivial set or a replica that is catching up
    interval: 30s
    input_series:
      - {series: 'lockstep_loop_busy_seconds_total{role="replica", partition="1", node="rep-1-0"}', values: 0+27x20}
      - {series: 'lockstep_serving{role="replica", partition="1", node="rep-1-0"}', values: 1x20}
      - {series: 'lockstep_contended_write_rate{node="seq-0-0", host="1"}', values: 50000x5 0 50000x13}
      - {series: 'lockstep_loop_busy_seconds_total{role="replica", partition="2", node="rep-2-0"}', values: 0+27x20}
      - {series: 'lockstep_serving{role="replica", partition="2", node="rep-2-0"}', values: 1x20}
      - {series: 'lockstep_contended_write_rate{node="seq-0-0", host="2"}', values: 60x20}
      - {series: 'lockstep_contended_write_rate{node="seq-0-1", host="2"}', values: 60x20}
      - {series: 'lockstep_loop_busy_seconds_total{role="replica", partition="3", node="rep-3-0"}', values: 0+9x20}
      - {series: 'lockstep_serving{role="replica", partition="3", node="rep-3-0"}', values: 1x20}
      - {series: 'lockstep_loop_busy_seconds_total{role="replica", partition="3", node="rep-3-1"}', values: 0+30x20}
      - {series: 'lockstep_serving{role="replica", partition="3", node="rep-3-1"}', values: 0x20}
      - {series: 'lockstep_contended_write_rate{node="seq-0-0", host="3"}', values: 50000x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: LockstepContendedHostBusy
        exp_alerts: []
      - eval_time: 7m
        alertname: LockstepContendedHostBusy
        exp_alerts:
          - exp_labels: {partition: "1", severity: ticket, runbook: busy-host}
            exp_annotations: {summary: 'Partition 1 hosts a contended set and is 90% busy. `lockstep status` names the set.'}

  - name: one client with a lost history is enough
    interval: 30s
    input_series:
      - {series: 'lockstep_history_changed_total{node="seq-0-0"}', values: 0x4 1x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: LockstepHistoryChanged
        exp_alerts: []
      - eval_time: 3m
        alertname: LockstepHistoryChanged
        exp_alerts:
          - exp_labels: {node: seq-0-0, severity: page, runbook: history-changed}
            exp_annotations: {summary: 'A client of seq-0-0 saw a history that the cluster no longer has.'}

  - name: the backup falls behind while a partition is down, whatever the others report
    interval: 15s
    input_series:
      - {series: 'up{job="lockstep", role="replica", partition="0", node="rep-0-0"}', values: 1x3 0x36}
      - {series: 'lockstep_serving{job="lockstep", role="replica", partition="0", node="rep-0-0"}', values: 1x3 stale}
      - {series: 'lockstep_backup_on{job="lockstep", role="replica", partition="0", node="rep-0-0"}', values: 1x3 stale}
      - {series: 'lockstep_serving{job="lockstep", role="replica", partition="1", node="rep-1-0"}', values: 1x40}
      - {series: 'lockstep_backup_on{job="lockstep", role="replica", partition="1", node="rep-1-0"}', values: 1x23 0x16}
      - {series: 'lockstep_backup_lag_seconds{job="lockstep", role="replica", partition="1", node="rep-1-0"}', values: 1x40}
    alert_rule_test:
      - eval_time: 5m
        alertname: LockstepBackupBehind
        exp_alerts:
          - exp_labels: {severity: page, runbook: backup-behind}
            exp_annotations: {summary: 'The backup is 4m 15s behind. `lockstep status` says why.'}
      - eval_time: 7m
        alertname: LockstepBackupBehind
        exp_alerts: []

  - name: the backup is behind only if it is on all of a partition's serving replicas
    interval: 30s
    input_series:
      - {series: 'lockstep_backup_lag_seconds{partition="0", node="rep-0-0"}', values: 900x40}
      - {series: 'lockstep_serving{partition="0", node="rep-0-0"}', values: 1x40}
      - {series: 'lockstep_backup_failing{partition="0", node="rep-0-0"}', values: 1x40}
      - {series: 'lockstep_backup_lag_seconds{partition="0", node="rep-0-1"}', values: 1x40}
      - {series: 'lockstep_serving{partition="0", node="rep-0-1"}', values: 1x10 0x29}
      - {series: 'lockstep_change_log_has_gap{partition="0", node="rep-0-1"}', values: 1x40}
    alert_rule_test:
      - eval_time: 5m
        alertname: LockstepBackupBehind
        exp_alerts: []
      - eval_time: 8m
        alertname: LockstepBackupBehind
        exp_alerts:
          - exp_labels: {severity: page, runbook: backup-behind}
            exp_annotations: {summary: 'The backup is 15m 0s behind. `lockstep status` says why.'}
      - eval_time: 16m
        alertname: LockstepBackupFailing
        exp_alerts:
          - exp_labels: {partition: "0", node: rep-0-0, severity: ticket, runbook: backup-behind}
            exp_annotations: {summary: 'rep-0-0 cannot use the target of the backup.'}
      - eval_time: 16m
        alertname: LockstepChangeLogGap
        exp_alerts:
          - exp_labels: {partition: "0", node: rep-0-1, severity: ticket, runbook: backup-behind}
            exp_annotations: {summary: 'The change log of rep-0-1 has a gap that no sibling has filled.'}

  - name: one replica is down for 5 s in every 35, one stops every 40 minutes, and one is upgraded and restarted
    interval: 5s
    input_series:
      - {series: 'up{job="lockstep", node="rep-0-0"}', values: 1x5 0 1x5 0 1x5 0 1x5 0 1x5 0 1x5}
      - {series: 'process_start_time_seconds{job="lockstep", node="rep-0-0"}', values: 0x5 stale 35x5 stale 70x5 stale 105x5 stale 140x5 stale 175x5}
      - {series: 'process_start_time_seconds{job="lockstep", node="rep-0-1"}', values: 0x479 1x479 2x479 3x479 4x479 5x479 6x479 7x479 8x479}
      - {series: 'process_start_time_seconds{job="lockstep", node="rep-0-2"}', values: 0x10 55x10 110x4300}
    alert_rule_test:
      - eval_time: 3m
        alertname: LockstepNodeDown
        exp_alerts: []
      - eval_time: 3m
        alertname: LockstepNodeRestarting
        exp_alerts:
          - exp_labels: {job: lockstep, node: rep-0-0, severity: ticket, runbook: restarts}
            exp_annotations: {summary: rep-0-0 restarts again and again.}
      - eval_time: 330m
        alertname: LockstepNodeRestarting
        exp_alerts:
          - exp_labels: {job: lockstep, node: rep-0-1, severity: ticket, runbook: restarts}
            exp_annotations: {summary: rep-0-1 restarts again and again.}

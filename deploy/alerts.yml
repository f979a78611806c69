# Example alerts for Prometheus. docs/operate/runbooks.md says what each means and what to do.
#
# They expect one job called `waybill` that scrapes every node and router. The thresholds suit the main job (benchmarks/README.md).
groups:
  - name: waybill
    rules:
      # Every other page needs a living process. The first half is for a job that scrapes several clusters.
      - alert: WaybillNoRouterAnswers
        expr: |
          (count by (cluster) (last_over_time(waybill_router_info[6h])) unless count by (cluster) (waybill_router_info))
            or on () absent(waybill_router_info)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No router answers"}

      - alert: WaybillGroupHasNoPrimary
        expr: |
          sum by (cluster, group) (waybill_primary * on (instance) group_left (cluster, group) waybill_node_info) == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Group {{ $labels.group }} has no primary"}

      - alert: WaybillRouterCannotReachGroups
        expr: waybill_groups_without_primary > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Router {{ $labels.instance }} reaches no primary in {{ $value }} groups"}

      - alert: WaybillRouterUsingRelay
        expr: waybill_groups_relayed > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Router {{ $labels.instance }} reaches {{ $value }} primaries only through their backups"}

      - alert: WaybillProcessDown
        expr: up{job="waybill"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: WaybillGroupHasNoSpare
        expr: |
          sum by (cluster, group) (
            (1 - waybill_recovering unless waybill_fallen_behind == 1)
              * on (instance) group_left (cluster, group) waybill_node_info
          ) < 1.5 + max by (cluster, group) (
            waybill_group_members * on (instance) group_left (cluster, group) waybill_node_info
          ) / 2
        for: 30m
        labels: {severity: page}
        annotations: {summary: "Group {{ $labels.group }} has had only {{ $value }} good members for 30 minutes"}

      - alert: WaybillMemberStuckRecovering
        expr: waybill_recovering == 1 and changes(waybill_resync_bytes_copied_total[5m]) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is recovering, and is copying nothing"}

      - alert: WaybillWritesGivenUp
        expr: waybill_given_up_histories > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds writes that may have been acknowledged, and were given up"}

      - alert: WaybillUniqueIndexBroken
        expr: increase(waybill_broken_unique_indexes_total[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} found that a vouched disk has brought back duplicates under a unique index"}

      - alert: WaybillIncrementSkipped
        expr: waybill_increments_skipped_total > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} could not apply an increment that had committed"}

      - alert: WaybillBackupLagging
        expr: waybill_lag_entries > 10000 and waybill_primary == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A backup of {{ $labels.instance }} is {{ $value }} entries behind"}

      - alert: WaybillFrequentElections
        expr: |
          sum by (cluster, group) (
            increase(waybill_elections_total[15m]) * on (instance) group_left (cluster, group) waybill_node_info
          ) > 5
        labels: {severity: ticket}
        annotations: {summary: "Group {{ $labels.group }} keeps changing primary"}

      - alert: WaybillTransactionsInDoubt
        expr: rate(waybill_doubts_total[30s]) > 0 and waybill_prepared_transactions > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} holds prepared transactions that nobody can settle"}

      - alert: WaybillDiskFilling
        expr: |
          waybill_disk_free_bytes / waybill_disk_size_bytes < 0.2
            or predict_linear(waybill_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is filling"}

      - alert: WaybillDiskFull
        expr: waybill_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is full"}

      - alert: WaybillDiskSlow
        expr: histogram_quantile(0.99, rate(waybill_log_write_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is slow to sync its log"}

      - alert: WaybillDiskDamaged
        expr: waybill_damaged_logs_total + waybill_damaged_stores_total > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has found damaged data"}

      - alert: WaybillCompactionBehind
        expr: waybill_store_backlog_bytes > 8 * 2^30
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The store of {{ $labels.instance }} is not keeping up with writes"}

      - alert: WaybillCommitsSlow
        expr: |
          histogram_quantile(0.99, rate(waybill_command_seconds_bucket{command="commitTransaction"}[5m])) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Commits through {{ $labels.instance }} are slow"}

      - alert: WaybillCommandsFailing
        expr: |
          sum by (instance) (rate(waybill_command_failures_total[5m]))
            / sum by (instance) (rate(waybill_command_seconds_count[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 5% of the commands through {{ $labels.instance }} fail"}

      # A feature's series begins at its first refusal, which increase() does not see.
      - alert: WaybillFeatureRefused
        expr: |
          increase(waybill_refused_features_total[1h]) > 0
            or (waybill_refused_features_total > 0 unless waybill_refused_features_total offset 1h)
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refused {{ $labels.feature }}, and the client may not have noticed"}

      - alert: WaybillOverloaded
        expr: rate(waybill_overloaded_total[5m]) > 0 or rate(waybill_dropped_messages_total[5m]) > 0 or rate(waybill_gate_refused_total[5m]) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is turning work away"}

      # An election fails a few, for a moment. Work that keeps failing rests longer each time.
      - alert: WaybillBackgroundWorkFailing
        expr: increase(waybill_background_failures_total[30m]) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Background work on {{ $labels.instance }} keeps failing"}

      - alert: WaybillDescriptorsRunningOut
        expr: process_open_fds{job="waybill"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is near its limit on open files"}

      - alert: WaybillAuditLogFailing
        expr: increase(waybill_audit_write_failures_total[10m]) > 0 or increase(waybill_audit_files_deleted_total[1h]) > 1
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is losing records of its audit log"}

      - alert: WaybillCertificateExpiring
        expr: (waybill_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within 30 days"}

      # A router gives 0 until it has asked the catalog.
      - alert: WaybillNoRecentBackup
        expr: |
          time() - max by (cluster) (waybill_last_backup_timestamp_seconds * on (instance) group_left (cluster) waybill_router_info) > 36 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Cluster {{ $labels.cluster }} has no backup from the last 36 hours"}

      # The alert above takes over after 36 hours, so that an archive that was ended on purpose is forgotten.
      - alert: WaybillArchiveLagging
        expr: |
          (time() - max by (cluster) (waybill_archived_timestamp_seconds * on (instance) group_left (cluster) waybill_router_info) > 60) < 37 * 3600
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The archive of cluster {{ $labels.cluster }} is {{ $value | humanizeDuration }} behind"}

      - alert: WaybillStandbyLagging
        expr: |
          max by (cluster) (waybill_standby_lag_seconds * on (instance) group_left (cluster) waybill_router_info) > 30
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The standby {{ $labels.cluster }} is {{ $value | humanizeDuration }} behind its source"}

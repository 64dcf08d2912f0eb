# Every gateway exports the kalden_cluster_ metrics, so the rules aggregate them. The target label
# `cluster` is optional. docs/operations/operations.md says what to do about each alert.
groups:
  - name: kalden
    rules:
      - alert: KaldenRangesUnavailable
        expr: max by (cluster) (kalden_cluster_unavailable_ranges) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} ranges have no majority."}

      - alert: KaldenOracleDown
        expr: max by (cluster) (kalden_cluster_oracle_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No gateway reaches the oracle, so no transfer commits."}

      - alert: KaldenClockNotSet
        expr: max by (cluster) (kalden_cluster_clock_set) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The oracle does not know the time, so no transfer commits."}

      - alert: KaldenPlacementDown
        expr: max by (cluster) (kalden_cluster_placement_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No gateway reaches placement, so repairs and the cluster metrics have stopped."}

      - alert: KaldenTransfersFailing
        expr: |
          sum by (cluster) (rate(kalden_gateway_transfer_duration_seconds_count{outcome=~"UNKNOWN|NOT_ATTEMPTED"}[2m]))
            / sum by (cluster) (rate(kalden_gateway_transfer_duration_seconds_count[2m])) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of transfers get no final outcome."}

      - alert: KaldenSealingLagHigh
        # An isolated gateway overstates the lag. One that has only its own slow clock reports 0.
        expr: min by (cluster) (kalden_cluster_sealing_lag_seconds > 0) > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The newest checkpoint is {{ $value | humanizeDuration }} old."}

      - alert: KaldenBackupLagHigh
        expr: max by (cluster) (kalden_cluster_backup_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The backup is {{ $value | humanizeDuration }} behind, and receipts wait for it."}

      - alert: KaldenIndexLagHigh
        # An isolated gateway overstates the lag.
        expr: min by (cluster) (kalden_cluster_index_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The search index is {{ $value | humanizeDuration }} behind, and searches wait for it."}

      - alert: KaldenCosigningLagHigh
        expr: max by (cluster) (kalden_cluster_cosigning_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No quorum of witnesses has cosigned for {{ $value | humanizeDuration }}."}

      - alert: KaldenWitnessLagHigh
        expr: max by (cluster, witness) (kalden_cluster_witness_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Witness {{ $labels.witness }} has not cosigned for {{ $value | humanizeDuration }}."}

      - alert: KaldenReplicaStopped
        expr: kalden_node_stopped_replicas > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has stopped a replica on a violated invariant."}

      - alert: KaldenNodeDegraded
        expr: kalden_node_degraded > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is worse than its peers ({{ $labels.cause }}), and hands over its leaders."}

      - alert: KaldenGatewayDegraded
        expr: kalden_gateway_degraded > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is worse than the other gateways ({{ $labels.cause }}), and sends its clients away."}

      - alert: KaldenLinkDegraded
        expr: kalden_node_degraded_link > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "The link between {{ $labels.instance }} and {{ $labels.peer }} is faulty ({{ $labels.cause }})."}

      - alert: KaldenDiskDamaged
        expr: increase(kalden_node_damaged_replicas_total[1h]) > 0 or kalden_node_rebuilding_replicas > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} has damaged stored rows."}

      - alert: KaldenDiskAlmostFull
        expr: kalden_node_disk_available_bytes / kalden_node_disk_size_bytes < 0.1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."}

      - alert: KaldenDiskFillingUp
        expr: |
          predict_linear(kalden_node_disk_available_bytes[6h], 7 * 86400) < 0
            and kalden_node_disk_available_bytes / kalden_node_disk_size_bytes < 0.5
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within a week."}

      - alert: KaldenProcessDown
        expr: up{job=~"kalden-(node|gateway)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Prometheus cannot scrape {{ $labels.instance }}."}

      - alert: KaldenProcessNotReady
        expr: kalden_node_ready == 0 or kalden_gateway_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs but does not serve."}

      - alert: KaldenClockSkewHigh
        expr: max by (cluster, node) (abs(kalden_cluster_clock_skew_seconds)) > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The ledger's time and the clock of {{ $labels.node }} differ by {{ $value | humanizeDuration }}."}

      - alert: KaldenNodesDown
        expr: max by (cluster) (kalden_cluster_nodes - kalden_cluster_live_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} nodes do not report to placement."}

      - alert: KaldenRangesUnderReplicated
        expr: max by (cluster) (kalden_cluster_under_replicated_ranges) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} ranges still lack a replica."}

      - alert: KaldenLockStuck
        expr: max by (cluster) (kalden_cluster_oldest_lock_age_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A lock is {{ $value | humanizeDuration }} old; the console shows its primary."}

      - alert: KaldenArchiveStalled
        # The second limit is twice the default of archive.period_duration.
        expr: |
          max by (cluster) (kalden_cluster_archive_pass_age_seconds) > 1200
            or max by (cluster) (kalden_cluster_purged_bound_age_seconds) > 2 * 86400
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A hot range has been unable to purge its history for {{ $value | humanizeDuration }}, and grows."}

      - alert: KaldenTransferLatencyHigh
        expr: |
          histogram_quantile(0.99,
            sum by (cluster, le) (rate(kalden_gateway_transfer_duration_seconds_bucket{outcome="COMMITTED"}[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of transfers is {{ $value | humanizeDuration }}."}

      - alert: KaldenElectionsFrequent
        expr: increase(kalden_node_elections_total[5m]) > kalden_node_replicas
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps winning elections; check the network, the disks and timeout_scale."}

      - alert: KaldenAuthenticationFailing
        expr: sum by (cluster) (rate(kalden_gateway_authentication_failures_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A client keeps calling without a valid credential."}

      - alert: KaldenCertificateExpiring
        expr: kalden_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."}

      - alert: KaldenClientCertificateExpiring
        expr: min by (cluster, credential) (kalden_client_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of credential {{ $labels.credential }} expires within 30 days."}

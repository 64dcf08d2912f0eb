# promtool test rules alerts_test.yml
# Each alert is silent for a short or local problem, and fires for a lasting one.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_unavailable_ranges{cluster="bank", instance="gateway-1"}', values: 0 4 0x8 4x10}
      - {series: 'kalden_cluster_unavailable_ranges{cluster="bank", instance="gateway-2"}', values: 0 4 0x8 4x10}
    alert_rule_test:
      - {alertname: KaldenRangesUnavailable, eval_time: 1m, exp_alerts: []}
      - alertname: KaldenRangesUnavailable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: critical}
            exp_annotations: {summary: "4 ranges have no majority."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_oracle_up{cluster="bank", instance="gateway-1"}', values: 0x20}
      - {series: 'kalden_cluster_oracle_up{cluster="bank", instance="gateway-2"}', values: 1x9 0x10}
    alert_rule_test:
      - {alertname: KaldenOracleDown, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenOracleDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: critical}
            exp_annotations: {summary: "No gateway reaches the oracle, so no transfer commits."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_clock_set{cluster="bank", instance="gateway-1"}', values: 1 0 1x8 0x10}
    alert_rule_test:
      - {alertname: KaldenClockNotSet, eval_time: 1m, exp_alerts: []}
      - alertname: KaldenClockNotSet
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: critical}
            exp_annotations: {summary: "The oracle does not know the time, so no transfer commits."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_clock_skew_seconds{cluster="bank", instance="gateway-1", node="node-1"}', values: 0.9x20}
      - {series: 'kalden_cluster_clock_skew_seconds{cluster="bank", instance="gateway-1", node="node-2"}', values: 0 -90 0x8 -90x10}
    alert_rule_test:
      - {alertname: KaldenClockSkewHigh, eval_time: 2m, exp_alerts: []}
      - alertname: KaldenClockSkewHigh
        eval_time: 13m
        exp_alerts:
          - exp_labels: {cluster: bank, node: node-2, severity: warning}
            exp_annotations: {summary: "The ledger's time and the clock of node-2 differ by 1m 30s."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_placement_up{cluster="bank", instance="gateway-1"}', values: 0x20}
      - {series: 'kalden_cluster_placement_up{cluster="bank", instance="gateway-2"}', values: 1x9 0x10}
    alert_rule_test:
      - {alertname: KaldenPlacementDown, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenPlacementDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: critical}
            exp_annotations: {summary: "No gateway reaches placement, so repairs and the cluster metrics have stopped."}

  - interval: 1m
    input_series:
      - {series: 'kalden_gateway_transfer_duration_seconds_count{cluster="bank", instance="gateway-1", outcome="COMMITTED"}', values: 0+500x20}
      - {series: 'kalden_gateway_transfer_duration_seconds_count{cluster="bank", instance="gateway-1", outcome="REFUSED"}', values: 0+400x20}
      - {series: 'kalden_gateway_transfer_duration_seconds_count{cluster="bank", instance="gateway-1", outcome="UNKNOWN"}', values: 0x9 100+100x10}
    alert_rule_test:
      - {alertname: KaldenTransfersFailing, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenTransfersFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: critical}
            exp_annotations: {summary: "10% of transfers get no final outcome."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_sealing_lag_seconds{cluster="bank", instance="gateway-1"}', values: 900x20}
      - {series: 'kalden_cluster_sealing_lag_seconds{cluster="bank", instance="gateway-2"}', values: 2x9 60+60x10}
    alert_rule_test:
      - {alertname: KaldenSealingLagHigh, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenSealingLagHigh
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: critical}
            exp_annotations: {summary: "The newest checkpoint is 3m 0s old."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_backup_lag_seconds{cluster="bank", instance="gateway-2"}', values: 0x20}
      - {series: 'kalden_cluster_backup_lag_seconds{cluster="bank", instance="gateway-1"}', values: 2x9 60+60x10}
    alert_rule_test:
      - {alertname: KaldenBackupLagHigh, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenBackupLagHigh
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: critical}
            exp_annotations: {summary: "The backup is 3m 0s behind, and receipts wait for it."}

  - interval: 1m
    input_series:
      - {series: 'kalden_node_disk_available_bytes{cluster="bank", instance="node-1"}', values: 0x3 20x5 5x10}
      - {series: 'kalden_node_disk_size_bytes{cluster="bank", instance="node-1"}', values: 0x3 100x20}
    alert_rule_test:
      - {alertname: KaldenDiskAlmostFull, eval_time: 3m, exp_alerts: []}
      - alertname: KaldenDiskAlmostFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: {cluster: bank, instance: node-1, severity: critical}
            exp_annotations: {summary: "node-1 has 5% of its disk free."}

  - interval: 1m
    input_series:
      - {series: 'kalden_node_disk_available_bytes{cluster="bank", instance="node-1"}', values: 5100-1x200}
      - {series: 'kalden_node_disk_size_bytes{cluster="bank", instance="node-1"}', values: 10000x200}
      - {series: 'kalden_node_disk_available_bytes{cluster="bank", instance="node-2"}', values: 3000x200}
      - {series: 'kalden_node_disk_size_bytes{cluster="bank", instance="node-2"}', values: 10000x200}
    alert_rule_test:
      - {alertname: KaldenDiskFillingUp, eval_time: 90m, exp_alerts: []}
      - alertname: KaldenDiskFillingUp
        eval_time: 3h
        exp_alerts:
          - exp_labels: {cluster: bank, instance: node-1, severity: warning}
            exp_annotations: {summary: "The disk of node-1 will be full within a week."}

  - interval: 1m
    input_series:
      - {series: 'up{cluster="bank", instance="node-1", job="kalden-node"}', values: 1 0 0 1x6 0x10}
      - {series: 'up{instance="other", job="other"}', values: 0x20}
    alert_rule_test:
      - {alertname: KaldenProcessDown, eval_time: 2m, exp_alerts: []}
      - alertname: KaldenProcessDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: {cluster: bank, instance: node-1, job: kalden-node, severity: warning}
            exp_annotations: {summary: "Prometheus cannot scrape node-1."}

  - interval: 1m
    input_series:
      - {series: 'kalden_node_ready{cluster="bank", instance="node-1"}', values: 1x20}
      - {series: 'kalden_gateway_ready{cluster="bank", instance="gateway-1"}', values: 0 1x8 0x10}
    alert_rule_test:
      - {alertname: KaldenProcessNotReady, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenProcessNotReady
        eval_time: 13m
        exp_alerts:
          - exp_labels: {cluster: bank, instance: gateway-1, severity: warning}
            exp_annotations: {summary: "gateway-1 runs but does not serve."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_nodes{cluster="bank", instance="gateway-1"}', values: 6x20}
      - {series: 'kalden_cluster_live_nodes{cluster="bank", instance="gateway-1"}', values: 6 5 5 6x6 4x10}
    alert_rule_test:
      - {alertname: KaldenNodesDown, eval_time: 2m, exp_alerts: []}
      - alertname: KaldenNodesDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: warning}
            exp_annotations: {summary: "2 nodes do not report to placement."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_under_replicated_ranges{cluster="bank", instance="gateway-1"}', values: 7x20}
    alert_rule_test:
      - {alertname: KaldenRangesUnderReplicated, eval_time: 10m, exp_alerts: []}
      - alertname: KaldenRangesUnderReplicated
        eval_time: 16m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: warning}
            exp_annotations: {summary: "7 ranges still lack a replica."}

  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_oldest_lock_age_seconds{cluster="bank", instance="gateway-1"}', values: 2x9 60+60x10}
    alert_rule_test:
      - {alertname: KaldenLockStuck, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenLockStuck
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: warning}
            exp_annotations: {summary: "A lock is 2m 0s old; the console shows its primary."}

  - interval: 1m
    input_series:
      - {series: 'kalden_gateway_transfer_duration_seconds_bucket{cluster="bank", instance="gateway-1", outcome="COMMITTED", le="0.05"}', values: 0+100x9 900x20}
      - {series: 'kalden_gateway_transfer_duration_seconds_bucket{cluster="bank", instance="gateway-1", outcome="COMMITTED", le="0.1"}', values: 0+100x30}
      - {series: 'kalden_gateway_transfer_duration_seconds_bucket{cluster="bank", instance="gateway-1", outcome="COMMITTED", le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - {alertname: KaldenTransferLatencyHigh, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenTransferLatencyHigh
        eval_time: 20m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: warning}
            exp_annotations: {summary: "The p99 latency of transfers is 99.5ms."}

  - interval: 1m
    input_series:
      - {series: 'kalden_node_elections_total{cluster="bank", instance="node-1"}', values: 0+10x30}
      - {series: 'kalden_node_replicas{cluster="bank", instance="node-1"}', values: 20x30}
      - {series: 'kalden_node_elections_total{cluster="bank", instance="node-2"}', values: 0 500x30}
      - {series: 'kalden_node_replicas{cluster="bank", instance="node-2"}', values: 20x30}
    alert_rule_test:
      - {alertname: KaldenElectionsFrequent, eval_time: 5m, exp_alerts: []}
      - alertname: KaldenElectionsFrequent
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bank, instance: node-1, severity: warning}
            exp_annotations: {summary: "node-1 keeps winning elections; check the network, the disks and timeout_scale."}

  - interval: 1m
    input_series:
      - {series: 'kalden_gateway_authentication_failures_total{cluster="bank", instance="gateway-1"}', values: 0+5x14 200+120x30}
    alert_rule_test:
      - {alertname: KaldenAuthenticationFailing, eval_time: 14m, exp_alerts: []}
      - alertname: KaldenAuthenticationFailing
        eval_time: 35m
        exp_alerts:
          - exp_labels: {cluster: bank, severity: warning}
            exp_annotations: {summary: "A client keeps calling without a valid credential."}

  - interval: 1m
    input_series:
      - {series: 'kalden_certificate_expiry_timestamp_seconds{cluster="bank", instance="gateway-1", certificate="api"}', values: 2592600x20}
    alert_rule_test:
      - {alertname: KaldenCertificateExpiring, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: bank, instance: gateway-1, certificate: api, severity: warning}
            exp_annotations: {summary: "The api certificate of gateway-1 expires within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'kalden_client_certificate_expiry_timestamp_seconds{cluster="bank", instance="gateway-1", credential="payments"}', values: 2592600x20}
      - {series: 'kalden_client_certificate_expiry_timestamp_seconds{cluster="bank", instance="gateway-2", credential="payments"}', values: 2592600x20}
    alert_rule_test:
      - {alertname: KaldenClientCertificateExpiring, eval_time: 9m, exp_alerts: []}
      - alertname: KaldenClientCertificateExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {cluster: bank, credential: payments, severity: warning}
            exp_annotations: {summary: "The certificate of credential payments expires within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'kalden_node_stopped_replicas{cluster="bank", instance="node-1"}', values: 0x3 1x10}
      - {series: 'kalden_node_damaged_replicas_total{cluster="bank", instance="node-1"}', values: 0x3 1x10}
    alert_rule_test:
      - {alertname: KaldenReplicaStopped, eval_time: 3m, exp_alerts: []}
      - {alertname: KaldenDiskDamaged, eval_time: 3m, exp_alerts: []}
      - alertname: KaldenReplicaStopped
        eval_time: 5m
        exp_alerts:
          - exp_labels: {cluster: bank, instance: node-1, severity: critical}
            exp_annotations: {summary: "node-1 has stopped a replica on a violated invariant."}
      - alertname: KaldenDiskDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {cluster: bank, instance: node-1, severity: warning}
            exp_annotations: {summary: "The disk of node-1 has damaged stored rows."}

# promtool test rules alerts_test.yml
# internal/testing/alerts fires every rule on real metrics. These are the cases that it cannot make
# last: gateways that disagree about a lag, a single burst of elections, and another job's target.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'kalden_cluster_sealing_lag_seconds{cluster="bank", instance="gateway-1"}', values: 900x20}
      - {series: 'kalden_cluster_sealing_lag_seconds{cluster="bank", instance="gateway-2"}', values: 2x9 60+60x10}
      - {series: 'kalden_cluster_sealing_lag_seconds{cluster="bank", instance="gateway-3"}', values: 0x20}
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
      - {series: 'up{instance="other", job="other"}', values: 0x20}
    alert_rule_test:
      - {alertname: KaldenProcessDown, eval_time: 13m, exp_alerts: []}

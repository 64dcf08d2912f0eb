# An example. The token belongs to a credential with any role.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kalden-gateway
    scheme: https
    tls_config:
      ca_file: kalden-api-ca.crt
    authorization:
      credentials_file: kalden-token
    static_configs:
      - targets: ["10.0.1.2:7401", "10.0.2.2:7401"]
        labels: {cluster: bank}

  # The monitoring_address of each node.
  - job_name: kalden-node
    static_configs:
      - targets: ["10.0.1.1:7402", "10.0.2.1:7402", "10.0.3.1:7402"]
        labels: {cluster: bank}

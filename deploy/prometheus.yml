# Scrapes every node of a secured cluster. Make the token with: meridian token prometheus --monitor --valid 365d
rule_files: [alerts.yml]

scrape_configs:
  - job_name: meridian
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: prometheus.token}
    static_configs:
      # Each node's `api` address, from the cluster file.
      - targets: ["e1:7400", "e2:7400", "e3:7400"]

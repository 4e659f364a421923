# The alerts rely on these two job names, and on a `database` label on every target.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidemark-replica
    scheme: https
    static_configs:
      - targets: [dispatch-1.example.com:7400, dispatch-2.example.com:7400]
        labels: { database: shipments }

  - job_name: tidemark-compactor
    scheme: https
    static_configs:
      - targets: [compactor-1.example.com:7500, compactor-2.example.com:7500]
        labels: { database: shipments }

# An example for a cluster with metrics_port = 9700. A host with N daemons uses the ports 9700 to 9700 + N - 1.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: gyrefs
    static_configs:
      - targets:
          # A manager and two block servers.
          - storage-a.example:9700
          - storage-a.example:9701
          - storage-a.example:9702
          # A node.
          - compute-001.example:9700

# Put this in one folder with alerts.yml, and there run: lockstep targets > lockstep-targets.json

global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lockstep
    file_sd_configs:
      - files: [lockstep-targets.json]
    # For a secure cluster, with a token whose role is read-only:
    # scheme: https
    # tls_config: {ca_file: ca.pem}
    # authorization: {credentials_file: prometheus.token}

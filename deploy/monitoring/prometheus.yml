# For a Prometheus on the node's own machine. List one target for each of your nodes: its "httpListen".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tallystick
    static_configs:
      - targets: ["127.0.0.1:7300"]
  # One target for each of your Kafka gateways: its --http, such as "127.0.0.1:9192".
  - job_name: tallystick-gateway
    static_configs:
      - targets: []

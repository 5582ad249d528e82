# Eleven retention cycles at a steady rate: disk space must level off.
seed: 110
seconds: 220
warmup: 20
timeout: 5
retention: 20
streams:
  - name: steady
    topics: 40
    partitions: 15
    publishers: 4
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 2000], [10, 20000]]
    size: [[1, 1024, 1024]]
    resend: 0.005
    subscribers:
      - {copies: 1, split: 20}

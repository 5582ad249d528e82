# Small messages beside a few of the largest. From 25 s on, other publishers send 40 a second of 1 MiB to a topic of their own.
seed: 211
seconds: 45
warmup: 15
timeout: 10
retention: 10
streams:
  - name: trade
    topics: 20
    partitions: 15
    publishers: 10
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 5000]]
    size: [[1, 1024, 1024]]
    subscribers:
      - {copies: 2, split: 20}
  - name: documents
    topics: 1
    partitions: 7
    publishers: 7
    rate: [[0, 0], [25, 0], [25, 40]]
    size: [[1, 1048576, 1048576]]
    subscribers:
      - {copies: 2, split: 1}

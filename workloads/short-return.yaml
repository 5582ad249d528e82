# As mass-return, in a minute: 2,000 subscribers come back together after 25 s, beside 400 that stayed.
seed: 208
seconds: 58
warmup: 22
timeout: 20
streams:
  - name: trade
    topics: 400
    partitions: 15
    publishers: 4
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 25000], [10, 250000]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    subscribers:
      - {copies: 1, split: 400}
      - {copies: 5, split: 400, offline: [[12, 37]]}

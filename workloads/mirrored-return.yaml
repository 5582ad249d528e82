# As short-return, for --cold with and without --mirrors. It has few partitions, so that their history is uploaded within the run.
seed: 209
seconds: 66
warmup: 25
timeout: 20
streams:
  - name: trade
    topics: 400
    partitions: 1
    publishers: 4
    skew: [0.5, 1.0, 0.5]
    rate: [[0, 25000], [8, 250000]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    subscribers:
      - {copies: 1, split: 400}
      - {copies: 5, split: 400, offline: [[6, 48]]}

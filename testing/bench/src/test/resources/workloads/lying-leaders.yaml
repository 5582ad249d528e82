# More lies of workloads/liars.yaml, short and small: see liars.yaml.
seed: 104
seconds: 27
warmup: 2
timeout: 60
streams:
  - name: trade
    topics: 6
    partitions: 7
    publishers: 5
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 50], [2, 150]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    subscribers:
      - {copies: 2, split: 11}
faults:
  - {at: 7, for: 4, do: tamper, members: [1, 6]}
  - {at: 15, for: 4, do: censor, members: [1, 6]}
  - {at: 19, for: 4, do: slow_disk, members: [6], ms: 100}
  - {at: 23, for: 3, do: spam, members: [1, 6]}

# workloads/blackout.yaml, short and small.
seed: 105
seconds: 26
warmup: 2
timeout: 90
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
  - {at: 3, for: 4, do: isolate, members: [1, 2, 3]}
  - {at: 10, for: 1, do: crash, members: [0, 1, 2, 3, 4, 5, 6]}
  - {at: 22, for: 1, do: wipe, members: [3]}

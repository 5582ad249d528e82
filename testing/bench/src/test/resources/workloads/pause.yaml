# workloads/pause.yaml, short and small, with the rarer parts of the format as well.
seed: 103
seconds: 14
warmup: 2
timeout: 25
streams:
  - name: trade
    topics: 6
    partitions: 7
    publishers: 5
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 50], [2, 150]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    resend: 0.02
    subscribers:
      - {copies: 2, split: 11}
      - {copies: 1, split: 2, offline: [[1, 6]], stalled: [[5, 7], [9, 11]]}
  - name: odd
    topics: 1
    partitions: 2
    publishers: 2
    rate: [[0, 8]]
    burst: 4
    size: [[30, 0, 20], [1, 1048576, 1048576]]
    subscribers:
      - {copies: 1, split: 3}
faults:
  - {at: 3, for: 4, do: pause, members: [4]}
  - {at: 9, for: 4, do: pause, members: [0, 5]}

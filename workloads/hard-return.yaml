# The mass return, while one member lies to those who return and another rebuilds an empty disk from the same peers.
seed: 209
seconds: 260
warmup: 25
timeout: 30
retention: 200
streams:
  - name: trade
    topics: 400
    partitions: 15
    publishers: 38
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 25000], [15, 250000]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    resend: 0.005
    subscribers:
      - {copies: 1, split: 400}
      - {copies: 4, split: 400, offline: [[30, 150]]}
faults:
  - {at: 140, for: 5, do: wipe, members: [3]}
  - {at: 145, for: 70, do: tamper, members: [6]}

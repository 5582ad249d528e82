# A shorter mass return, to be run with and without --cold. The liar begins well before it, so that its start is not taken for the return's cost.
seed: 210
seconds: 150
warmup: 30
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
      - {copies: 4, split: 400, offline: [[40, 115]]}
faults:
  - {at: 95, for: 55, do: tamper, members: [6]}

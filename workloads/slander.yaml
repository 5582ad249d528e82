# Two members accuse all others for ten minutes, and tell their clients that those are frozen. No leader may change.
seed: 209
seconds: 630
warmup: 20
timeout: 30
retention: 60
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
      - {copies: 4, split: 500}
faults:
  - {at: 0, for: 630, do: slander, members: [1, 6]}

# For --cold. One member loses its disk, and again when it has ten times the history.
seed: 211
seconds: 350
warmup: 20
timeout: 30
retention: 400
streams:
  - name: trade
    topics: 400
    partitions: 15
    publishers: 38
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 25000], [10, 250000]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    resend: 0.005
    subscribers:
      - {copies: 1, split: 400}
faults:
  - {at: 34, for: 2, do: wipe, members: [3]}
  - {at: 300, for: 2, do: wipe, members: [3]}

# For --cold. One member loses its disk, and again when it has ten times the history.
seed: 211
seconds: 140
warmup: 5
timeout: 3
retention: 140
streams:
  - name: trade
    topics: 400
    partitions: 15
    publishers: 38
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 25000], [4, 250000]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    resend: 0.005
    subscribers:
      - {copies: 1, split: 400}
faults:
  - {at: 13, for: 1, do: wipe, members: [3]}
  - {at: 112, for: 1, do: wipe, members: [3]}

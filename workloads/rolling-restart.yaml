# All seven members are upgraded at peak, one after another. No publish may fail, and no message take over 1 s.
seed: 112
seconds: 250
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
  - {at: 30, for: 10, do: restart, members: [0]}
  - {at: 60, for: 10, do: restart, members: [1]}
  - {at: 90, for: 10, do: restart, members: [2]}
  - {at: 120, for: 10, do: restart, members: [3]}
  - {at: 150, for: 10, do: restart, members: [4]}
  - {at: 180, for: 10, do: restart, members: [5]}
  - {at: 210, for: 10, do: restart, members: [6]}

# Two members and their apps attack the rule that a tag may stand in for a publisher's signature.
seed: 111
seconds: 95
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
  - {at: 30, for: 15, do: strip_tags, members: [1, 6]}
  - {at: 50, for: 15, do: partial_tags, members: [1, 6]}
  - {at: 70, for: 15, do: forge, members: [1, 6]}

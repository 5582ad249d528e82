# A test of the promises, not of speed. Two members tell several lies at once while history expires, files are written
# over, a flood waits at the door and honest members fail. Run it unscaled. Everything has expired by the time
# that the last resend is answered, so the subscribers are the evidence, and the read-back sees only proven gaps.
seed: 918377
seconds: 135
warmup: 5
timeout: 45
retention: 20
streams:
  - name: trade
    topics: 10
    partitions: 21
    publishers: 18
    skew: [1.0, 1.3, 0.6]
    rate: [[0, 400], [8, 2200], [70, 600], [100, 2400], [135, 800]]
    burst: 3
    size: [[10, 1, 15], [70, 100, 1024], [19, 1024, 3600], [1, 3600, 60000]]
    resend: 0.04
    subscribers:
      - {copies: 3, split: 30}
      - {copies: 1, split: 10, offline: [[10, 62], [90, 101]]}
      - {copies: 1, split: 10, stalled: [[25, 38], [66, 112]]}
  # Far more than the exchange can take, in large batches.
  - name: flood
    topics: 1
    partitions: 8
    publishers: 10
    rate: [[14, 0.5], [14, 1900], [15, 1900], [15, 0.5], [92, 0.5], [92, 600], [93, 600], [93, 0.5]]
    size: [[2, 200, 2000], [7, 65536, 262144], [1, 1048576, 1048576]]
    resend: 0.02
    subscribers:
      - {copies: 1, split: 4}
      - {copies: 1, split: 2, stalled: [[14.5, 50]]}
  # Small batches, written over the flood's expired files: first sorted, then too fast for that. The power fails amid them.
  - name: rush
    topics: 3
    partitions: 70
    publishers: 16
    skew: [0.5, 0.5, 0.3]
    rate: [[36, 2], [36, 3800], [45, 3800], [45, 8000], [50.5, 8000], [50.5, 2]]
    size: [[1, 4000, 16000]]
    resend: 0.01
    subscribers:
      - {copies: 1, split: 10}
      - {copies: 1, split: 3, offline: [[38, 64]]}
faults:
  - {at: 7, for: 12, do: censor, members: [2, 5]}
  - {at: 9, for: 14, do: stale, members: [2, 5]}
  - {at: 12, for: 14, do: strip_tags, members: [2, 5]}
  - {at: 6, for: 8, do: drag, members: [5], ms: 300}
  - {at: 32, for: 24, do: partial_tags, members: [2, 5]}
  - {at: 44, for: 26, do: equivocate, members: [2, 5]}
  - {at: 47, for: 23, do: tamper, members: [2, 5]}
  - {at: 49.5, for: 1.5, do: slow_disk, members: [0, 1, 3, 4, 6], ms: 70}
  - {at: 50.3, for: 1, do: crash, members: [0, 1, 2, 3, 4, 5, 6]}
  - {at: 76, for: 10, do: pause, members: [2]}
  - {at: 78, for: 2, do: wipe, members: [0]}
  - {at: 80, for: 10, do: tamper, members: [5]}
  - {at: 94, for: 3, do: crash, members: [4]}
  - {at: 104, for: 18, do: forge, members: [2, 5]}
  - {at: 108, for: 18, do: spam, members: [2, 5]}
  - {at: 112, for: 4, do: isolate, members: [1, 2]}
  - {at: 119, for: 3, do: pause, members: [6]}

# A test of the promises, not of speed. Each fault lands while the exchange is still recovering from the one before: the
# power fails during a rebuild, a hand-over, a split and the recovery from a power cut. Light enough for a busy machine.
seed: 5520817
seconds: 110
warmup: 5
timeout: 60
streams:
  # Nothing expires, so the read-back covers every acknowledged message.
  - name: trade
    topics: 8
    partitions: 17
    publishers: 9
    skew: [1.1, 0.9, 0.9]
    rate: [[0, 300], [6, 1500], [110, 1500]]
    burst: 2
    size: [[10, 1, 15], [75, 100, 1024], [14, 1024, 3600], [1, 3600, 40000]]
    resend: 0.05
    subscribers:
      - {copies: 2, split: 12}
      - {copies: 1, split: 6, offline: [[8, 49], [70, 88]]}
      - {copies: 1, split: 6, stalled: [[20, 66]]}
  # Several batches in flight, from publishers that interleave.
  - name: hot
    topics: 1
    partitions: 1
    publishers: 14
    rate: [[0, 700]]
    size: [[1, 16, 300]]
    resend: 0.05
    subscribers:
      - {copies: 7, split: 1}
  # Mostly idle, so that a partition's first message after a fault finds an old view.
  - name: quiet
    topics: 6
    partitions: 100
    publishers: 4
    rate: [[0, 25]]
    size: [[9, 16, 2000], [1, 100000, 1048576]]
    resend: 0.2
    subscribers:
      - {copies: 1, split: 8}
faults:
  - {at: 8, for: 30, do: equivocate, members: [6]}
  - {at: 12, for: 1, do: wipe, members: [2]}
  - {at: 16.5, for: 1.5, do: slow_disk, members: [0, 1, 3, 4, 5], ms: 60}
  - {at: 17.4, for: 1, do: crash, members: [0, 1, 2, 3, 4, 5, 6]}
  - {at: 24, for: 1, do: crash, members: [0, 3, 4]}
  - {at: 30, for: 22, do: tamper, members: [6]}
  - {at: 44, for: 2, do: restart, members: [1]}
  - {at: 44.5, for: 2, do: crash, members: [3, 5]}
  - {at: 56, for: 9, do: isolate, members: [0, 1, 6]}
  - {at: 56, for: 20, do: stale, members: [6]}
  - {at: 60, for: 1, do: crash, members: [2, 3, 4, 5]}
  - {at: 70, for: 12, do: pause, members: [4]}
  - {at: 74, for: 3, do: pause, members: [0, 5]}
  - {at: 80, for: 22, do: partial_tags, members: [6]}
  - {at: 84, for: 20, do: equivocate, members: [6]}
  - {at: 86, for: 1, do: wipe, members: [5]}
  - {at: 98, for: 2, do: slow_disk, members: [0, 1, 2, 3, 4], ms: 120}
  - {at: 99.3, for: 1, do: crash, members: [0, 1, 2, 3, 4, 6]}

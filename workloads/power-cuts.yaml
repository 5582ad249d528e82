# A test of the promises, not of speed. Nothing expires, so the read-back covers every acknowledged message. All seven
# lose power three times: amid large batches, before small ones are sorted, and just after a split. Run it unscaled.
seed: 730241
seconds: 128
warmup: 5
timeout: 60
streams:
  - name: trade
    topics: 12
    partitions: 15
    publishers: 14
    skew: [1.2, 1.0, 0.8]
    rate: [[0, 300], [10, 2500], [55, 600], [90, 3000], [128, 1000]]
    size: [[10, 1, 15], [75, 100, 1024], [14, 1024, 3600], [1, 3600, 20000]]
    resend: 0.04
    subscribers:
      - {copies: 2, split: 24}
      - {copies: 1, split: 10, offline: [[12, 70], [110, 119]]}
      - {copies: 1, split: 10, stalled: [[17, 46], [72, 104]]}
  # Large batches, which are written once. The first power cut falls into the burst, and its backlog then crowds the door.
  - name: scans
    topics: 1
    partitions: 6
    publishers: 8
    skew: [0, 1.0, 1.0]
    rate: [[10, 0.2], [10, 150], [20, 150], [20, 0.2]]
    size: [[1, 1, 64], [7, 65536, 524288], [2, 1048576, 1048576]]
    resend: 0.04
    subscribers:
      - {copies: 1, split: 3}
      - {copies: 1, split: 2, offline: [[9, 84]]}
      - {copies: 1, split: 1, stalled: [[13, 40]]}
  # Small batches, faster than a seventh of the disk can write twice. They stay in place and are sorted later.
  - name: rush
    topics: 4
    partitions: 60
    publishers: 16
    skew: [0.5, 0.5, 0.3]
    rate: [[58, 2], [58, 8500], [66, 8500], [66, 2]]
    size: [[1, 4000, 16000]]
    resend: 0.01
    subscribers:
      - {copies: 1, split: 12}
      - {copies: 1, split: 4, offline: [[55, 68]]}
faults:
  - {at: 17.5, for: 1.5, do: slow_disk, members: [0, 1, 2, 3, 4, 5, 6], ms: 60}
  - {at: 18.3, for: 2, do: crash, members: [0, 1, 2, 3, 4, 5, 6]}
  - {at: 36, for: 11, do: pause, members: [1]}
  - {at: 39, for: 2, do: wipe, members: [3]}
  - {at: 41, for: 16, do: tamper, members: [4]}
  - {at: 64.5, for: 2, do: crash, members: [6]}
  - {at: 73, for: 2, do: slow_disk, members: [0, 2, 5], ms: 150}
  - {at: 74.2, for: 1, do: crash, members: [0, 1, 2, 3, 4, 5, 6]}
  - {at: 80, for: 1, do: crash, members: [0, 2, 5]}
  - {at: 94, for: 24, do: equivocate, members: [4]}
  - {at: 98, for: 6, do: isolate, members: [0, 2, 6]}
  - {at: 103, for: 5, do: pause, members: [5]}
  - {at: 110, for: 2, do: slow_disk, members: [1, 3, 5, 6], ms: 80}
  - {at: 111.4, for: 1, do: crash, members: [0, 1, 2, 3, 4, 5, 6]}

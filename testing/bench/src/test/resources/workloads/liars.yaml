# The lies of workloads/liars.yaml, short and small, are shared among this run, lying-leaders.yaml and
# dragging-leader.yaml. A run has one lie that needs clients (tamper, stale) and one that needs partitions to lead
# (equivocate, censor, drag). A caught liar loses them, so a second lie of either kind would fire only by luck.
seed: 104
seconds: 27
warmup: 2
timeout: 60
streams:
  - name: trade
    topics: 6
    partitions: 7
    publishers: 5
    skew: [1.0, 1.0, 0.5]
    rate: [[0, 50], [2, 150]]
    size: [[80, 256, 1024], [19, 1024, 3600], [1, 3600, 10000]]
    subscribers:
      - {copies: 2, split: 11}
faults:
  - {at: 3, for: 4, do: equivocate, members: [1, 6]}
  - {at: 7, for: 4, do: tamper, members: [1, 6]}
  - {at: 19, for: 4, do: slow_disk, members: [6], ms: 100}
  - {at: 23, for: 3, do: spam, members: [1, 6]}

# Milestones and the baseline

| Tag | Commit | |
|---|---|---|
| `first-working` | `4e5e92fbe7f0e434702f392c57fdddc3e994907d` | A real client publishes at one member, checks its receipt offline, and a subscriber at another member verifies the message. |
| `baseline` | `03082e8fd2df20afc802bcc6ab35e1a084469101` | The earliest commit on which `./tally bench` works. No speed work came before it. |

## The baseline's figures

One run each, on an otherwise idle 32-core virtual machine with one disk, Tallystick with `--share-verification`. Every run was judged
by the checker and had no violation. Latency is to verified delivery; "infinite" means that more than that share failed.

| Workload | Target | Acknowledged | p50 | p99 | Broker CPU | Largest node | Leader changes |
|---|---|---|---|---|---|---|---|
| peak, `--scale 0.04`, all clients | Tallystick | all 732,493 | 29.6 ms | 194 ms | 1,149 s | 2.4 GB | 0 |
| peak, `--scale 0.2 --client-scale 0.02` | Tallystick | 1,000,436 of 3,662,315 | infinite | infinite | 1,973 s | 6.8 GB | 54,823 |
| the same | Kafka, no sync | 3,626,593 of 3,662,315 | 778 ms | infinite | 1,453 s | 2.6 GB | |
| peak-wan, `--scale 0.2 --client-scale 0.02` | Tallystick | 545,523 of 3,662,342 | infinite | infinite | 2,011 s | 6.6 GB | 82,458 |
| firehose, `--scale 0.4` | Tallystick | all 4,069,472 | 4.23 s | 17.7 s | 461 s | 5.8 GB | 238 |
| the same | Kafka, no sync | all 4,069,472 | 18.3 ms | 237 ms | 610 s | 3.2 GB | |
| hot-partition | Tallystick | all 1,622,440 | 111 ms | 123 ms | 454 s | 0.9 GB | 0 |

**Kafka is far ahead of the baseline on both.** Its figures on peak are a floor, not its best: the machine was 94% busy, and
the report flagged the generator, which offered 1% of the messages more than 18.6 s late. Tallystick's two collapsed runs had
the machine as busy. `kafka-fsync` has not been measured at these scales.

To repeat one: `git checkout baseline && ./tally bench workloads/peak.yaml --scale 0.04 --share-verification --out DIR`.

The baseline collapses when it is overloaded. [steady-under-load.md](steady-under-load.md) and
[surviving-overload.md](surviving-overload.md) say why, and what was done first.

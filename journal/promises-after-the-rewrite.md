# Checking the promises after the rewrite for speed

**Problem.** Storage, admission, publishers' authentication and failure handling were all rewritten at once. The tests on real
processes are too small to fill a journal, so none of them crashed a node while history was written once or files were reused.
Two new workloads, with new seeds, do. Each ran once on the code of 187a5e7, on one machine, without shared verification.

| | `power-cuts.yaml` | `lies-and-expiry.yaml` |
|---|---|---|
| Faults, all of which fired | 14 | 17 |
| Offered; acknowledged | 291,834; all | 279,123; all |
| Resends | 9,611, each at its first offset | 5,149 at their first offset, 3,670 proven expired |
| Delivered; undelivered | 1,029,695; 0 | 1,088,163; 0, beside 59,039 in proven gaps |
| Read back | 1,751,004: every message from six members | Nothing: it had all expired |
| Receipts verified again | 20,052 | 20,685 |
| Violations; nodes that died; honest members called liars | 0; 0; 0 | 0; 0; 0 |
| Longest delivery | 10.5 s | 17.4 s |

Listing the data folders ten times a second showed that the new paths were reached. In the first run, at least 132 segments
became history, and such history was sorted later, after it had been through a power cut. In the second, at least 6 history files and 14
segments were written over expired files, and the doors held thousands of slices. All seven had a journal write unsynced in the last moments before
its power cut, four of them of over 5 MB. No power cut is known to have fallen inside the sorting of a file: only `KeptSegmentsTest` covers that.

**What it found.** One bug, in the fault injector. It listed each unsynced write in one of 1,024 slots, and history is now written
256 KiB at a time. So in any workload with `crash`, each node stopped at its first history file of 256 MiB. Adjacent writes now share a slot.

**Can the checker still fail?** The rewrite changed only its number of threads. Part of the first run's real history, 34,596
messages, was judged again with one event falsified at a time, in thirteen ways: a message lost, altered, repeated, logged twice or
credited to another, a false gap, a moved resend, a send without an answer, an acknowledgement during a power cut, one bit of a receipt.
Each gave the expected violation, and the unchanged copy none. [promises.md](../docs/promises.md) says what a verdict leaves out.

**A wrong guess.** A run lasts until its last resend, which is up to `timeout` after the load. With a shorter retention, nothing is left
to read back. A stream without resends that outlasts the others would cure that.

## Again, after the code was restructured

At `031090cf` each of these ran once, on a machine of 8 cores, and held. The storms' seeds were new.

| Run | Seeds | Messages acknowledged |
|---|---|---|
| `tools/storm gateway` | 9101, 9102 | 142,981 and 192,894 |
| `tools/storm roster` | 9103, 9104 | 37,950 and 30,308 |
| `tools/storm outages` | 9105, 9106 | 141,962 and 148,454 |
| `tools/storm recovery` | 9107, 9108 | 61,497 and 35,532 |
| `liars.yaml` at scale 0.01, with a quarter of the clients | its own | 558,442 |
| `lies-and-expiry.yaml` at scale 0.15 | its own | 41,753 |

`liars.yaml` overloaded its machine, so that run says nothing about speed. At that commit a dragged proposal kept its tags even while they were meant to be stripped, which has since been put right.
The runs do not cover the later changes to the scrub, or to the gateway's IDs in a partition that is dated ahead.

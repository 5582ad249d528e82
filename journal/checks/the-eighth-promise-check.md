# The eighth promise check

This added scenarios for cold history, growth, encrypted topics and a cluster of gateways to [the harness](../../testing/promise-check/README.md), and 18 promises to [its list](../../testing/promise-check/PROMISES.md). Whoever did that wrote none of the product's code.

**No run that was judged lost, doubled, altered or reordered an acknowledged message, but for those that `loss` gives up on purpose.**

It is not a whole check. `disks` and `liars` were stopped before their records were judged. The new scenarios ran with chosen steps, and never with all of them in a random order.
`sealed` and `cluster` ran only as parts of `combined`. There is still no scenario for a rolling upgrade, or for a lost branch in a cold store (H6).

## The runs

Every run is listed, and none was repeated. Two to four went side by side, so the waits say little about speed. The wait is the longest for an acknowledgement while progress was promised.

| Commit | Scenario | Seed | Acknowledged | Wait | Verdict |
|---|---|---|---|---|---|
| 73fd85e2 | `clocks` | 21992 | 44,778 | 35 s | Held |
| 73fd85e2 | `full` | 21992 | 50,605 | 5 s | Held |
| 73fd85e2 | `rekey` | 21992 | 28,601 | 9 s | Held |
| 73fd85e2 | `gateways` | 21992 | 7,356 | 1 s | Held |
| 73fd85e2 | `library` | 21992 | 3,029 | 8 s | Held |
| 73fd85e2 | `rules` | 21992 | 7,845 | 7 s | Held |
| 73fd85e2 | `files` | 21992 | 2,902 | 8 s | Held |
| 73fd85e2 | `bulk` | 21992 | 4,271 | 1 s | Held |
| 73fd85e2 | `outages` | 21992 | 390,315 | 62 s | Held |
| f6919ee0 | `combined members=4 rate=100 steps=handover+rot+beyond` | 80101 | 166,217 | 13 s | Held |
| f6919ee0 | `combined members=4 rate=100 steps=widen+readers+unmount+site` | 80102 | 171,605 | 25 s | **Failed:** `NOT_PROVOKED=1`, an error of the new scenario |
| f6919ee0 | `selftest` | 80103 | 14,356 | 3 s | Held, and named all 20 planted errors |
| cefe14ae | `combined steps=doze+rot+disk+orphan+bucket+beyond` | 80217 | 189,157 | 14 s | Held |
| cefe14ae | `crashes` | 80217 | 176,697 | 17 s | Held |
| cefe14ae | `disks`, `liars` | 80217 | | | **Not judged.** They were stopped after four minutes, to free their cores |
| cefe14ae | `growth steps=widen+split+torn` | 80217 | 53,312 | 22 s | Held |
| cefe14ae | `loss` | 80217 | 7,119 | 5 s | Held |
| cefe14ae | `cold steps=unmount+torn+site+crash` | 80217 | 108,479 | 13 s | **Failed:** `COMMAND_FAILED(anchor)=1` |

`cold` ran `tally anchor` 49 s after the publish, and was told that no checkpoint covered the messages yet. One is due only after a minute, so the scenario asked too early. deploy.md does not mention that wait.
The new scenarios now anchor no sooner than 75 s after the last such publish. They have not been run since.

The run with seed 80102 demanded that some node count a damaged object after `site`. A node that loses its disk with its store cannot know that it had any objects.
The scenario now demands that only after `rot` and `bucket`.

## What the new scenarios needed

- A short keep does not make reads come from the store, since batches stay in the journal until it has 256 MiB. So `cold` adds ballast, which is over half of what `combined` acknowledges.
  It also searches the disks for the first messages. With seven members, four of the five honest ones had them in the store alone, and each served them when it was read by itself.
- After a recovery, encrypted topics refused 4,865 messages with `NO_KEY` in the half minute that their new keys took, as the guide says. A publisher that numbers its own messages also got `SEQUENCE_GAP`. None of either was logged from that send.
- The checker learnt of messages whose key picks the partition, and of the failures that the guides allow after a recovery. Only the new scenarios use either. `selftest` plants no error for them yet.

# STRESS-205: one `tally subscribe --group` saved fast enough to fill its member's registers

**Who found it.** A model that tested the limits and had not written the code.

**How it showed.** At 500 lines a second, its saves took 38 KB a second. By calculation, that fills the guide's allowance in 12 days.

**Cause.** It saved after every poll, and every save is kept for 30 days.

**Fix.** It saves once a second at most, and when it ends.

**Tests.** `FencedReaderTest#theCommandSavesOnceASecondAndAtItsEnd`.

**Cost.** After `kill -9` it prints its last second again.

## Any other busy reader

An app that saves after every poll could still use up its room, and then could not save for weeks. These options were weighed. Only the last was built.

| Option | Outcome |
|---|---|
| Save in the brief registers, and copy to the lasting ones now and then. | A dead reader's last confirmed saves would expire. |
| Give the registers a limit by size. | A busy reader would push out a stopped one's position. |
| Give each busy register a topic of its own, with a limit by size. | That is true compaction, but it takes a partition for good, and a right to create topics. The previous release could not read beside it. |
| Let nodes drop superseded writes. | That is the cure. It changes trimming, catching up, cold history and the proofs, since a log has no gaps, and a node cannot tell which earlier writes are still layers of a table. It is a feature. |
| Let the library space all saves a second apart. | An app that awaits each save would read 500 messages a second at most, even with room to spare. |
| Let homes slow registers down as their room runs short. | Built, as `RegisterPace`. It changes no format and no vote, and works for old clients. |

Once a member's registers hold twice the room that the writing app has left, they may take twice that room in one retention. The room then shrinks ever more slowly, until old writes expire.
A register is never held to less than one write a second, since a gateway's commits time out after 5 s. A session's first write is never held, so that takeovers and the turns of a shared group do not starve.

**On real processes.** Four members had an allowance of 32 MiB and a retention of 3 minutes. A librdkafka consumer committed 8 KB without a pause, beside short-lived idempotent producers, a standby, and another app that committed every 2 s.

| Seconds | 30 | 60 | 120 | 210 | 240 | 330 | 420 | 450 |
|---|---|---|---|---|---|---|---|---|
| Allowance in use | 32% | 60% | 73% | 82% | 52% | 62% | 74% | 72% |
| Busy commits in 30 s | 1,078 | 888 | 154 | 59 | 209 | 273 | 159 | 134 |

No call failed, and no gateway took over. The slowest commit took 1.2 s, the slowest new producer 1.7 s, and the other app's slowest commit 0.1 s. No run had the default retention.

**Tests.** `BusyRegistersTest`, with four members in simulated time.

**Cost.** From 58% of the allowance on, an app that awaits frequent saves is slower, even one that would have fitted. So the alert fires at 50% in place of 80%.

**What remains.** The size still follows 30 days of saves. By calculation, 2,200 groups that commit every 5 s need 640 GiB, and no pace helps them. `RegisterBudgetsTest#aReaderThatSavesAfterEveryPollLeavesAtMostAWriteASecond` stays marked.

# A test of the lone reader's lease, the pace of registers, bare commits and lags

The runs were on commit da9a5e34b, with four members as separate processes on crowded cores. One run with a loss was on f8c0f4335.

## Finds

| ID | What happens | How often | Control |
|---|---|---|---|
| LIB-1501 | After a recovery without a loss, a confirmed commit past unread records is undone, and the lag says `diverged`. The change for CONN-1001 brought it in. | 3 groups of 3, in one run | Passes |
| LIB-1502 | `isHeldUp` is false once the lease has stopped a reader. | One run | Passes |
| LIB-1503 | A replaced lone reader frees its successor's lease as it closes, and another kind gets in. | Both kinds in one run. An earlier run, which did not watch for the beat, missed it. | Passes |
| LIB-1505 | A new group's lag counts messages that expired before it began. | 3 runs of 3 | Passes |
| LIB-1506 | A lone reader that resumes again lets a waiting member in, and reads on even if it is refused. | 4 readers of 20, in 2 runs of 4 | Passes |

The fix of LIB-1501 was read. Only its author ran the script on it. No fix of the others was tried.

## What held

Each of these was run once, except the pace, whose first run ended with an error in the script.

- Members of librdkafka, kafka-python, aiokafka and kafkajs waited 60 s beside a lone reader, and followed its kill with nothing missing or doubled. They also waited through a freeze of each node.
- A lone reader without a rival went through those freezes, an outage of 25 s and a recovery from backups without an error.
- Twelve topics were resumed at once, three times. All were refused beside a member, and all succeeded once it had left.
- Lone readers with clocks ten minutes apart followed each other in about a second. So did commands of both native kinds after SIGTERM, in 1.5 to 3.3 s with their start.
- With the registers at 62% of their allowance and the default retention, readers of all three kinds were replaced and the gateway was restarted. None missed a message, and the two groups got none twice.
- With one member and a dead publisher of the previous release both 25 s ahead, none of 400 successors was fenced.

## Leads and remarks

- LIB-1504 did not repeat. After node freezes and a kill of the gateway, a waiting librdkafka member and a waiting aiokafka member each got a message beside a live lone reader, and fenced its saves. Three runs with librdkafka and no freezes did not show it.
- KC-3's entry names three exceptions, and one run each showed two more. A member that sets its own offsets in `on_assign` does not keep a lone reader out. A shared group of the previous release reads a partition that is added beside a lone reader.
- With one group of nodes, a kafka-python consumer's commit of a lost offset still skipped five records, as the entry of CONN-1001 says.
- Resuming 600 topics took 85 s, and 11 s with the previous release's library. That was one run each.
- A topic that a group has dropped without a commit stays in its lag.
- By reading, an app that reaches only its home now waits for good in `RecoveryCheck.checkJump`, where it got an error after 30 s (CLIENT-601).
- CLIENT-601, CORE-407, LIB-1201, CORE-1402 and CONN-1401 were only read. KC-1, LIB-1090, LIB-1091, CLIENT-602 and NEW-CLIENT-110 were not tried.

## The changed tests

These were judged by reading.

| Test | Verdict |
|---|---|
| `GroupSubscriberTest#aLoneReaderAndASharedGroupOfOneNameDoNotBothGetAMessage` | Its replacement, `#aLoneReaderIsRefusedWhileASharedGroupOfItsNameReads`, is stricter. |
| `GroupSubscriberTest#aLoneReaderAndASharedGroupOfOneNameDoNotBothGoOn` | Its assertions are the same, but it covers less. It no longer has a reader that has resumed without a lease, which can still happen. `ReaderWithoutALeaseTest` has since brought that story back. |
| `SlowLineTest` | The existing cases are as strict. |
| `ClientOneChangeBehindTest#aTrueGapThatWasTakenWithoutAQuorumOutlastsAChangeOfKeys` | It is as strict. |
| `LostTopicFromALyingHomeTest#noEncryptedTopicTakesTheNameWhileAGroupMayStillHostThePlainOne` | It is as strict. |
| `OffsetsAcrossGroupsTest#norDoesOneBeyondTheEndFromAConsumerThatHasAskedAgain` | It is as strict. |
| `ResumedOffsetsTest#andTheTopicsWithoutOne` | It is stricter, since it must now pass. The helper for moved groups does the same as before. |
| `TallystickRegistersFillingUp`, both cases | They are as strict, five points on each side of the new threshold. |

## The arguments that no fix exists

- Those for GW-805 and CONN-1116 hold for a gateway that only watches requests. The ways to get more facts were reasoned about, and not built.
- That for CONN-1111 holds only for consumers with the same host and client ID. Its own page says that telling other IDs apart is left to try.
- KC-9 has two real attempts, but no proof. The page names two designs that were not built. It also says that nothing in the log can depend on the keys of an app that has never connected. But a member records the credentials that it issues, and might wrap a new secret for those when it revokes one. That is a matter of size.

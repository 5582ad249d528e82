# Testing the latest fixes to the gateway and the library

A model that had not written them tested commit a7631cffa on real processes. The exchanges had four members unless a row says otherwise, and the machine was heavily loaded.

## Finds

- CONN-401: with no fault, a cluster of gateways drops records with `acks=0`. The fix of GW-206 brought it in.
- CONN-402: without a quorum, readers fail at a standby, and kafka-python is told of no partitions. The fix of GW-203 and GW-210 brought it in.
- CONN-403: many look-ups of receipts at once fail as unavailable.

## The fixes

Each bug's own script was run once, and passed unless its row says otherwise.

| ID | What else was run, and the outcome |
|---|---|
| GW-202 | The change was read. Its script can miss the bug, so one pass proves little. No other run had a topic that trims. |
| GW-203, GW-210 | Growths and takeovers under load held. Streams jobs started and ran beside a standby that was cut off. An outage showed CONN-402. |
| GW-206 | Plain producers beside busy idempotent ones showed CONN-401. With 12,800 batches of `acks=0` held through a minute's outage, the heap grew by only 1.3 MB. |
| HIST-201 | Its script had seven members, and doubled none of 27,956 records. The runs with wrong clocks are below. |
| SPEC-6 | It holds for aiokafka, but kafka-python still returns no topics and no error (CONN-402). |
| OUT-4, LIB-205, LIB-207, STRESS-201, STRESS-203 | The changes were read, and nothing else was run. |
| LIB-210 | Three threads paused and resumed a handler and a polling subscriber at random, over 60,000 messages each of a plain and an encrypted topic. Nothing was missed, repeated or stuck, and nothing came after the handler's own pause. |
| STRESS-202 | At 150 ms from the members, 6,000 calls of `spanOfOffsets` at once all succeeded. As many of `receiptAt` did not (CONN-403). |
| SPEC-2, OUT-2, OUT-8 | A connected user was shut out, and the other stayed, after a removal from a file with CRLF and a repeated line, after an indented comment, and after a removal through a link. Deleting the file shut out both. |

## Runs under load

Five Java and five librdkafka producers were idempotent, one more was not, and two groups read and committed. The checker looked for lost records, wrong offsets, skips and reads before a confirmed commit, and for the idempotent producers' doubles and disorder.

| Seed | Gateways and faults | Acknowledged | Outcome |
|---|---|---|---|
| 1 | Three gateways, one 40 days ahead and one 50 minutes behind, were killed and frozen. | 101,711 | It held. |
| 2 | A gateway of e5fc271fd and a new one went through takeovers, growths and a lost quorum. | 113,963 | It held. |
| 3 | Two gateways, one 2 hours ahead, went through a recovery without a loss, growths, takeovers and a lost quorum. | 104,615 | It held. |
| 4 | Both gateways' clocks leapt between 40 minutes behind and 40 days ahead, with `--producer-idle 40`, kills and growths. | 129,578 | The log was right, but one librdkafka producer stopped. See the leads. |
| 4 | It was run twice more, once with the default idle time. A wrong setting in the script kept the librdkafka producers from starting. | 54,250 and 55,122 | It held for the Java producers. |
| 4 | Both were run again with all the producers, to make that stop repeat. | 113,390 and 112,199 | They held, and no producer stopped. The first stop stays unexplained. |

Twelve stateless Streams jobs kept running in each of three runs: with the standby cut off before their start, with it cut off after their start, and through 45 s without a quorum. The last two published nothing after the fault.

## Runs that gave no verdict

- Three scripts were started before the build had ended.
- The runner of the known bugs failed to start, first for a mistyped option and then for a changed temporary folder.
- The first run with edited files of users failed in the script's own handling of a delivery error.

## Leads, and what was not tried

- With seeds 1 and 3, librdkafka's consumers reported `UNKNOWN_TOPIC_OR_PART` twice for a topic that exists, and went on. The gateways never gave that error in 11,866 answers for metadata through four freezes, so it may be the client's own cache, which these runs made short-lived.
- With seed 4, an idempotent librdkafka 2.3 producer stopped for good with "Unable to reconstruct MessageSet", about 17 s after a takeover. That was later traced to [a bug of that client](../bugs/bug-gw-203.md#seed-201006).
- In two Streams runs a gateway answered `LEADER_NOT_AVAILABLE` before any fault. Probably the standby's first look took over 1.5 s on the loaded machine. kcat would exit there, as in CONN-402.
- By reading, a claim that cannot be written, as with full registers, now stops producers without idempotence too.
- By reading, `isHeldUp` is false while a seek waits through an outage for a partition that the client has not heard of.
- A Streams leader that assigns partitions just after `LEADER_NOT_AVAILABLE` might stop for a missing source topic. No run showed that.
- Connect, MirrorMaker, the old Java library outside a gateway, a recovery with a loss, several groups of nodes and liars were not run.

# A test of the fixes of positions, groups, the library and the commands

A model that had not written these fixes ran them on unchanged programs, with four members on crowded cores. The clients were librdkafka 2.3, kafka-python 2.3, aiokafka 0.10, kafkajs 2.2.4 and Kafka's Java client.
Scripts that stop no node ran side by side in one exchange, each with topics and a gateway of its own.

## Finds

| ID | What happens | Runs |
|---|---|---|
| CONN-1111 | A group with `earliest` is given the end, in two ways. The fix of GW-805 brought it in. | Both ways showed twice on ede55a08d, and the control passed. On 162860fbb the first is right. **The second still shows,** for a consumer that comes within 30 s of the gateway's start. |
| CONN-1112 | Beside a monitor, a running group skips records at a gateway's restart. | On ede55a08d one run showed the missing note, and one the skip. The control passed. It is right on 162860fbb. |
| CONN-1113 | A running kafkajs group skips them too. | It showed at five faults in two runs on ede55a08d. A first script with a quick restart passed there, and was replaced by one with an outage of 15 s. That one and its control ran only on 162860fbb, where both are right. |
| CONN-1114 | A member of kafka-python gets records beside a shared group. | It showed twice on ede55a08d, and not with the four other clients. It is right on 162860fbb. |
| CONN-1115 | Python's consumers skip records after a recovery without a loss. By reading, the fix of CONN-702 brought it in. | It showed for two clients in a single run on ede55a08d. Its script ran only on 162860fbb, where it is right. Its control was not run. |
| OPS-1111 | `tally lag` says 0 for a backlog in a topic without a commit. | It showed twice on ede55a08d. The control passed on 162860fbb. It is open. |
| CONN-1116 | After kcat has read a topic, a new group with `latest` gets its whole history. By reading, the fix of CONN-1111 brought it in. | It showed twice on 96e8ae488, and the control passed. It is open. |
| OPS-1112 | With `--only-member`, one member's clock hides messages, proposals and groups. The fix of CORE-1001 brought it in. | It showed for three commands in a single run on ede55a08d, where they were right with a true clock. Its script ran only on 96e8ae488, where it is right. |

## Each fix

| Fix | What was done | Outcome |
|---|---|---|
| GW-805 | Five clients without commits ran while the gateway was killed, down for 50 s, frozen for 50 s, and without a quorum for 50 s. Other groups began beside a monitor or kcat, and after a shutdown. | Four clients skipped nothing at the faults. CONN-1111 to CONN-1113. Its own script is right. |
| GW-902, KC-1, LIB-1090, LIB-1091, LIB-202, CLIENT-611, OPS-1005 | Read only. | Not tried. |
| CONN-702 | Five clients, with and without commits, ran through a recovery without a loss. | No group with commits skipped a record. CONN-1115. |
| CONN-1001 | Its script, on 162860fbb. | Right. |
| KC-3 | Five clients waited for 70 s beside shared groups, which then stopped. | All had records about a second later, and four went on just where the shared group had ended, or one record later. CONN-1114. |
| OPS-1008 | The backlog went to a second topic. | OPS-1111. |
| KC-21, LIB-206, LIB-506 | Four takeovers in a minute from a process that sent every 2 ms, with clocks that were right, 60 s behind, 60 s ahead and 200 s behind. One more in 80 partitions. | Each older process was fenced, and no newer one. First acknowledgements took 1.3 to 8.2 s. Of 83,742 logged messages none was doubled or out of order, no acknowledged one was missing, and no fenced one was logged. |
| CONN-1007 | One of a subscriber's two partitions diverged in a recovery with a loss, while the other was busy. | Each of two groups got `DIVERGED` 28 times and nothing beyond the loss. Each got the other partition's 19,805 messages once and in order. Its own script is right. |
| OPS-501 | An idle node's syncs were held up, twice. | `status` named it. In one run the others' `/ready` was still 200 after 7 s, which was the only look. In the other all four gave 503 from 8 s on. It was ready 2 s after the disk's return. |
| CORE-1001 | A clock that was two hours ahead, in the command or in a node, with and without a quorum and `--only-member`. | OPS-1112. |
| OPS-1101 | One node's clock was two hours ahead. | `status` showed `NO`, and named it. |
| OPS-1102 | Six audits ran beside the creation of eight topics. | All exited 0. |
| KC-26, NEW-CLIENT-110, CLIENT-602 | | Not tried. |
| CONN-1002, OPS-1002, CONN-1003, CONN-1004, CONN-1005 | Only their scripts, on 96e8ae488. That of CONN-1005 was first made to announce the member's key, as MirrorMaker now needs. | Right. So are the scripts of CONN-702 and CORE-1001 there. |
| KC-19 | A key was revoked as replaced, then plainly, then as replaced again. | The group's offset was given, refused and given again, and a native group went on. The script still exited 1: under the plain revocation it expected the start for a new group, which got no offset. The old key had probably never written that group's table, but that was not checked. |

One run ended at its start, because another program had taken a node's port. One was stopped for the full checks. The first run of CONN-1111's script gave no verdict, as its kafka-python consumer did not start. It now waits for the gateway. The first run for KC-19 did not start, as its script was in another folder.

## Second checks

| Change or argument | Verdict |
|---|---|
| GW-902's marked test was replaced. | Right. It contradicted its neighbour, and the new one checks what a consumer gets. |
| KC-1's marked test creates the topic of checkpoints. | Right, since a real MirrorMaker does. It no longer asserts that a topic which is no copy has no offset under other client IDs. The page admits that such a group reads again. |
| KC-21's test moved to the simulator. | Right, with the same pace and limit. Its members are 20 ms apart, where one was 50 ms from the client. |
| CONN-305's records name a connector's class. | Right. Real settings always do, and the rule is now wider. |
| LIB-202's test allowed 600 s in place of 50 s. | **Eased.** The test with 50 s has since been put back, and is marked. |
| CONN-1001's test no longer asserted the refusal. | **Eased.** The assertion has since been put back. |
| CONN-702's test asks on a new connection each time. | Right, with the same assertions. |
| `StartWatchTest` no longer wants a look-up alone to clear a note. | Right. That was CONN-1112. |
| The arguments for NEW-GATEWAY-1, KC-11, CLIENT-601, and KC-3's lone reader. | They hold. |
| CLIENT-611's argument. | It holds as long as only clocks order the starts. A count of starts in a register could order them, and is not weighed. Nothing is lost or doubled. |
| GW-805's argument. | It holds before the first fetch. The guide's "give each group its own ID" is a caveat for what is left, which now has a marked test. |
| KC-9 and KC-10. | Both pages say that a fix is possible, so both stay open. KC-10's attempt worked, and was dropped for its cost in speed, although step 4 says to keep such a fix. |

## Leads

- Without a quorum, and with its own clock two hours ahead, `subscribe --since 1h` exited 0 with no message. It warned of stale data, but not that it had used its own clock.
- While it waits for a shared group, kafkajs joins again many times a second. It logged 4,613 lines in 70 s.
- By reading, a consumer that is busy for over 30 s after a long outage of its gateway finds its run ended, and skips records.
- By reading, after a gateway's restart a member that only waits counts as reading, so a further subscriber of the shared group fails with `FENCED`.
- After any recovery of the registers, even one without a loss, new groups cannot start at the end for 30 days. That is a recorded cost, but a large one.

# REV-302, OUT-303: a checkpoint's time was taken for that of an expired message

**Found by** a model that had not written the code, on real processes.

**How it showed.** Once the only message of one partition had expired, `export` wrote 12 of the other's 131, and exited 0. `export --since 60s` and `find --since 60s` spoke of expiry, although that minute was whole. A follower that had copied everything stopped for good at a quiet topic.

**Cause.** The trim point of an empty partition moves on to each new checkpoint. Its time was taken for that of the last dropped message, and the latest such time cut off all other partitions.

**Fix.** Where an offset is known, the offset alone decides. An export without `--since` begins at each partition's trim point, and a follower where its last period ended. The proof then names the earliest beginning that those starts prove, and a copy is continuous by offsets.
For a time, `ExpiredMessages` also uses that no checkpoint drops what is younger than the retention. It takes the shortest that the topic has ever had from the governance log. A follower asks for them anew each time, since at first it missed a retention that was shortened while it waited (PROOF-2502).

| Option | Why it lost or won |
|---|---|
| Let a checkpoint state the time of the last dropped message. | It is the only way for a *file* to prove the earlier beginning. It changes the checkpoint, every replica's summary and three verifiers, and the safety core had one line to spare. It was not built. |
| Let the verifiers subtract the retention that the checkpoint states. | That is false once a retention has been raised, and would let a hand-made proof hide messages. |
| **Use the retentions online, and claim no more in the file than it proves.** | It won. |

**What is left.** The folder has every message that was asked for, but its `WHOLE` names a later beginning. A guest is not shown earlier retentions, and a recovery of group 0 may have lost one. In those cases `--since` is still refused, with exit code 1.

**Tests.** `ExpiringPeriodTest.aPartitionThatHasRunEmptyHidesNoMessageOfAnother` and `aFollowerOutlastsAQuietTopicAndNamesWhatExpiredDuringAStop`.

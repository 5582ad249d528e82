# Bugs

Each page says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.
The bugs that are still open are among the [known issues](../../docs/known-issues.md).

## Forks and the safety core

| Page | What went wrong |
|---|---|
| [bug-con-1](bug-con-1.md) | CON-1: a wiped member voted again in a partition that it had forgotten |
| [bug-con-2](bug-con-2.md) | CON-2: one liar stalled the group with messages that each held the replica's thread for seconds |
| [bug-con-3](bug-con-3.md) | CON-3: after a recovery, no node could catch up across a trim point |
| [bug-con-4](bug-con-4.md) | CON-4: padded bundles and dribbled votes filled honest nodes' heaps and journals |
| [bug-con-5](bug-con-5.md) | CON-5: a recovery that showed no loss wedged a partition |
| [bug-con-6](bug-con-6.md) | CON-6: a recovery dropped certified messages that an honest member supplied |
| [bug-con-7](bug-con-7.md) | CON-7: a lying leader kept a message out for good, in a topic with a small size limit |
| [bug-con-8](bug-con-8.md) | CON-8: a lying leader escaped its member's rate |
| [bug-con-9](bug-con-9.md) | CON-9: one app got honest leaders sentenced, one after another |
| [bug-con-10](bug-con-10.md) | CON-10: after a restart, voters took any stale governance height |
| [bug-con-11](bug-con-11.md) | CON-11: a recovery's uncertified base could be left with nobody |
| [bug-fork-1](bug-fork-1.md) | FORK-1: an honest wiped leader signed evidence against itself |
| [bug-fork-2](bug-fork-2.md) | FORK-2: one retired key that leaked after its change was complete forked the log |
| [bug-fork-3](bug-fork-3.md) | FORK-3: in a following group, a recovery did not close the old views |
| [bug-fork-4](bug-fork-4.md) | FORK-4: after a recovery, a wiped member voted again in a lost topic |
| [bug-fork-5](bug-fork-5.md) | FORK-5: a clock that was once ahead hid an old disk from six truthful peers |
| [bug-unheard-start](bug-unheard-start.md) | An amnesia that nobody heard hid an old disk |
| [counting-peers](../counting-peers.md) | What a peer had said outlived its key, and nodes that had missed a change believed the retired key |
| [bug-fork-6](bug-fork-6.md) | FORK-6: a recovery that lost a revocation let kept messages be logged again |
| [bug-new-core-1](bug-new-core-1.md) | NEW-CORE-1: in a following group, a restored backup made another member vote twice |
| [bug-new-core-2](bug-new-core-2.md) | NEW-CORE-2: in a following group, a node relied on disks whose loss a recovery had excused |
| [bug-new-core-3](bug-new-core-3.md) | NEW-CORE-3: one lying leader kept a wiped member from rejoining |
| [bug-new-core-4](bug-new-core-4.md) | NEW-CORE-4: after a recovery, retired keys forged a message |
| [bug-new-core-5](bug-new-core-5.md) | NEW-CORE-5: one leaked key made a plan keep a rival of an honest member's certified batch |
| [bug-new-core-6](bug-new-core-6.md) | NEW-CORE-6: after a loss in the governance log, a change of the roster spoils other groups' messages |
| [bug-new-core-7](bug-new-core-7.md) | NEW-CORE-7: retired keys made a plan cut short the log that an honest member held |
| [bug-new-core-8](bug-new-core-8.md) | NEW-CORE-8: below a base that a leaked key had made up, an honest member certified a lost rival |
| [bug-new-core-9](bug-new-core-9.md) | NEW-CORE-9: retired keys could vouch for a batch of a later epoch |
| [bug-new-core-10](bug-new-core-10.md) | NEW-CORE-10: a liar could make a base of batches that no node would store |
| [bug-new-core-11](bug-new-core-11.md) | NEW-CORE-11: with a forged lower view, a lost batch passed for an ancestor of the base |
| [bug-new-core-12](bug-new-core-12.md) | NEW-CORE-12: a forged higher view had an honest member prepare a rival of a committed batch |
| [bug-new-core-13](bug-new-core-13.md) | NEW-CORE-13: a further recovery forgot that its base was doubted |
| [bug-new-core-14](bug-new-core-14.md) | NEW-CORE-14: a subscriber delivered a lost batch that lay below the base |
| [bug-new-core-15](bug-new-core-15.md) | NEW-CORE-15: a liar stopped a subscriber with a batch of a recovery that had been undone |
| [bug-new-core-16](bug-new-core-16.md) | NEW-CORE-16: after a lost trim, nodes disagreed about every checkpoint |
| [bug-new-core-17](bug-new-core-17.md) | NEW-CORE-17: after a lost revocation, another credential of that member can be barred (open for large losses) |
| [bug-new-core-100](bug-new-core-100.md) | NEW-CORE-100: after a lost revocation, a thief's distant expiry barred another app's default publishers for good |
| [bug-new-core-101](bug-new-core-101.md) | NEW-CORE-101: a lying leader and a leap of the clocks cut a brief retention short |
| [bug-new-core-18](bug-new-core-18.md) | NEW-CORE-18: a head that a liar never supplied made the plan drop an honest member's lock |
| [bug-new-core-19](bug-new-core-19.md) | NEW-CORE-19: a plan hid a loss that a receipt proved |
| [bug-new-core-20](bug-new-core-20.md) | NEW-CORE-20: a lost branch of the governance log passed for one that has the roster's last change |
| [bug-new-core-21](bug-new-core-21.md) | NEW-CORE-21: a liar could put a rebuilt node back on the lost branch of the governance log, every time |
| [bug-new-core-22](bug-new-core-22.md) | NEW-CORE-22: a liar could lead another group's running nodes onto a lost branch of the governance log |
| [bug-new-core-23](bug-new-core-23.md) | NEW-CORE-23: a node that enacted late stored a certificate with a forged view, and did not abstain |
| [bug-new-core-25](bug-new-core-25.md) | NEW-CORE-25: a trim point under a forged view stopped a subscriber with a false `DIVERGED` |
| [bug-new-core-26](bug-new-core-26.md) | NEW-CORE-26: a node could jump to a lost trim point and never see the checkpoint after it |
| [bug-new-core-28](bug-new-core-28.md) | NEW-CORE-28: a lost revocation also barred the apps of decisions that were kept |
| [bug-new-core-29](bug-new-core-29.md) | NEW-CORE-29: the fix of NEW-CORE-22 could halt a following group while group 0 was down |
| [bug-new-core-30](bug-new-core-30.md) | NEW-CORE-30: a subscriber that had read a lost batch did not stop |
| [bug-new-core-31](bug-new-core-31.md) | NEW-CORE-31: a node that had jumped on the word of a lost checkpoint trimmed nothing more |
| [bug-new-core-32](bug-new-core-32.md) | NEW-CORE-32: an honest node served a false anchor, and passed for a liar |
| [bug-new-core-33](bug-new-core-33.md) | NEW-CORE-33: a node that had taken a forged view could not serve that batch while the partition was idle |
| [bug-new-core-34](bug-new-core-34.md) | NEW-CORE-34: a node anchored kept batches in a checkpoint that a recovery had lost |
| [bug-new-core-35](bug-new-core-35.md) | NEW-CORE-35: a lost batch stopped a subscriber of the new log with a false `DIVERGED` |
| [bug-new-core-36](bug-new-core-36.md) | NEW-CORE-36: creating a topic made `tally status` call a healthy group halted |
| [bug-new-core-37](bug-new-core-37.md) | NEW-CORE-37: a following group that came back trimmed under a retention that had been lengthened |
| [bug-new-core-38](bug-new-core-38.md) | NEW-CORE-38: a following group that came back logged a message of an app that had been revoked meanwhile |
| [bug-new-core-39](bug-new-core-39.md) | NEW-CORE-39: a following group that could not hear of a longer retention still trimmed under the old one |
| [bug-new-core-40](bug-new-core-40.md) | NEW-CORE-40: a following group that cannot hear its parent logs the messages of a revoked app |
| [bug-new-core-41](bug-new-core-41.md) | NEW-CORE-41: questions to the parent group piled up, so a following group trimmed late |
| [bug-new-core-50](bug-new-core-50.md) | NEW-CORE-50: after a power cut, group 0 trimmed under a retention that had been lengthened |
| [bug-new-core-51](bug-new-core-51.md) | NEW-CORE-51: a following group still trimmed under an old retention after an outage of its network |
| [bug-new-core-60](bug-new-core-60.md) | NEW-CORE-60: nodes on a lost branch of the governance log cannot be rebuilt once a topic has been created (open) |
| [bug-new-core-61](bug-new-core-61.md) | NEW-CORE-61: a recovery that a later one had undone stopped a subscriber with `DIVERGED` |
| [bug-new-core-62](bug-new-core-62.md) | NEW-CORE-62: after a power cut, group 0 logged messages of an app whose revocation had been confirmed |
| [bug-new-core-63](bug-new-core-63.md) | NEW-CORE-63: a trickle of old decisions ended a node's doubt, and group 0 trimmed under the old retention |
| [bug-new-core-64](bug-new-core-64.md) | NEW-CORE-64: a restart made a following node forget that its governance log is a lost branch |
| [bug-new-core-70](bug-new-core-70.md) | NEW-CORE-70: after a recovery that lost nothing, group 0 logged messages of a revoked app |
| [bug-new-core-71](bug-new-core-71.md) | NEW-CORE-71: a wiped node voted for the messages of an app whose revocation it had attested |
| [bug-new-core-73](bug-new-core-73.md) | NEW-CORE-73: a node that lacks a decision serves a reader whose right it has ended |
| [bug-kn-locks](bug-kn-locks.md) | KN-LOCKS: a liar could save up locks without end, and overrun its share of the disks with them |
| [a-set-aside-commit-changed-hands](a-set-aside-commit-changed-hands.md) | A retired key's COMMIT could pass for its successor's |
| [bug-safe-201](bug-safe-201.md) | SAFE-201: after a resume from cold history, a replica prepared a rival of its view's base |
| [bug-kb-9](bug-kb-9.md) | KB-9: leaps of the clocks trimmed messages early |

## Positions and groups

| Page | What went wrong |
|---|---|
| [bug-spec-1](bug-spec-1.md) | SPEC-1: after a short stall, a consumer held its partitions and never read them |
| [bug-ops-201](bug-ops-201.md) | OPS-201: after the upgrade from level 1, a Kafka group skipped its backlog |
| [bug-ops-202](bug-ops-202.md) | OPS-202: the upgrade from level 1 stopped a group whose old key was revoked |
| [bug-lib-215](bug-lib-215.md) | LIB-215: a group skipped the messages of an added partition |
| [bug-out-1](bug-out-1.md) | OUT-1: a native reader waited for a committed offset beyond the end |
| [bug-rev-4](bug-rev-4.md) | REV-4: a group subscriber's late save undid its successor's |
| [bug-rev-5](bug-rev-5.md) | REV-5: a shared group undid a confirmed reset |
| [bug-lib-209](bug-lib-209.md) | LIB-209: a lone reader's first save was never fenced |
| [bug-lib-211](bug-lib-211.md) | LIB-211: a shared group that started at a time hid a gap |
| [bug-lib-214](bug-lib-214.md) | LIB-214: a running group's positions expired |
| [bug-conn-308](bug-conn-308.md) | CONN-308: a save went on after `close`, and undid its successor's |
| [bug-core-401](bug-core-401.md) | CORE-401: a replaced process overwrote its successor's register by closing its own |
| [bug-lib-201](bug-lib-201.md) | LIB-201: dead subscribers locked a shared group for 35 minutes |
| [bug-kc-3](bug-kc-3.md) | KC-3: two kinds of reader of one name each processed every message, with no error |
| [bug-out-3](bug-out-3.md) | OUT-3: deleted groups kept their room |
| [bug-out-6](bug-out-6.md) | OUT-6: offsets outlived their deleted topic, and broke Kafka's tools |
| [bug-out-7](bug-out-7.md) | OUT-7: a new group replayed records from before its time |
| [bug-hist-202](bug-hist-202.md) | HIST-202: after a growth, one group of nodes stopped Kafka consumers in all partitions |
| [bug-lib-203](bug-lib-203.md) | LIB-203: `tally lag` left out added partitions |
| [bug-rev-12](bug-rev-12.md) | REV-12: the gateway's lag fell to 0 when it could not find an end |
| [bug-ops-302](bug-ops-302.md) | OPS-302: after a recovery with a loss, `tally lag` said 0 for a group that had stopped |
| [bug-ops-207](bug-ops-207.md) | OPS-207: after the upgrade from level 1, `tally lag` denied groups that were behind |
| [bug-kc-15](bug-kc-15.md) | KC-15: a group with live consumers was called `Empty` or `Dead` after a takeover |
| [bug-out-9](bug-out-9.md) | OUT-9: a static member that had restarted did not get added partitions |
| [bug-conn-307](bug-conn-307.md) | CONN-307: a Kafka group skipped an added partition's records if group 0 was down when it started |
| [bug-kc-17](bug-kc-17.md) | KC-17: a confirmed save gave way to a group's older commits |
| [bug-out-5](bug-out-5.md) | OUT-5: librdkafka could not look up a time in a busy partition |
| [bug-stress-204](bug-stress-204.md) | STRESS-204: paused consumers kept the gateway's memory, and starved the app's other clients |
| [bug-kc-19](bug-kc-19.md) | KC-19: a routine change of keys stopped Kafka groups |
| [bug-kc-4](bug-kc-4.md) | KC-4: a native reader followed a thief's position, with only a line in a log |
| [bug-lib-501](bug-lib-501.md) | LIB-501: a Kafka consumer skipped all that was kept, in a group that began at a time |
| [bug-lib-502](bug-lib-502.md) | LIB-502: `tally subscribe` saved an offset beyond the end again |
| [bug-lib-503](bug-lib-503.md) | LIB-503: after a rolling restart the new reader was fenced for good |
| [bug-lib-505](bug-lib-505.md) | LIB-505: in an added partition, a replaced reader undid its successor's save |
| [bug-hist-204](bug-hist-204.md) | HIST-204: a group's subscribers stopped while the nodes of their positions were down |
| [bug-lib-202](bug-lib-202.md) | LIB-202: a group of sixteen evicted healthy subscribers |
| [bug-stress-205](bug-stress-205.md) | STRESS-205: one `tally subscribe --group` saved fast enough to fill its member's registers |
| [bug-lib-507](bug-lib-507.md) | LIB-507: a new gateway took a quiet group for new, and it skipped an added partition |
| [bug-kc-1](bug-kc-1.md) | KC-1: a group that has moved from Kafka can skip its unread records |
| [bug-conn-1002](bug-conn-1002.md) | CONN-1002: a group skips new records in silence after a recovery has lost its positions |
| [bug-ops-1002](bug-ops-1002.md) | OPS-1002: a recovery that loses a group's position, and keeps its backlog, makes the group skip that backlog in silence |
| [bug-conn-1003](bug-conn-1003.md) | CONN-1003: after a recovery that lost nothing, a confirmed first commit is undone and called diverged |
| [bug-lib-1090](bug-lib-1090.md) | LIB-1090: a lying home could hide a growth by outlasting a request |
| [bug-conn-1001](bug-conn-1001.md) | CONN-1001: a Java consumer that names its offsets skips records after a recovery with a loss |
| [bug-conn-1004](bug-conn-1004.md) | CONN-1004: Kafka's tool shows no lag in an added partition, and the guide's `--to-current` skips its records |
| [bug-conn-1005](bug-conn-1005.md) | CONN-1005: a native reader skips the backlog of a group that MirrorMaker has moved, and `tally lag` shows 0 |
| [bug-ops-1008](bug-ops-1008.md) | OPS-1008: `tally lag` and its metric say 0 for a stuck Kafka group whose backlog is where it has yet to commit |
| [bug-lib-1091](bug-lib-1091.md) | LIB-1091: a reader with a wrong clock ended a doubt about its positions |
| [bug-conn-1111](bug-conn-1111.md) | CONN-1111: a group with `earliest` was given the end |
| [bug-conn-1112](bug-conn-1112.md) | CONN-1112: a monitor's question deleted a running group's start |
| [bug-conn-1113](bug-conn-1113.md) | CONN-1113: kafkajs's start was never noted |
| [bug-ops-1111](bug-ops-1111.md) | OPS-1111: the lag leaves out a topic without a commit |
| [bug-conn-1114](bug-conn-1114.md) | CONN-1114: a member of kafka-python gets records beside a shared group of its name |
| [bug-conn-1115](bug-conn-1115.md) | CONN-1115: after a recovery that loses nothing, running Python consumers skip records |
| [bug-lib-1501](bug-lib-1501.md) | LIB-1501: after a recovery that lost nothing, a commit past unread records was undone |
| [bug-lib-1505](bug-lib-1505.md) | LIB-1505: a new group's lag counted records that had expired before it began |
| [bug-conn-1401](bug-conn-1401.md) | CONN-1401: a group that MirrorMaker passes over skipped records when it moved |
| [bug-conn-1116](bug-conn-1116.md) | CONN-1116: after kcat has read a topic, a new group with `latest` gets its whole history |
| [bug-gw-902](bug-gw-902.md) | GW-902: a new group that assigns itself partitions reads old records of an added one |
| [bug-gw-802](bug-gw-802.md) | GW-802: a monitor that only asked for offsets wrote to the registers in every round |
| [bug-gw-805](bug-gw-805.md) | GW-805: a running Kafka group skips records when its gateway restarts |
| [bug-conn-701](bug-conn-701.md) | CONN-701: a commit during an outage was never set back |
| [bug-conn-702](bug-conn-702.md) | CONN-702: a consumer that started during a stall was given a lost offset |
| [bug-conn-703](bug-conn-703.md) | CONN-703: a monitor's question let a member commit a lost offset |
| [bug-conn-705](bug-conn-705.md) | CONN-705: the admin client counted a lag from a lost offset |
| [bug-rev-6](bug-rev-6.md) | REV-6: a partition that moved skipped the warning of a revoked key |

## Progress and leaders

| Page | What went wrong |
|---|---|
| [bug-new-progress-1](bug-new-progress-1.md) | NEW-PROGRESS-1: a leader with a slow line kept its partitions for good |
| [bug-new-progress-2](bug-new-progress-2.md) | NEW-PROGRESS-2: one liar could push records out of a topic with a size limit, with no right to publish there |
| [bug-new-progress-3](bug-new-progress-3.md) | NEW-PROGRESS-3: one app could stretch honest nodes' timeouts to seconds |
| [bug-new-progress-4](bug-new-progress-4.md) | NEW-PROGRESS-4: a member on a narrow line fetched mostly copies while it caught up |
| [bug-new-progress-5](bug-new-progress-5.md) | NEW-PROGRESS-5: an honest leader was accused for a slice that it had inherited and shown itself |
| [bug-new-progress-6](bug-new-progress-6.md) | NEW-PROGRESS-6: on a very slow line a publisher never got a large message out |
| [bug-new-progress-7](bug-new-progress-7.md) | NEW-PROGRESS-7: a censoring leader outlasts an ID that has under about 6 s to live |
| [bug-new-progress-8](bug-new-progress-8.md) | NEW-PROGRESS-8: a liar can overrun its share of the disks by the locks of the last minutes |
| [bug-new-progress-23](bug-new-progress-23.md) | NEW-PROGRESS-23: a new leader sat out a liar's turn to supply its batches, and was accused |
| [bug-new-progress-22](bug-new-progress-22.md) | NEW-PROGRESS-22: an honest leader is accused when a follower has no room |
| [a-checkpoint-that-no-leader-lasted-for](a-checkpoint-that-no-leader-lasted-for.md) | KB-13: liars that ended every view within 3 s kept a new topic from being placed |
| [bug-new-progress-9](bug-new-progress-9.md) | NEW-PROGRESS-9: two spammers raise the p99 by about 1.6 times, where the story allows 1.5 |
| [bug-new-progress-10](bug-new-progress-10.md) | NEW-PROGRESS-10: liars could depose an honest leader with requests for a checkpoint |
| [bug-new-progress-11](bug-new-progress-11.md) | NEW-PROGRESS-11: with links cut, the p99 is about 15 ms higher than before the fixes, and misses its target |
| [bug-new-progress-12](bug-new-progress-12.md) | NEW-PROGRESS-12: a member that had missed a view change accused the former leader |
| [bug-new-progress-13](bug-new-progress-13.md) | NEW-PROGRESS-13: a liar could have a leader accused over a slice that it had inherited |
| [bug-new-progress-14](bug-new-progress-14.md) | NEW-PROGRESS-14: liars could have a leader accused by keeping a new topic from it |
| [bug-new-progress-15](bug-new-progress-15.md) | NEW-PROGRESS-15: where rounds are slow, a flood of two liars gets an honest leader accused |
| [bug-new-progress-16](bug-new-progress-16.md) | NEW-PROGRESS-16: a censor of a new topic's first slices was never measured by them |
| [bug-new-progress-17](bug-new-progress-17.md) | NEW-PROGRESS-17: after an outage that outlasted its ID, a message in an idle partition waited 100 s |
| [bug-new-progress-20](bug-new-progress-20.md) | NEW-PROGRESS-20: a large survey was sent again and again, and pushed out the votes behind it |
| [bug-new-progress-21](bug-new-progress-21.md) | NEW-PROGRESS-21: a leader that awaits the certificate of a decision is accused of being slow |
| [bug-out-12](bug-out-12.md) | OUT-12: `/ready` and `tally status` allowed a stop that halted the exchange |

## Disks and storage

| Page | What went wrong |
|---|---|
| [bug-new-disks-1](bug-new-disks-1.md) | NEW-DISKS-1: two failed reads at a start made a node forget its last votes, and not know it |
| [bug-new-disks-2](bug-new-disks-2.md) | NEW-DISKS-2: two failed reads made an archive pass or a move destroy a good copy |
| [bug-new-disks-4](bug-new-disks-4.md) | NEW-DISKS-4: the scrub skipped the journal's frames |
| [bug-new-disks-5](bug-new-disks-5.md) | NEW-DISKS-5: beyond 512 MiB of open blocks, tiny messages took many times their charge |
| [bug-new-disks-6](bug-new-disks-6.md) | NEW-DISKS-6: after a recovery, a following group could not repair its copy of the governance log |
| [bug-new-disks-7](bug-new-disks-7.md) | NEW-DISKS-7: a node that had lost its state served a lost branch from its own old files |
| [bug-new-disks-8](bug-new-disks-8.md) | NEW-DISKS-8: two failed reads at a rebuild of the index took a good file out of use, and deleted its segments |
| [bug-new-disks-9](bug-new-disks-9.md) | NEW-DISKS-9: a move put bytes that it had misread in place of a good block |
| [bug-new-disks-10](bug-new-disks-10.md) | NEW-DISKS-10: on a full disk, a node that had lost its state still served a lost branch |
| [bug-new-disks-11](bug-new-disks-11.md) | NEW-DISKS-11: in an exchange of many groups, two liars could take every partition ID |
| [bug-new-disks-12](bug-new-disks-12.md) | NEW-DISKS-12: once a group has over 50,000 deleted partitions, the liars' take room for good |
| [bug-new-disks-13](bug-new-disks-13.md) | NEW-DISKS-13: a deleted topic freed nothing for about 35 s |
| [bug-new-disks-14](bug-new-disks-14.md) | NEW-DISKS-14: a node started with a heap that liars could fill once its group was full |
| [bug-new-disks-20](bug-new-disks-20.md) | NEW-DISKS-20: an envelope that a recovery excuses hid a later vote from a restored disk |
| [bug-new-disks-21](bug-new-disks-21.md) | NEW-DISKS-21: `sign` sent the only holders of a topic to an empty folder, where a supply would have saved it |
| [bug-new-disks-22](bug-new-disks-22.md) | NEW-DISKS-22: a power cut while a history file was set aside deleted its segments |
| [bug-new-disks-23](bug-new-disks-23.md) | NEW-DISKS-23: `sign` gave up a topic before it had asked for the other groups' copies of its creation |
| [bug-new-disks-24](bug-new-disks-24.md) | NEW-DISKS-24: a history file that was set aside lost the segments after a missing one |
| [bug-new-disks-25](bug-new-disks-25.md) | NEW-DISKS-25: a moment without file descriptors could end a node's reads of its history |
| [bug-new-disks-26](bug-new-disks-26.md) | NEW-DISKS-26: the repair of a hole that the index did not know went back one batch at a time |
| [bug-new-disks-27](bug-new-disks-27.md) | NEW-DISKS-27: rot in the index that a reader met was never mended |
| [bug-new-disks-40](bug-new-disks-40.md) | NEW-DISKS-40: a node under its disk reserve never freed expired messages |
| [bug-new-disks-41](bug-new-disks-41.md) | NEW-DISKS-41: a full node that has missed much frees a partition only when all that it holds there has expired |
| [bug-st-1](bug-st-1.md) | ST-1: all publishing stopped while many files were freed |
| [bug-st-2](bug-st-2.md) | ST-2: a node could not run on a file system with blocks above 4 KiB |
| [bug-st-3](bug-st-3.md) | ST-3: one unreadable sector stopped the node at every start |
| [bug-st-4](bug-st-4.md) | ST-4: shortening a retention could trim nothing |
| [bug-st-5](bug-st-5.md) | ST-5: space was not freed |
| [bug-st-6](bug-st-6.md) | ST-6: sorting overflowed a 2 GiB file, at every start |
| [bug-st-7](bug-st-7.md) | ST-7: the reserve did not hold an archive pass |
| [bug-st-8](bug-st-8.md) | ST-8: a partition with over 32,768 publisher IDs made blocks that nobody accepts |
| [bug-st-9](bug-st-9.md) | ST-9: one busy partition held the scrub for ever |
| [bug-st-10](bug-st-10.md) | ST-10: the archive pass hung once the state passed 1 GiB |
| [bug-st-11](bug-st-11.md) | ST-11: a repair accepted batches of another branch |
| [an-open-block-outlived-a-jump](an-open-block-outlived-a-jump.md) | A jump to a resume point during an archive pass lost batches and spoilt state files |
| [a-strayed-log-disowned-its-segments](a-strayed-log-disowned-its-segments.md) | A node that a second recovery left astray could not read its cold history from before the first |
| [bug-out-10](bug-out-10.md) | OUT-10: nodes acknowledged into a journal that had lost its name |
| [bug-out-15](bug-out-15.md) | OUT-15: a node kept its mark in its container, and said nothing |
| [bug-out-16](bug-out-16.md) | OUT-16: new keys for the bucket were not used, and `doctor` said that the store was well |
| [bug-out-19](bug-out-19.md) | OUT-19: a throttled bucket counted as damaged |
| [bug-late-put](bug-late-put.md) | A put that had been given up could undo a later one |

## Security and the network

| Page | What went wrong |
|---|---|
| [bug-net-1](bug-net-1.md) | NET-1: a distant member that missed seconds of a busy partition never caught up, and called itself ready |
| [bug-net-2](bug-net-2.md) | NET-2: a burst of large messages filled narrow links with copies, and all partitions stopped for minutes |
| [bug-net-3](bug-net-3.md) | NET-3: a subscriber on a slow line never got past a large message |
| [bug-net-4](bug-net-4.md) | NET-4: two fault workloads ended with messages unacknowledged, on cores that were too slow for them |
| [bug-sec-1](bug-sec-1.md) | SEC-1: two silent name servers kept the other five members from reconnecting |
| [bug-sec-2](bug-sec-2.md) | SEC-2: a link in the recovery folder made `tally recover` overwrite the member's private keys |
| [bug-sec-3](bug-sec-3.md) | SEC-3: audit and export took the governance log for a topic's |
| [bug-sec-4](bug-sec-4.md) | SEC-4: export and audit took history that retired keys had forged |
| [bug-sec-5](bug-sec-5.md) | SEC-5: a Fetch that waited in the queue outlived the right to read |
| [bug-sec-6](bug-sec-6.md) | SEC-6: in the browser's verifier, the files being checked could replace the roster |
| [bug-sec-7](bug-sec-7.md) | SEC-7: one damaged TLS record left a link open and deaf, and got an honest member called MISBEHAVED |
| [bug-sec-8](bug-sec-8.md) | SEC-8: whoever combined a charter could change it after it was signed |
| [bug-sec-9](bug-sec-9.md) | SEC-9: any app could read the checkpoints of a closed topic |
| [bug-sec-10](bug-sec-10.md) | SEC-10: `tally publish` logged a mangled key, dropped a header, and exited 0 |
| [bug-sec-11](bug-sec-11.md) | SEC-11: a rival's text could steer the reader's terminal |
| [bug-sec-12](bug-sec-12.md) | SEC-12: two commands wrote over files, a key or a receipt among them |
| [bug-frozen-readers](bug-frozen-readers.md) | Frozen readers filled the kernel's memory |
| [bug-stalled-log-reader](bug-stalled-log-reader.md) | A stalled reader of the log took a node out |
| [bug-zstd-without-native-code](bug-zstd-without-native-code.md) | One zstd record stopped readers whose temporary folder is noexec |
| [bug-out-13](bug-out-13.md) | OUT-13: a removed user still logged in, if the users file was mounted by itself |
| [bug-password-spaces](bug-password-spaces.md) | `add-user` kept a password's trailing spaces in silence |

## The Java client

| Page | What went wrong |
|---|---|
| [bug-new-client-1](bug-new-client-1.md) | NEW-CLIENT-1: `SavedPositions.resume` undid a save that a handler had made |
| [bug-new-client-2](bug-new-client-2.md) | NEW-CLIENT-2: a publisher dropped a message if group 0 came back later than the topic's group |
| [bug-new-client-3](bug-new-client-3.md) | NEW-CLIENT-3: a client took the lost branch of the governance log, and a quorum seemed to confirm it |
| [bug-new-client-4](bug-new-client-4.md) | NEW-CLIENT-4: a message signed under a clock far ahead could be logged after the publisher's later ones |
| [bug-new-client-5](bug-new-client-5.md) | NEW-CLIENT-5: after a loss, one liar made a register read return another app's message |
| [bug-new-client-6](bug-new-client-6.md) | NEW-CLIENT-6: a publisher waits out its clock's error if the members vouched for that clock |
| [bug-new-client-7](bug-new-client-7.md) | NEW-CLIENT-7: after a loss, a liar could acknowledge a resend that was not logged, or have a message logged twice |
| [bug-new-client-8](bug-new-client-8.md) | NEW-CLIENT-8: a publisher whose acknowledged messages a recovery had lost hung without a word |
| [bug-new-client-9](bug-new-client-9.md) | NEW-CLIENT-9: messages to a topic that a recovery had lost were never answered |
| [bug-new-client-10](bug-new-client-10.md) | NEW-CLIENT-10: RECEIPT_EXPIRED was said of a message that was never logged, if the app reused a session |
| [bug-new-client-20](bug-new-client-20.md) | NEW-CLIENT-20: after a loss, `nextSequence` told a running publisher a number that the log had lost |
| [bug-new-client-21](bug-new-client-21.md) | NEW-CLIENT-21: a made-up anchor passed a lost governance log off as the new one |
| [bug-new-client-22](bug-new-client-22.md) | NEW-CLIENT-22: a process that reused a session could be acknowledged by a lost proof |
| [bug-new-client-23](bug-new-client-23.md) | NEW-CLIENT-23: a replaced process's resend of a lost number was never answered |
| [bug-new-client-24](bug-new-client-24.md) | NEW-CLIENT-24: a liar could still have `nextSequence` answer with a lost number |
| [bug-new-client-25](bug-new-client-25.md) | NEW-CLIENT-25: a replaced process that had learnt of a loss fenced its successor |
| [bug-new-client-26](bug-new-client-26.md) | NEW-CLIENT-26: a quorum in which only one member knew of a loss confirmed a lost head |
| [bug-new-client-27](bug-new-client-27.md) | NEW-CLIENT-27: a subscriber was not told that a recovery had lost its topic |
| [bug-new-client-28](bug-new-client-28.md) | NEW-CLIENT-28: two liars and a member that had missed a recovery could acknowledge a lost message |
| [bug-new-client-29](bug-new-client-29.md) | NEW-CLIENT-29: an export or an audit took lost batches for the log |
| [bug-new-client-30](bug-new-client-30.md) | NEW-CLIENT-30: a look-up that raced a trim failed at its timeout |
| [bug-new-client-31](bug-new-client-31.md) | NEW-CLIENT-31: `poll` dropped errors beyond the 32,768th |
| [bug-new-client-32](bug-new-client-32.md) | NEW-CLIENT-32: a message that had failed with `SEQUENCE_GAP` was logged after all |
| [bug-new-client-33](bug-new-client-33.md) | NEW-CLIENT-33: a checkpoint was said to be due for a lost message |
| [bug-new-client-34](bug-new-client-34.md) | NEW-CLIENT-34: two writers both replaced one version of a register |
| [bug-new-client-35](bug-new-client-35.md) | NEW-CLIENT-35: later messages passed a resent run that the log held only in part |
| [bug-new-client-36](bug-new-client-36.md) | NEW-CLIENT-36: messages that were in the log failed with `SEQUENCE_CONFLICT` |
| [bug-new-client-37](bug-new-client-37.md) | NEW-CLIENT-37: a saved start at a later time gave earlier messages after a restart |
| [bug-new-client-38](bug-new-client-38.md) | NEW-CLIENT-38: the second slice of a `sendTogether` was published behind a conflict |
| [bug-new-client-39](bug-new-client-39.md) | NEW-CLIENT-39: a reader's first save undid a Kafka commit |
| [bug-new-client-40](bug-new-client-40.md) | NEW-CLIENT-40: a message that was sent after its topic's creation failed with `NO_SUCH_TOPIC` |
| [bug-new-client-41](bug-new-client-41.md) | NEW-CLIENT-41: a governance command that was logged failed with `CLOSED` |
| [bug-new-client-42](bug-new-client-42.md) | NEW-CLIENT-42: a denied message can be logged once a recovery has lost its rival |
| [bug-new-client-43](bug-new-client-43.md) | NEW-CLIENT-43: after a loss and a resent run, a new message was lost with `RECEIPT_EXPIRED` |
| [bug-new-client-44](bug-new-client-44.md) | NEW-CLIENT-44: two false alarms that came with other fixes |
| [bug-new-client-45](bug-new-client-45.md) | NEW-CLIENT-45: after a loss, `replace` overwrote a write that its caller had never seen |
| [bug-new-client-46](bug-new-client-46.md) | NEW-CLIENT-46: after a loss, a publisher waited for a refusal that never came |
| [bug-new-client-50](bug-new-client-50.md) | NEW-CLIENT-50: a resend that was denied was logged after a loss, though its publisher had known the number to be taken |
| [bug-new-client-51](bug-new-client-51.md) | NEW-CLIENT-51: after a loss and a count, `replace` still overwrote a write that its caller had never seen |
| [bug-new-client-52](bug-new-client-52.md) | NEW-CLIENT-52: after a loss, a reader that had saved a time skipped new messages in silence |
| [bug-new-client-53](bug-new-client-53.md) | NEW-CLIENT-53: after a loss and a resend, a new message was lost with `RECEIPT_EXPIRED`, or fenced its own publisher |
| [bug-new-client-54](bug-new-client-54.md) | NEW-CLIENT-54: after a loss, a later message overtook the resend before it, and took its number |
| [bug-new-client-55](bug-new-client-55.md) | NEW-CLIENT-55: after a loss, a reader that had saved `Start.earliest()` skipped new messages in silence |
| [bug-lib-205](bug-lib-205.md) | LIB-205: a publisher's messages were logged out of order |
| [bug-lib-207](bug-lib-207.md) | LIB-207: an outage failed a default publisher's message to an added partition |
| [bug-lib-210](bug-lib-210.md) | LIB-210: a handler's pause or close did not stop it |
| [bug-stress-203](bug-stress-203.md) | STRESS-203: a subscriber silently missed its partitions beyond 16,384 |
| [bug-stress-201](bug-stress-201.md) | STRESS-201: questions for one distant member piled up without bound |
| [bug-stress-202](bug-stress-202.md) | STRESS-202: one wide consumer stopped all groups and idempotent producers of its app |
| [bug-proof-203](bug-proof-203.md) | PROOF-203: the verifier's page showed a long key as the message |
| [bug-proof-202](bug-proof-202.md) | PROOF-202: `tally verify FOLDER` exited 0 over an altered receipt |
| [bug-proof-204](bug-proof-204.md) | PROOF-204: commands printed direction marks and invisible characters as they were |
| [bug-lib-204](bug-lib-204.md) | LIB-204: `--from-beginning` exited 0 after a real gap |
| [bug-lib-206](bug-lib-206.md) | LIB-206: the older process of a named ID fenced the newer one |
| [bug-safe-202](bug-safe-202.md) | SAFE-202: at the highest session, a message that was never logged was called logged |
| [bug-lib-208](bug-lib-208.md) | LIB-208: one overlong topic name crippled the whole client |
| [bug-lib-212](bug-lib-212.md) | LIB-212: packed messages crashed `tally subscribe` at every start |
| [bug-lib-213](bug-lib-213.md) | LIB-213: a listener that threw stopped a client of a `ClientRuntime` |
| [bug-stress-206](bug-stress-206.md) | STRESS-206: closed registers filled a connection's 1,024 publisher IDs |
| [bug-spec-5](bug-spec-5.md) | SPEC-5: a name's second address was never tried if the first accepted and then failed |
| [bug-kc-5](bug-kc-5.md) | KC-5: the resend of a message that was sealed under a lost key was called a conflict |
| [bug-hist-203](bug-hist-203.md) | HIST-203: a publisher in a healthy group stayed stuck until group 0 was back |
| [bug-proof-201](bug-proof-201.md) | PROOF-201: after one member's restart, an exact stretch could not be exported |
| [bug-kc-26](bug-kc-26.md) | KC-26: a restarted app whose clock was behind got an unknown outcome |
| [bug-kc-8](bug-kc-8.md) | KC-8: one liar could have a new client send plain text under an encrypted topic's name |
| [bug-ops-703](bug-ops-703.md) | OPS-703: without a quorum, the lists exited 0 over old decisions |
| [bug-ops-704](bug-ops-704.md) | OPS-704: a conduct was called ok when nobody had answered |
| [the-second-verifier-rejected-true-files](the-second-verifier-rejected-true-files.md) | The second verifier called most true exports and anchored receipts invalid |
| [five-wrong-answers-of-the-console](five-wrong-answers-of-the-console.md) | The console hid a halt, blamed its own node, forgot its topics and called a missing partition closed |
| [bug-stress-303](bug-stress-303.md) | STRESS-303: an app with the old library was told to check its network |
| [bug-kc-10](bug-kc-10.md) | KC-10: subscribers get a message that has no valid receipt (open) |
| [bug-kc-21](bug-kc-21.md) | KC-21: a restarted app waited while its older process never paused |
| [bug-client-602](bug-client-602.md) | CLIENT-602: a reader of a deaf member could wait just over a second |
| [bug-kc-11](bug-kc-11.md) | KC-11: a restarted client believed retired keys again |
| [bug-kc-13](bug-kc-13.md) | KC-13: a removed reader could open messages for eleven minutes |
| [bug-kc-23](bug-kc-23.md) | KC-23: messages to encrypted topics failed after a recovery that lost nothing |
| [bug-kc-9](bug-kc-9.md) | KC-9: a former member, or a revoked app, could open later messages |
| [bug-keys-2101](bug-keys-2101.md) | KEYS-2101: after a recovery, made-up keys cost a reader milliseconds each (open) |
| [bug-hist-205](bug-hist-205.md) | HIST-205: a growth succeeded while its partitions took nothing |
| [bug-lib-508](bug-lib-508.md) | LIB-508: a new reader of a busy topic with a short retention exited 1 |
| [bug-new-client-56](bug-new-client-56.md) | NEW-CLIENT-56: after a loss, thousands of resends by a running publisher held up its client |
| [bug-core-404](bug-core-404.md) | CORE-404: a quiet publisher sent keys by the count from before a growth |
| [bug-core-409](bug-core-409.md) | CORE-409: a lagging group made new clients misplace keys, and deny partitions |
| [bug-proof-205](bug-proof-205.md) | PROOF-205: a topic's deletion made a running audit say NOT SOUND |
| [bug-core-406](bug-core-406.md) | CORE-406: on a slow line, the receipt of a message in a large batch could not be fetched |
| [bug-conn-403](bug-conn-403.md) | CONN-403: many look-ups of receipts at once failed while all members answered |
| [bug-core-408](bug-core-408.md) | CORE-408: `tally publish` failed at its agreed rate, and left holes |
| [bug-lib-504](bug-lib-504.md) | LIB-504: `tally subscribe --idle` never ended in an outage, and then failed when peers joined |
| [bug-client-601](bug-client-601.md) | CLIENT-601: a true gap that was taken without a quorum stopped a subscriber at the next change of keys |
| [bug-new-client-60](bug-new-client-60.md) | NEW-CLIENT-60: after a loss, late refusals failed a resend that the log was about to take |
| [bug-new-client-70](bug-new-client-70.md) | NEW-CLIENT-70: a lost batch that had only been fetched ahead stopped a subscriber with a false `DIVERGED` |
| [bug-new-client-71](bug-new-client-71.md) | NEW-CLIENT-71: an app whose credential a change of the roster had voided was never told |
| [bug-new-client-80](bug-new-client-80.md) | NEW-CLIENT-80: after a recovery that no report remembered, honest nodes served its lost batches as kept |
| [bug-new-client-81](bug-new-client-81.md) | NEW-CLIENT-81: the wait before `DIVERGED` hid the error from `subscribe --idle`, and from a reader that pauses |
| [bug-new-client-82](bug-new-client-82.md) | NEW-CLIENT-82: a publisher that reached only one member hung on a slice that it had signed twice |
| [bug-new-client-83](bug-new-client-83.md) | NEW-CLIENT-83: after a recovery that lost a rival process's messages, a publisher got a needless `OUTCOME_UNKNOWN` |
| [bug-new-client-90](bug-new-client-90.md) | NEW-CLIENT-90: a subscriber refused for ever the batches that a later recovery had brought back |
| [bug-new-client-100](bug-new-client-100.md) | NEW-CLIENT-100: a client that is one change behind takes forged proofs |
| [bug-new-client-102](bug-new-client-102.md) | NEW-CLIENT-102: liars who vouched for a wrong clock let messages overtake a refused one |
| [bug-new-client-110](bug-new-client-110.md) | NEW-CLIENT-110: a question to all members waited minutes for one that was silent |
| [bug-new-client-103](bug-new-client-103.md) | NEW-CLIENT-103: partitions that were dated ahead held up all of a publisher's others |
| [bug-new-client-91](bug-new-client-91.md) | NEW-CLIENT-91: a lost checkpoint stopped a subscriber whose messages were all kept |
| [bug-stress-302](bug-stress-302.md) | STRESS-302: with 12,000 saved groups, `tally lag` failed and blamed healthy members |
| [a-used-up-count-of-saves](a-used-up-count-of-saves.md) | A thief used up a group's count of saves, and the next save under a fresh key spoilt its positions for good |
| [bug-lib-1](bug-lib-1.md) | LIB-1: once about 900 saves had piled up, all later ones hung in silence |
| [bug-lib-2](bug-lib-2.md) | LIB-2: after a fenced save, the next save erased confirmed positions and commits |
| [bug-lib-3](bug-lib-3.md) | LIB-3: `Start.earliest()` skipped expired messages and reported no gap |
| [bug-lib-6](bug-lib-6.md) | LIB-6: a silent home kept a message out, behind an older one that could not be logged |
| [bug-lib-7](bug-lib-7.md) | LIB-7: a silent home kept a default publisher out of a partition whose time was ahead |
| [bug-lib-8](bug-lib-8.md) | LIB-8: a lying home trickled or hid the governance log, so that a client found no topic |
| [bug-lib-9](bug-lib-9.md) | LIB-9: a home could trickle a backlog that was read in stripes |
| [bug-lib-10](bug-lib-10.md) | LIB-10: one liar made `Start.end()` start at offset 0 |
| [bug-lib-11](bug-lib-11.md) | LIB-11: a home that kept changing its standing held a subscriber for ever |
| [bug-lib-12](bug-lib-12.md) | LIB-12: a publisher that had been paused stayed with a frozen home |
| [bug-lib-13](bug-lib-13.md) | LIB-13: a fenced publisher with a given session resent its slice for ever |
| [bug-lib-14](bug-lib-14.md) | LIB-14: a home could hide one partition among busy ones, or from a slow reader |
| [bug-lib-15](bug-lib-15.md) | LIB-15: closing a subscriber failed the client's other calls |
| [bug-lib-16](bug-lib-16.md) | LIB-16: one long note made all of a reader's saved positions unreadable |
| [bug-lib-17](bug-lib-17.md) | LIB-17: a register stored whatever the application's array held later |
| [bug-lib-18](bug-lib-18.md) | LIB-18: a seek that raced with its topic's creation never completed |
| [bug-lib-19](bug-lib-19.md) | LIB-19: `poll` withheld an error for as long as another partition was busy |
| [bug-lib-20](bug-lib-20.md) | LIB-20: a handler's `Error` stranded the messages behind it |
| [bug-lib-21](bug-lib-21.md) | LIB-21: `createTopic` said "created" of a rival's topic |
| [bug-lib-22](bug-lib-22.md) | LIB-22: without a quorum, `offsetAt` gave a stale end |
| [bug-lib-23](bug-lib-23.md) | LIB-23: the second of two `status()` calls said that no member answered |
| [bug-new-library-1](bug-new-library-1.md) | NEW-LIBRARY-1: `Register.replace` could overwrite a value that `latest` had not shown |
| [bug-new-library-2](bug-new-library-2.md) | NEW-LIBRARY-2: `proveExtension` called the start of a log expired |
| [bug-new-library-3](bug-new-library-3.md) | NEW-LIBRARY-3: one member could make an export or an audit last for weeks |
| [bug-new-publishing-1](bug-new-publishing-1.md) | NEW-PUBLISHING-1: two governance commands of one client could share a slice |
| [bug-core-402](bug-core-402.md) | CORE-402: on a slow line, `tally subscribe --idle` exits 0 in the middle of a backlog |
| [bug-core-403](bug-core-403.md) | CORE-403: a running client gives a topic's old readers and retention for ever, and finds a deleted topic |
| [bug-core-405](bug-core-405.md) | CORE-405: on a line of 256 kbit/s, a publisher with a megabyte to send stops making progress |
| [bug-core-407](bug-core-407.md) | CORE-407: a subscriber never gets past a batch that takes over a minute on its line |
| [bug-lib-506](bug-lib-506.md) | LIB-506: with clocks a minute apart, the older process of a named ID fences the newer |
| [bug-guest-301](bug-guest-301.md) | GUEST-301: renewing a guest doubled its numbered messages |
| [bug-rev-313](bug-rev-313.md) | REV-313 and REV-310: a forbidden guest came back, and grants in force were called void |
| [bug-lib-2402](bug-lib-2402.md) | LIB-2402: `tally subscribe --from-beginning` exited 0 although it had missed messages |
| [bug-lib-2403](bug-lib-2403.md) | LIB-2403: `tally subscribe --group` printed messages twice after a clean stop |
| [bug-lib-2501](bug-lib-2501.md) | LIB-2501: a thin line to the only copy made a gap |
| [bug-lib-301](bug-lib-301.md) | LIB-301: an honest mirror showed a subscriber a lost branch |
| [bug-out-304](bug-out-304.md) | OUT-304: with two mirrors, subscribers missed at random what a copy held |
| [bug-out-305](bug-out-305.md) | OUT-305: a mirror never served a period that it had seen half copied |
| [bug-out-306](bug-out-306.md) | OUT-306: a copy that began after a trim, or had a hole, was not served |
| [bug-kn-15](bug-kn-15.md) | KN-15: an honest mirror was blamed for a member's word |
| [bug-ops-308](bug-ops-308.md) | OPS-308: after changes of keys, an honest mirror's data was called forged |
| [bug-kn-16](bug-kn-16.md) | KN-16: a slow mirror kept a reader from ever reading a briefly kept topic |
| [bug-rev-308](bug-rev-308.md) | REV-308: a slow mirror could cost a reader messages that the members had |
| [bug-kn-24](bug-kn-24.md) | KN-24: a mirror served expired messages from cold history |

## The Kafka gateway

| Page | What went wrong |
|---|---|
| [bug-spec-2](bug-spec-2.md) | SPEC-2: a removed user stayed connected, and all others were locked out |
| [bug-out-2](bug-out-2.md) | OUT-2: a user who was commented out could still log in |
| [bug-out-8](bug-out-8.md) | OUT-8: a file of users that an editor had saved locked users out |
| [bug-gw-1](bug-gw-1.md) | GW-1: an idempotent librdkafka producer's record was logged twice |
| [bug-gw-2](bug-gw-2.md) | GW-2: one lost acknowledgement stopped an idempotent kafkajs producer for good |
| [bug-gw-3](bug-gw-3.md) | GW-3: librdkafka was told the offsets of other people's records |
| [bug-gw-4](bug-gw-4.md) | GW-4: librdkafka never returned to a gateway that it had left |
| [bug-gw-5](bug-gw-5.md) | GW-5: a replaced gateway called a logged batch out of order |
| [bug-gw-7](bug-gw-7.md) | GW-7: a partition's next owner resumed before a confirmed commit |
| [bug-gw-8](bug-gw-8.md) | GW-8: with the app's own member down, a gateway needed minutes to take over |
| [bug-gw-9](bug-gw-9.md) | GW-9: after a restart, a sleeping producer could not write to a topic that is limited by bytes |
| [bug-gw-10](bug-gw-10.md) | GW-10: offsets by time named a record that was older than the time asked for |
| [bug-gw-11](bug-gw-11.md) | GW-11: with a revoked credential, consumers hung in silence and idempotent producers only timed out |
| [bug-gw-12](bug-gw-12.md) | GW-12: 89 bytes used up the gateway's heap, and one request stopped it for minutes |
| [bug-gw-13](bug-gw-13.md) | GW-13: after a gateway's restart, two live consumers of a group owned one partition |
| [bug-gw-14](bug-gw-14.md) | GW-14: the end offset could lie before a record that was just acknowledged |
| [bug-gw-15](bug-gw-15.md) | GW-15: describing over 2,000 groups at once never succeeded |
| [bug-gw-16](bug-gw-16.md) | GW-16: `__receipts` topics could not be read from one member |
| [bug-gw-17](bug-gw-17.md) | GW-17: a dry run of CreateTopics approved what would be refused |
| [bug-gw-203](bug-gw-203.md) | GW-203: a gateway gave the count of partitions from before a growth |
| [bug-gw-202](bug-gw-202.md) | GW-202: records were acknowledged and never logged |
| [bug-hist-201](bug-hist-201.md) | HIST-201: a standby whose clock was ahead logged records twice |
| [bug-gw-206](bug-gw-206.md) | GW-206: a replaced gateway woke and logged stale records |
| [bug-gw-210](bug-gw-210.md) | GW-210: a standby that was cut off held up new clients |
| [bug-gw-209](bug-gw-209.md) | GW-209: one Kafka user could lock the others out of the member's registers |
| [bug-gw-402](bug-gw-402.md) | GW-402: kafkajs stays with a frozen gateway |
| [bug-kc-25](bug-kc-25.md) | KC-25: one wide range could retire an app's registers for ever |
| [bug-kc-12](bug-kc-12.md) | KC-12: one user's requests could exhaust the gateway's heap |
| [bug-kc-16](bug-kc-16.md) | KC-16: a partition could briefly have two owners |
| [bug-gw-401](bug-gw-401.md) | GW-401: aiokafka's consumers stayed with a holder that was cut off |
| [bug-conn-402](bug-conn-402.md) | CONN-402: without a quorum, readers that asked a standby failed |
| [bug-conn-401](bug-conn-401.md) | CONN-401: a cluster of gateways refused plain batches with no fault |
| [bug-ops-206](bug-ops-206.md) | OPS-206: a gateway that came back from the upgrade with a new profile doubled records |
| [bug-kc-18](bug-kc-18.md) | KC-18: a client tried only dead gateways |
| [bug-gw-207](bug-gw-207.md) | GW-207: two dozen quiet producers filled their member's registers |
| [bug-kc-6](bug-kc-6.md) | KC-6: a stalled MirrorMaker passed for one that had finished |
| [bug-kc-7](bug-kc-7.md) | KC-7: frameworks copied encrypted records into plain topics |
| [bug-kc-2](bug-kc-2.md) | KC-2: a retry after 15 minutes was logged twice |
| [bug-spec-8](bug-spec-8.md) | SPEC-8: a record with over 1,024 headers jammed its partition |
| [bug-gw-208](bug-gw-208.md) | GW-208: two keys of one app took the claim from each other in one gateway |
| [bug-gw-205](bug-gw-205.md) | GW-205: timestamps of encrypted records lay in the clear |
| [bug-gw-204](bug-gw-204.md) | GW-204: with logins, nobody took over from a holder that was cut off |
| [bug-gw-201](bug-gw-201.md) | GW-201: kafka-python and aiokafka never failed over |
| [bug-spec-6](bug-spec-6.md) | SPEC-6: in an outage, the list of all topics was empty |
| [bug-out-4](bug-out-4.md) | OUT-4: a pattern for a member's topics also read the gateway's own records |
| [bug-new-kafka-1](bug-new-kafka-1.md) | NEW-KAFKA-1: a renumbered batch could still be logged twice, in three ways |
| [bug-new-kafka-2](bug-new-kafka-2.md) | NEW-KAFKA-2: a new kafkajs batch could be acknowledged for a trimmed one, and so be lost |
| [bug-new-kafka-3](bug-new-kafka-3.md) | NEW-KAFKA-3: a consumer that paused a partition on a lost branch was let read on |
| [bug-new-kafka-4](bug-new-kafka-4.md) | NEW-KAFKA-4: just after a restart, the offsets of a live group could be reset from outside |
| [bug-new-kafka-5](bug-new-kafka-5.md) | NEW-KAFKA-5: a retry that could not be compared got a final error |
| [bug-new-kafka-6](bug-new-kafka-6.md) | NEW-KAFKA-6: a renumbered batch was logged twice if its original had been trimmed |
| [bug-new-kafka-7](bug-new-kafka-7.md) | NEW-KAFKA-7: a renumbered batch was logged twice if its ID had expired, or if it was the first of its epoch |
| [bug-new-kafka-8](bug-new-kafka-8.md) | NEW-KAFKA-8: the next gateway did not know that a new epoch's numbers might hold the earlier epoch's records |
| [bug-new-kafka-9](bug-new-kafka-9.md) | NEW-KAFKA-9: idempotent producers stopped in topics that their app may not read |
| [bug-new-kafka-10](bug-new-kafka-10.md) | NEW-KAFKA-10: a kafkajs producer stopped for good at a retry of a trimmed batch, though the gateway knew that batch |
| [bug-new-kafka-11](bug-new-kafka-11.md) | NEW-KAFKA-11: a native reader's first save undid a commit that crossed it |
| [bug-new-kafka-12](bug-new-kafka-12.md) | NEW-KAFKA-12: a dry run approved topics that together exceed their member's limit |
| [bug-new-kafka-13](bug-new-kafka-13.md) | NEW-KAFKA-13: a producer that was forgotten to make room had its retry logged twice |
| [bug-new-kafka-14](bug-new-kafka-14.md) | NEW-KAFKA-14: the handover log dropped a run whose batch could still come again |
| [bug-new-kafka-15](bug-new-kafka-15.md) | NEW-KAFKA-15: after a restart, a kafkajs producer stopped at a retry of a trimmed batch |
| [bug-new-kafka-16](bug-new-kafka-16.md) | NEW-KAFKA-16: after a recovery with a loss, a gateway held its idempotent producers up without a word |
| [bug-new-kafka-17](bug-new-kafka-17.md) | NEW-KAFKA-17: a dry run approved topics for which no group had room, and counted a name twice |
| [bug-new-kafka-18](bug-new-kafka-18.md) | NEW-KAFKA-18: a large kafkajs batch was logged and refused, in a topic that can trim |
| [bug-new-kafka-19](bug-new-kafka-19.md) | NEW-KAFKA-19: a gateway that outlived a recovery with a loss went on from what was lost |
| [bug-new-kafka-20](bug-new-kafka-20.md) | NEW-KAFKA-20: one lost answer doubled a kafkajs record that had no key |
| [bug-new-kafka-21](bug-new-kafka-21.md) | NEW-KAFKA-21: a confirmed commit was undone by the same consumer's earlier one |
| [bug-new-kafka-22](bug-new-kafka-22.md) | NEW-KAFKA-22: a kafkajs group whose offset had expired crashed at every start |
| [bug-new-kafka-23](bug-new-kafka-23.md) | NEW-KAFKA-23: a gateway that stopped after a loss left its successor to log a retry again |
| [bug-new-kafka-24](bug-new-kafka-24.md) | NEW-KAFKA-24: a retry was logged twice if a recovery had lost its run, and its gateway had died |
| [bug-new-kafka-25](bug-new-kafka-25.md) | NEW-KAFKA-25: after one timeout, a refused record stalled a librdkafka producer, or ended it |
| [bug-new-kafka-26](bug-new-kafka-26.md) | NEW-KAFKA-26: a kafkajs record with the app's own timestamp was acknowledged in another's place |
| [bug-new-kafka-27](bug-new-kafka-27.md) | NEW-KAFKA-27: half of a kafkajs batch was logged, though it was called out of order |
| [bug-new-kafka-28](bug-new-kafka-28.md) | NEW-KAFKA-28: a batch was acknowledged in a topic that no Kafka client could read |
| [bug-new-kafka-29](bug-new-kafka-29.md) | NEW-KAFKA-29: in a topic of over five partitions, a lost answer made a default kafkajs producer's sends fail |
| [bug-new-kafka-30](bug-new-kafka-30.md) | NEW-KAFKA-30: a kafkajs record without a key is doubled if the client gives up on an answer unnoticed |
| [bug-new-kafka-31](bug-new-kafka-31.md) | NEW-KAFKA-31: two kafkajs records that differ only in a present timestamp can be taken for each other |
| [bug-new-kafka-40](bug-new-kafka-40.md) | NEW-KAFKA-40: a recovery that lost only the marks let a kafkajs retry into another partition |
| [bug-new-kafka-41](bug-new-kafka-41.md) | NEW-KAFKA-41: three faults in the fix of NEW-KAFKA-24 |
| [bug-new-kafka-42](bug-new-kafka-42.md) | NEW-KAFKA-42: without a quorum, a fetch gave an end that could be too low |
| [bug-new-kafka-43](bug-new-kafka-43.md) | NEW-KAFKA-43: a receipt that was read without a quorum was not marked |
| [bug-new-kafka-44](bug-new-kafka-44.md) | NEW-KAFKA-44: a retry was logged twice if a recovery had lost a whole takeover, and the earlier gateway came back |
| [bug-new-kafka-45](bug-new-kafka-45.md) | NEW-KAFKA-45: a commit that cleared a group's last offset did not fence a reader |
| [bug-new-kafka-46](bug-new-kafka-46.md) | NEW-KAFKA-46: a gateway that was restarted across a recovery failed running producers for 15 minutes |
| [bug-new-kafka-47](bug-new-kafka-47.md) | NEW-KAFKA-47: kafkajs producers that paused used up their app's marks |
| [bug-new-kafka-48](bug-new-kafka-48.md) | NEW-KAFKA-48: a kafkajs app that names its partitions cannot send a value to a second one after a pause |
| [bug-new-kafka-49](bug-new-kafka-49.md) | NEW-KAFKA-49: the doubt after a recovery also failed producers that began later |
| [bug-new-kafka-50](bug-new-kafka-50.md) | NEW-KAFKA-50: after a recovery, a running kafkajs producer can fail for 15 minutes |
| [bug-new-kafka-51](bug-new-kafka-51.md) | NEW-KAFKA-51: after a lost takeover, a gateway that had never used the marks doubled a record without a key |
| [bug-new-kafka-52](bug-new-kafka-52.md) | NEW-KAFKA-52: after a lost takeover, a kafkajs batch was acknowledged for a trimmed one |
| [bug-new-kafka-53](bug-new-kafka-53.md) | NEW-KAFKA-53: after a lost takeover, new producers were given an ID that the lost gateway had fenced |
| [bug-new-kafka-60](bug-new-kafka-60.md) | NEW-KAFKA-60: a kafkajs retry can still run out of tries if other sends come in between |
| [bug-new-kafka-61](bug-new-kafka-61.md) | NEW-KAFKA-61: a failover to a second gateway doubled a busy kafkajs producer's records |
| [bug-new-kafka-62](bug-new-kafka-62.md) | NEW-KAFKA-62: a consumer that was behind in one partition was told a false end of the others |
| [bug-new-kafka-63](bug-new-kafka-63.md) | NEW-KAFKA-63: a fetch of receipts ignored its size limit |
| [bug-core-1405](bug-core-1405.md) | CORE-1405: the promise check's `backlog` failed after a recovery, which is NEW-KAFKA-70 |
| [bug-new-kafka-70](bug-new-kafka-70.md) | NEW-KAFKA-70: after a recovery, some records of running Java producers fail |
| [bug-new-kafka-71](bug-new-kafka-71.md) | NEW-KAFKA-71: a kafkajs heartbeat whose answer was held up was logged twice |
| [bug-new-kafka-72](bug-new-kafka-72.md) | NEW-KAFKA-72: a kafkajs send fails if an equal record had a timestamp 27 s older |
| [bug-new-kafka-73](bug-new-kafka-73.md) | NEW-KAFKA-73: a heartbeat turns the list of partitions, and an app's own partitioner then misplaces a key |
| [bug-new-kafka-74](bug-new-kafka-74.md) | NEW-KAFKA-74: a gateway that was cut off gave a running consumer an old end |
| [bug-new-kafka-80](bug-new-kafka-80.md) | NEW-KAFKA-80: a confirmed commit is undone by an earlier one that arrives late |
| [bug-new-kafka-81](bug-new-kafka-81.md) | NEW-KAFKA-81: an app without marks had a batch acknowledged for a lost gateway's trimmed one |
| [bug-new-kafka-82](bug-new-kafka-82.md) | NEW-KAFKA-82: a commit was dropped because another process with the same client ID had committed |
| [bug-new-kafka-83](bug-new-kafka-83.md) | NEW-KAFKA-83: after a recovery, a Java producer got no acknowledgement for minutes |
| [bug-new-kafka-90](bug-new-kafka-90.md) | NEW-KAFKA-90: an equal record that failed let a kafkajs retry into another partition |
| [bug-new-kafka-91](bug-new-kafka-91.md) | NEW-KAFKA-91: a kafkajs record with a key was doubled if the app's partitioner did not go by the key |
| [bug-new-kafka-92](bug-new-kafka-92.md) | NEW-KAFKA-92: a kafkajs try that arrived after its retry was logged too |
| [bug-new-kafka-93](bug-new-kafka-93.md) | NEW-KAFKA-93: a kafkajs producer that connects anew cannot repeat records with keys that it deals out itself |
| [bug-new-kafka-100](bug-new-kafka-100.md) | NEW-KAFKA-100: a gateway that was stopping after a loss failed batches for good |
| [bug-new-kafka-101](bug-new-kafka-101.md) | NEW-KAFKA-101: a request for a producer ID could stop waiting for the claim at once |
| [bug-gateway-plain-producers](bug-gateway-plain-producers.md) | A producer that is not idempotent had its records multiplied, reordered or lost in silence |
| [bug-gateway-lent-numbers](bug-gateway-lent-numbers.md) | One lost answer failed most sends of a busy kafkajs producer with keys |
| [bug-gateway-logins](bug-gateway-logins.md) | A replaced gateway called a password wrong, and a removed user stayed connected |
| [bug-gw-r1](bug-gw-r1.md) | GW-R1: a batch could be acknowledged though only its first slice was logged |
| [bug-gw-r2](bug-gw-r2.md) | GW-R2: batches that waited for a lost claim stayed charged to their user |
| [bug-gw-r3](bug-gw-r3.md) | GW-R3: with a short retention, a retry could be logged again |
| [bug-new-gateway-1](bug-new-gateway-1.md) | NEW-GATEWAY-1: batches that a recovery had lost could reach a Kafka consumer unmarked |
| [bug-new-gateway-2](bug-new-gateway-2.md) | NEW-GATEWAY-2: after a restart, a retry with new timestamps is not recognised if the app may not read the topic |
| [bug-new-kafka-94](bug-new-kafka-94.md) | NEW-KAFKA-94: kafkajs doubles a record with a key when its topic grows |
| [bug-conn-704](bug-conn-704.md) | CONN-704: records with `acks=0` that were kept through an outage are dropped after a recovery with a loss |
| [bug-conn-706](bug-conn-706.md) | CONN-706: an idempotent producer hangs without an error after a recovery that lost some of its records |
| [bug-gw-803](bug-gw-803.md) | GW-803: a Streams job with only encrypted topics is refused because of another job's name |
| [bug-gw-806](bug-gw-806.md) | GW-806: an idempotent producer's new records fail at every try, if its batch begins with a record that another had logged |
| [bug-gw-804](bug-gw-804.md) | GW-804: a password that began with a separator was logged in a plain topic |
| [bug-kc-22](bug-kc-22.md) | KC-22: new records fail after an idempotent producer has given up on another (open) |
| [bug-gw-901](bug-gw-901.md) | GW-901: kafkajs could not repeat a record in any topic that had ever grown |
| [bug-out-11](bug-out-11.md) | OUT-11: a franz-go producer hung without an error |
| [clients-taken-for-others](clients-taken-for-others.md) | sarama was taken for kafkajs, and franz-go for librdkafka |
| [a-missing-key-was-a-timeout](a-missing-key-was-a-timeout.md) | A gateway without a topic's key answered with a timeout |
| [decrypted-copies-of-other-frameworks](decrypted-copies-of-other-frameworks.md) | Other frameworks' copies of decrypted records passed into plain topics |
| [bug-gw-701](bug-gw-701.md) | GW-701: a Java producer without idempotence was reordered while one of its groups of nodes was down |
| [bug-client-611](bug-client-611.md) | CLIENT-611: after the members' clocks stepped back, a dead predecessor fenced the only process |
| [bug-kc-20](bug-kc-20.md) | KC-20: a kafkajs producer keeps failing after a lost answer. It is open |
| [bug-kc-24](bug-kc-24.md) | KC-24: Streams' own topics fill their member's share. It is open |
| [bug-conn-1006](bug-conn-1006.md) | CONN-1006: after a loss, a Java consumer was told of a corrupt message and did not go back |
| [bug-gw-1201](bug-gw-1201.md) | GW-1201: after a stall, a Java producer with few retries failed its sends for 20 s |
| [bug-gw-404](bug-gw-404.md) | GW-404: a consumer of receipts that was a moment ahead was told to start over |
| [bug-gw-403](bug-gw-403.md) | GW-403: a standby sent a client back to a frozen holder |
| [bug-gw-301](bug-gw-301.md) | GW-301: a new group with `earliest` was given a partition's end, and skipped its backlog |
| [bug-gw-302](bug-gw-302.md) | GW-302: a group that had begun at the end was sent through a partition's history |
| [bug-gw-303](bug-gw-303.md) | GW-303: a monitor's look-up made a group's lag 0 |
| [bug-gw-304](bug-gw-304.md) | GW-304: a librdkafka group with `latest` skipped records if its consumers started close together |
| [bug-spec-301](bug-spec-301.md) | SPEC-301: a consumer group of kafka-go never started |
| [bug-spec-303](bug-spec-303.md) | SPEC-303: sarama's groups failed at their start |
| [bug-kn-20](bug-kn-20.md) | KN-20: an idempotent producer's late retry was logged twice |
| [bug-kn-25](bug-kn-25.md) | KN-25: a removed user logged in by a users file that was mounted by itself |
| [bug-out-308](bug-out-308.md) | OUT-308: a guest that was renewed in time was cut off at its gateway |
| [bug-gw-2401](bug-gw-2401.md) | GW-2401 and GW-2403: a gateway never gave up an app that had no user left |
| [bug-gw-2402](bug-gw-2402.md) | GW-2402: a gateway kept an app's first profile, and logged plain text under a secret name |
| [bug-lib-2401](bug-lib-2401.md) | LIB-2401: a Kafka consumer skipped all that was kept after a native reader had started at the beginning |
| [bug-gw-305](bug-gw-305.md) | GW-305: after a gateway's restart, one refused record stops an idempotent producer for over a minute (open) |

## Commands, governance and recovery

| Page | What went wrong |
|---|---|
| [subscribe-exits-0-after-a-gap](subscribe-exits-0-after-a-gap.md) | `tally subscribe` exited 0 after it had missed messages |
| [a-fenced-save-that-never-ended](a-fenced-save-that-never-ended.md) | A save that the app's new keys had fenced never ended |
| [backup-older-than-cold-history](backup-older-than-cold-history.md) | A recovery could not use a backup whose cold history had been trimmed since |
| [two-slips-in-following-a-growth](two-slips-in-following-a-growth.md) | A seek to a foreign position never ended, and a subscriber got partitions that it had not asked for |
| [many-publishers-on-one-connection](many-publishers-on-one-connection.md) | A client with many busy publishers closed each connection and sent everything again, for ever |
| [topics-of-an-expired-guest](topics-of-an-expired-guest.md) | A gateway went on describing topics to an app whose credential had expired or been revoked |
| [kafka-python-and-a-reset-before-tls](kafka-python-and-a-reset-before-tls.md) | kafka-python's producer stops for good if a gateway is killed as it connects with TLS (in that library; the gateway now avoids it) |
| [a-start-that-a-pause-moved](a-start-that-a-pause-moved.md) | Resuming a paused partition moved the start that a reader saves |
| [bug-new-operator-1](bug-new-operator-1.md) | NEW-OPERATOR-1: a node that had reported for a recovery could still start from another data folder |
| [bug-new-operator-2](bug-new-operator-2.md) | NEW-OPERATOR-2: a rival's file named `-h` made `tally verify *` exit 0 |
| [bug-new-operator-3](bug-new-operator-3.md) | NEW-OPERATOR-3: a node with a wrong clock called itself ready |
| [bug-new-operator-4](bug-new-operator-4.md) | NEW-OPERATOR-4: a node that had reported could start from a new disk if its configuration's folder could not be written |
| [bug-new-operator-5](bug-new-operator-5.md) | NEW-OPERATOR-5: a node that was far behind was shown as current |
| [bug-new-operator-6](bug-new-operator-6.md) | NEW-OPERATOR-6: `poll` told of only 64 partitions that had stopped |
| [bug-new-operator-7](bug-new-operator-7.md) | NEW-OPERATOR-7: an app that may not read a topic was told that too few members had answered |
| [bug-new-operator-9](bug-new-operator-9.md) | NEW-OPERATOR-9: without a quorum, `tally export` denied an acknowledged message, and exited 0 for a file that lacked it |
| [bug-new-operator-10](bug-new-operator-10.md) | NEW-OPERATOR-10: once its topic had been deleted, `tally status` failed for good whenever a node was down |
| [bug-new-operator-11](bug-new-operator-11.md) | NEW-OPERATOR-11: the makers of a fork could have an audit read nothing, and report no problem |
| [bug-new-operator-12](bug-new-operator-12.md) | NEW-OPERATOR-12: a node on a lost branch was said to be rebuilding |
| [bug-new-operator-13](bug-new-operator-13.md) | NEW-OPERATOR-13: a node that had yet to enact a recovery was only said to be cut off |
| [bug-new-operator-14](bug-new-operator-14.md) | NEW-OPERATOR-14: a plan for group 0 could not be signed again after a change of keys |
| [bug-new-operator-15](bug-new-operator-15.md) | NEW-OPERATOR-15: `export` and `audit` ignored `--only-member` |
| [bug-new-operator-16](bug-new-operator-16.md) | NEW-OPERATOR-16: a following group on a lost branch of the governance log looked healthy |
| [bug-new-operator-17](bug-new-operator-17.md) | NEW-OPERATOR-17: a following group on a lost branch of the governance log went on under its old rules |
| [bug-new-operator-18](bug-new-operator-18.md) | NEW-OPERATOR-18: one liar could have `tally status` advise a recovery |
| [bug-new-operator-19](bug-new-operator-19.md) | NEW-OPERATOR-19: an approved plan could not be signed again once a reporter's node key had changed |
| [bug-new-operator-20](bug-new-operator-20.md) | NEW-OPERATOR-20: after the office's disk had been full, no credential could be revoked |
| [bug-new-operator-21](bug-new-operator-21.md) | NEW-OPERATOR-21: `tally keys encrypt` left a linked key in the clear, and closed a service's key to it |
| [bug-new-operator-22](bug-new-operator-22.md) | NEW-OPERATOR-22: the guide gave an old version of the data folder |
| [bug-new-operator-23](bug-new-operator-23.md) | NEW-OPERATOR-23: a lone node on a lost branch of the governance log said that it was catching up |
| [bug-new-operator-24](bug-new-operator-24.md) | NEW-OPERATOR-24: a recovery of group 0 lost a topic in silence if the copies came from a group that lagged |
| [bug-new-operator-40](bug-new-operator-40.md) | NEW-OPERATOR-40: one flipped bit made a recovery lose the intact messages that only that member held |
| [bug-new-operator-41](bug-new-operator-41.md) | NEW-OPERATOR-41: the guide had restored nodes started before they reported, and `sign` missed the loss that followed |
| [bug-new-operator-42](bug-new-operator-42.md) | NEW-OPERATOR-42: a renamed or replaced authority key signed a second plan for one recovery |
| [bug-new-operator-43](bug-new-operator-43.md) | NEW-OPERATOR-43: the advice to delete the index could destroy the only copy of intact messages |
| [bug-new-operator-44](bug-new-operator-44.md) | NEW-OPERATOR-44: a stray file beside the authority key stopped `tally recover sign` |
| [bug-new-operator-45](bug-new-operator-45.md) | NEW-OPERATOR-45: the guide's fallback for a forgotten recovery lost messages that could be kept |
| [bug-new-operator-46](bug-new-operator-46.md) | NEW-OPERATOR-46: a plan silently preferred a lost branch to a later one that was only supplied |
| [bug-new-operator-47](bug-new-operator-47.md) | NEW-OPERATOR-47: two remedies of the guide had `enact` import a lost branch |
| [bug-new-operator-30](bug-new-operator-30.md) | NEW-OPERATOR-30: a vote to delete `MEMBER.registers` kept that member's apps from ever saving a position |
| [bug-new-operator-31](bug-new-operator-31.md) | NEW-OPERATOR-31: `tally proposal verify` called a true history false once node keys had been changed |
| [bug-new-commands-1](bug-new-commands-1.md) | NEW-COMMANDS-1: a node started with a heap that two liars could fill |
| [bug-new-commands-2](bug-new-commands-2.md) | NEW-COMMANDS-2: small faults of the commands and the node's process |
| [bug-ops-1](bug-ops-1.md) | OPS-1: one member's apps could run a node out of memory by pinging and not reading |
| [bug-ops-3](bug-ops-3.md) | OPS-3: `tally subscribe --group` skipped messages, and exited 0 |
| [bug-ops-7](bug-ops-7.md) | OPS-7: "Too few members answered" just after a topic was created |
| [bug-ops-8](bug-ops-8.md) | OPS-8: `tally dev` wrote over an exchange's secret keys |
| [bug-ops-9](bug-ops-9.md) | OPS-9: a node that booted before its name resolved stayed down |
| [bug-ops-204](bug-ops-204.md) | OPS-204: `tally status` exited 0 for a member whose share was 0 |
| [bug-ops-209](bug-ops-209.md) | OPS-209: a newcomer stood for the member that it had replaced |
| [bug-core-1001](bug-core-1001.md) | CORE-1001: commands on a machine with a wrong clock gave wrong answers |
| [bug-ops-1101](bug-ops-1101.md) | OPS-1101: `tally status` said that a node with a wrong clock or a full disk votes |
| [bug-ops-1102](bug-ops-1102.md) | OPS-1102: `tally audit` called an exchange not sound while a topic was being created |
| [bug-conn-1007](bug-conn-1007.md) | CONN-1007: a sharing subscriber kept a partition that it had stopped reading |
| [bug-ops-1005](bug-ops-1005.md) | OPS-1005: before level 3, `credential revoke --replaced` failed for a false reason |
| [bug-ops-1103](bug-ops-1103.md) | OPS-1103: without a quorum, commands denied a proposal with no word of doubt |
| [bug-ops-1104](bug-ops-1104.md) | OPS-1104: `credential list` called a newcomer's credential valid although its name was revoked |
| [bug-ops-1112](bug-ops-1112.md) | OPS-1112: with `--only-member`, commands went by that member's clock |
| [bug-conn-1402](bug-conn-1402.md) | CONN-1402: a takeover left a new encrypted topic without a key |
| [bug-conn-1403](bug-conn-1403.md) | CONN-1403: a gateway with a wrong date refused every record, or took timestamps that readers did not get |
| [bug-conn-1404](bug-conn-1404.md) | CONN-1404: a standby whose clock was behind called a logged kafkajs retry out of order |
| [bug-conn-1405](bug-conn-1405.md) | CONN-1405: after a recovery, Python's idempotent producers failed every record without a key |
| [bug-gw-1501](bug-gw-1501.md) | GW-1501: after a long outage, a Java producer without idempotence failed its sends for 20 s more |
| [bug-gw-1502](bug-gw-1502.md) | GW-1502: a shared encrypted topic whose creator died stayed without a key |
| [bug-gw-1655](bug-gw-1655.md) | GW-1655: a kafkajs producer with `acks=0` lost its records at a standby |
| [bug-conn-1603](bug-conn-1603.md) | CONN-1603: an older origin header let an encrypted record into a plain dead-letter topic |
| [bug-conn-1604](bug-conn-1604.md) | CONN-1604: a rival made a Connect sink drop the dead letters of a plain topic |
| [bug-conn-1701](bug-conn-1701.md) | CONN-1701: a rival keeps a Kafka app from creating a shared topic (open) |
| [bug-conn-1702](bug-conn-1702.md) | CONN-1702: a dead letter that keeps only some headers passed as plain |
| [bug-conn-1605](bug-conn-1605.md) | CONN-1605: a rival's record killed a Streams job that only copied bytes |
| [bug-ci-1655](bug-ci-1655.md) | CI-1655: a test counted its own network's delay against the gateway |
| [bug-gw-1801](bug-gw-1801.md) | GW-1801: kafkajs and kafka-python could not copy a record of an encrypted topic |
| [bug-gw-1901](bug-gw-1901.md) | GW-1901: a plain record's dead letter is refused for its topic's name |
| [bug-client-1901](bug-client-1901.md) | CLIENT-1901: a restarted publisher is told that a logged message was not published (open) |
| [bug-gw-1901](bug-gw-1901.md) | GW-1901: a plain record's dead letter is refused for its topic's name (open) |
| [bug-client-1901](bug-client-1901.md) | CLIENT-1901: a restarted publisher was told that a logged message was not published |
| [bug-gw-1802](bug-gw-1802.md) | GW-1802: a timestamp a little too far ahead made producers without idempotence double or reorder records |
| [bug-gw-1503](bug-gw-1503.md) | GW-1503: a gateway refused every record after the members' clocks had been corrected |
| [bug-gw-1504](bug-gw-1504.md) | GW-1504: a kafkajs producer stayed with a gateway that sent it away |
| [bug-conn-1201](bug-conn-1201.md) | CONN-1201: a failed connector's error put its password in a plain topic |
| [bug-gw-1204](bug-gw-1204.md) | GW-1204: an encrypted topic that was named like Connect's did not count as secret |
| [bug-ops-501](bug-ops-501.md) | OPS-501: `tally status` said that a node with a hung disk votes |
| [bug-new-status-1](bug-new-status-1.md) | NEW-STATUS-1: a group with nodes that had stepped down was called halted |
| [bug-ops-10](bug-ops-10.md) | OPS-10: `/ready`, the metrics and the alerts counted members with full disks as voters |
| [bug-ops-11](bug-ops-11.md) | OPS-11: `doctor` found no problem with a frozen node, or with another program on both ports |
| [bug-ops-12](bug-ops-12.md) | OPS-12: `tally subscribe` printed raw escapes if its input was not a terminal |
| [publish-kept-what-windows-adds](publish-kept-what-windows-adds.md) | `tally publish` logged byte order marks and carriage returns, and blamed the wrong line |
| [saved-proofs-were-not-synced](saved-proofs-were-not-synced.md) | A power cut after exit 0 could take a receipt, evidence or a signed vote |
| [what-a-revoked-key-did-to-positions](what-a-revoked-key-did-to-positions.md) | What a revoked key had done to positions went unreported, or could not be undone |
| [a-period-that-hid-messages](a-period-that-hid-messages.md) | With one leaked key, a period's proof could hide acknowledged messages and pass as conclusive |
| [a-sender-could-spoil-its-receipt](a-sender-could-spoil-its-receipt.md) | A sender could make the receipt of its own message read as a forgery |
| [bug-core-202](bug-core-202.md) | CORE-202: one app froze every node with forged recovery records |
| [bug-new-core-90](bug-new-core-90.md) | NEW-CORE-90: one made-up recovery kept a wiped node from rejoining for good |
| [bug-new-core-91](bug-new-core-91.md) | NEW-CORE-91: a false height outlasted its liar, and held a partition up |
| [bug-new-core-92](bug-new-core-92.md) | NEW-CORE-92: a false governance height outlasted its liar |
| [bug-kb-12](bug-kb-12.md) | KB-12: a node that knew it was on a lost branch went on serving it |
| [bug-core-205](bug-core-205.md) | CORE-205: one app's status queries made other members' reads fail |
| [bug-core-207](bug-core-207.md) | CORE-207: a limit on retention below 30 days ended saved positions |
| [bug-core-206](bug-core-206.md) | CORE-206: a capped app filled its member's registers, and stopped all its consumers |
| [bug-core-203](bug-core-203.md) | CORE-203: one credential took all of its member's publisher IDs in a partition |
| [bug-core-201](bug-core-201.md) | CORE-201: a pending change of a seat closed that member's own names |
| [bug-kb-10](bug-kb-10.md) | KB-10: an expelled member kept its node in a group that was added meanwhile |
| [bug-ops-210](bug-ops-210.md) | OPS-210: a charter brought a retired node key back |
| [bug-kb-4](bug-kb-4.md) | KB-4: one damaged block made a recovery lose intact messages unseen |
| [bug-ops-2001](bug-ops-2001.md) | OPS-2001: `recover sign` could give up every log in silence |
| [bug-ops-702](bug-ops-702.md) | OPS-702: a new member was charged for its predecessor's messages |
| [bug-ops-705](bug-ops-705.md) | OPS-705: an old publisher's messages were logged but never acknowledged |
| [bug-core-804](bug-core-804.md) | CORE-804: a second recovery forgot what the first gave up (open as a halt beyond 100,000 bases) |
| [bug-core-803](bug-core-803.md) | CORE-803: an abandoned replacement kept groups from being added |
| [bug-kb-5](bug-kb-5.md) | KB-5: a recovery's signers must choose between two rival locks |
| [bug-ops-1406](bug-ops-1406.md) | OPS-1406: a plan keeps a log that nobody can serve |
| [bug-ops-1408](bug-ops-1408.md) | OPS-1408: a second recovery kept the batches of a lost topic |
| [bug-kb-6](bug-kb-6.md) | KB-6: liars disputed or misstated what an earlier recovery kept |
| [bug-kb-7](bug-kb-7.md) | KB-7: liars with retired authority keys completed a plan that was never enacted |
| [bug-kb-11](bug-kb-11.md) | KB-11: after a lost change of the roster, a receipt could bear either of two names |
| [bug-kb-17](bug-kb-17.md) | KB-17: a liar fed a lost branch to an empty node |
| [bug-kb-19](bug-kb-19.md) | KB-19: rebuilt nodes stayed silent once three of a recovery's signers had new keys |
| [bug-ops-203](bug-ops-203.md) | OPS-203: once a member was replaced, nobody could sign the last recovery again |
| [bug-ops-212](bug-ops-212.md) | OPS-212: `sign` showed no lost decisions although a receipt proved them |
| [bug-ops-211](bug-ops-211.md) | OPS-211: one member could steer a recovery by emptying the others' copies of the governance log |
| [bug-ops-406](bug-ops-406.md) | OPS-406: `tally subscribe --idle` never ends while no member serves a partition |

## Tests, benchmarks and the promise check

| Page | What went wrong |
|---|---|
| [bug-ci-201](bug-ci-201.md) | CI-201: a member whose node was away got a burst at each other node |
| [bug-rev-8](bug-rev-8.md) | REV-8: a wiped member that never rejoined could pass the simulator |
| [bug-rev-9](bug-rev-9.md) | REV-9: five fault tests were eased after they failed |
| [bug-gw-801](bug-gw-801.md) | GW-801: a group of nodes that was down held up a plain Java producer in the others |
| [bug-ci-1401](bug-ci-1401.md) | CI-1401: a Java producer stayed with a frozen holder while a third gateway was down |
| [bug-ci-1601](bug-ci-1601.md) | CI-1601: `tally cache` took minutes on a busy machine |
| [bug-ci-1602](bug-ci-1602.md) | CI-1602: no test caught one of the planted bugs |
| [bug-ci-1603](bug-ci-1603.md) | CI-1603: a moment without a quorum failed the batch of a producer from long ago |
| [bug-ci-1801](bug-ci-1801.md) | CI-1801: a publisher kept a growth that a recovery had lost |
| [bug-ci-1802](bug-ci-1802.md) | CI-1802: the console's tour found no slice that had waited for the frozen leader |
| [bug-ci-1604](bug-ci-1604.md) | CI-1604: a gateway that died just after a first refusal let the waiting consumer in |
| [bug-gw-903](bug-gw-903.md) | GW-903: a Kafka client did not go on while the holding gateway was cut off |
| [bug-core-802](bug-core-802.md) | An empty node could still be fed a lost branch, because it counted itself (CORE-802) |
| [bug-core-801](bug-core-801.md) | CORE-801: After one change of an authority key, a second recovery passes off lost messages as kept |
| [bug-rev-11](bug-rev-11.md) | REV-11: the promise check ignored a last reader that had died |
| [bug-ci-203](bug-ci-203.md) | CI-203: a test's bare client waited for ever at a node that had stepped down |
| [bug-ci-205](bug-ci-205.md) | CI-205: a test waited for a resume point that the node had already stored |
| [bug-ci-204](bug-ci-204.md) | CI-204: a node that a test had started again never came up |
| [bug-ci-202](bug-ci-202.md) | CI-202: a race in kafkajs failed a test of the gateway |
| [bug-chk-2](bug-chk-2.md) | CHK-2: a dead or censoring leader kept out every message whose ID had under a minute to live |
| [bug-chk-5](bug-chk-5.md) | CHK-5: an ID that the app dates from the true time is refused in a partition that was dated ahead |
| [bug-chk-6](bug-chk-6.md) | CHK-6: a rotten block of the index stopped the node with wrong advice |
| [bug-chk-7](bug-chk-7.md) | CHK-7: Kafka's Java producer doubled a record after it had given up on another |
| [bug-ci-1](bug-ci-1.md) | CI-1: `kcat -L` now and then had no metadata within 5 s |
| [bug-ci-2](bug-ci-2.md) | CI-2: killing several nodes at once deadlocked the benchmark, and keepers then killed strangers |
| [bug-ci-3](bug-ci-3.md) | CI-3: one time in ten, a subscriber left a tampering member without naming it |
| [bug-ci-10](bug-ci-10.md) | CI-10: a reader left a stale member as frozen, and the test of that lie failed |
| [bug-ci-11](bug-ci-11.md) | CI-11: a liar that had lost its partitions could not smuggle, and the test of that lie failed |
| [bug-new-sim-1](bug-new-sim-1.md) | NEW-SIM-1: a recovery did not excuse a node whose clock had been ahead |
| [bug-new-sim-2](bug-new-sim-2.md) | NEW-SIM-2: recoveries could trim the governance log, and every empty node then crashed |
| [bug-new-sim-3](bug-new-sim-3.md) | NEW-SIM-3: a subscriber was told that it had diverged, though nothing was lost |
| [bug-new-sim-4](bug-new-sim-4.md) | NEW-SIM-4: after lost decisions, a topic that had been created was said not to be |
| [bug-new-sim-5](bug-new-sim-5.md) | NEW-SIM-5: after a loss, a register was read as a lost message, even another publisher's |
| [bug-new-sim-6](bug-new-sim-6.md) | NEW-SIM-6: a subscriber waited for ever at the head of a lost branch |
| [bug-new-sim-7](bug-new-sim-7.md) | NEW-SIM-7: a client that had read lost decisions called honest members liars |
| [bug-new-sim-8](bug-new-sim-8.md) | NEW-SIM-8: a lost position passed unnoticed where the new log was trimmed at its offset |
| [bug-new-sim-9](bug-new-sim-9.md) | NEW-SIM-9: a member that held a lost topic was told to supply it, and could never sign |
| [bug-new-sim-10](bug-new-sim-10.md) | NEW-SIM-10: a member whose head had been certified twice could not sign a recovery |
| [bug-new-sim-11](bug-new-sim-11.md) | NEW-SIM-11: a node polled its log for every question that waited for a certificate |
| [bug-new-sim-12](bug-new-sim-12.md) | NEW-SIM-12: a node with an old roster refused a recovery, and did not say why |
| [bug-new-sim-13](bug-new-sim-13.md) | NEW-SIM-13: after a loss, a dead process's slice could be logged behind its successor's messages |
| [bug-new-sim-14](bug-new-sim-14.md) | NEW-SIM-14: the simulator overlooked a flush that reached the disk just as the power failed |
| [bug-new-sim-15](bug-new-sim-15.md) | NEW-SIM-15: while no quorum says that it is fit, a stuck slice gets an honest leader accused |
| [bug-new-sim-16](bug-new-sim-16.md) | NEW-SIM-16: with three groups of ten, a healthy run can use up the simulator's events |
| [bug-new-bench-1](bug-new-bench-1.md) | NEW-BENCH-1: the benchmark's clients ran out of files |
| [bug-ci-301](bug-ci-301.md) | CI-301: `MirrorTest` expected a count of backlogs that a quick run does not make |

## Others

| Page | What went wrong |
|---|---|
| [bug-conn-301](bug-conn-301.md) | CONN-301: a second team's MirrorMaker stopped the first one's copy, and doubled both |
| [bug-conn-302](bug-conn-302.md) | CONN-302: the guide's MirrorMaker copied aborted transactions |
| [bug-conn-303](bug-conn-303.md) | CONN-303: the copy of a compressed topic dropped most of its records |
| [bug-conn-304](bug-conn-304.md) | CONN-304: `tally subscribe --idle` exited 0 in the middle of a backlog |
| [bug-conn-305](bug-conn-305.md) | CONN-305: MirrorMaker put the gateway's password on every member's disk |
| [bug-conn-306](bug-conn-306.md) | CONN-306: `client.topic` gave old terms, and deleted topics, for ever |
| [bug-conn-309](bug-conn-309.md) | CONN-309: a header's name that was not UTF-8 was altered and acknowledged |
| [bug-core-301](bug-core-301.md) | CORE-301: `tally topic create` succeeded for a deleted topic |
| [bug-ops-301](bug-ops-301.md) | OPS-301: `tally subscribe --idle` took an outage for the end of the log |
| [bug-ops-303](bug-ops-303.md) | OPS-303: the live audit said SOUND while a whole group was down |
| [bug-ops-304](bug-ops-304.md) | OPS-304: a node whose ports the roster has changed stays on the old ones, and says that it is ready |
| [bug-rec-2](bug-rec-2.md) | REC-2: retired node keys forged a message, or blocked the plan, through a recovery report |
| [bug-rec-3](bug-rec-3.md) | REC-3: an oversized lock in a report wedged a partition, or spoiled the rebuilt nodes' copy |
| [bug-rec-5](bug-rec-5.md) | REC-5: after a loss in the governance log, other groups stayed on the lost branch in silence |
| [bug-rec-6](bug-rec-6.md) | REC-6: backups from before a change of the roster wedged the governance log, while `sign` showed no loss |
| [bug-rec-7](bug-rec-7.md) | REC-7: an honest report from an old backup was called invalid |
| [bug-rec-9](bug-rec-9.md) | REC-9: `tally audit FOLDER` called a sound folder NOT SOUND |
| [bug-rec-10](bug-rec-10.md) | REC-10: a newcomer's check of the true roster failed once a group had been added |
| [bug-rec-11](bug-rec-11.md) | REC-11: `tally group add` called a charter unsigned that every member had signed |
| [bug-kn-1](bug-kn-1.md) | KN-1: a quorum of members denied a message that had been acknowledged |
| [bug-kn-2](bug-kn-2.md) | KN-2: with clocks seconds apart, deleted topics were never trimmed and key changes never completed |
| [bug-kn-3](bug-kn-3.md) | KN-3: in a following group, a node that had lost its disk voted twice |
| [bug-kn-4](bug-kn-4.md) | KN-4: a message that had failed with `OVER_QUOTA` was logged after all |
| [bug-kn-5](bug-kn-5.md) | KN-5: after a long outage the default publisher dropped the message under way, and logged the next |
| [bug-kn-6](bug-kn-6.md) | KN-6: a publisher whose clock was ahead at its start never resumed |
| [bug-kn-7](bug-kn-7.md) | KN-7: with no fit leader, views changed as fast as the network allowed |
| [bug-kn-8](bug-kn-8.md) | KN-8: a liar took a new member's namespace while its admission was voted on |
| [bug-kn-9](bug-kn-9.md) | KN-9: two liars used up two sevenths of a group's partitions for good |
| [bug-kn-10](bug-kn-10.md) | KN-10: a subscriber with a position on a lost branch waited in silence |
| [bug-kn-11](bug-kn-11.md) | KN-11: history took 3.4 times its charge in partitions with many rows |
| [bug-kn-12](bug-kn-12.md) | KN-12: a member with more than about 50 nodes could not be replaced |
| [bug-kn-13](bug-kn-13.md) | KN-13: an honest leader was accused after a power cut in which it alone had entered the next view |
| [bug-kb-3](bug-kb-3.md) | KB-3: a recovery dropped what the cold stores held |
| [bug-kb-1](bug-kb-1.md) | KB-1: snapshots without their marks gave acknowledged offsets to other messages |
| [bug-ops-402](bug-ops-402.md) | OPS-402: a backup passed for the latest folder after a command of a recovery |
| [bug-ops-401](bug-ops-401.md) | OPS-401: a recovery lost a topic that was trimmed before its first upload |
| [bug-kb-18](bug-kb-18.md) | KB-18: a full store never expired anything |
| [bug-kb-25](bug-kb-25.md) | KB-25: three leftovers of cold history |
| [bug-store-207](bug-store-207.md) | STORE-207: after a full disk, every start filled it again |
| [bug-store-201](bug-store-201.md) | STORE-201: one store that was down stopped saved positions |
| [bug-ops-403](bug-ops-403.md) | OPS-403: a node whose store was empty was ready |
| [bug-ops-405](bug-ops-405.md) | OPS-405: without its inventory, a recovery passed over topics in a store |
| [bug-kb-26](bug-kb-26.md) | KB-26: two tests of trims passed without their guards |
| [bug-kb-27](bug-kb-27.md) | KB-27: the planted bugs had not all been run since many changes |
| [bug-ops-408](bug-ops-408.md) | OPS-408: a trim made a node forget a hole in its history |
| [bug-kb-8](bug-kb-8.md) | KB-8: a rebuilt node forgot which keys were retired |
| [bug-store-213](bug-store-213.md) | STORE-213: a shortened retention spared idle partitions |
| [bug-ops-404](bug-ops-404.md) | OPS-404: a recovery read each store only up to its first gap |
| [bug-ops-407](bug-ops-407.md) | OPS-407: one change of keys made a recovery ignore the stored governance log |
| [bug-rev-7](bug-rev-7.md) | REV-7: the simulator excused or undid damage to cold history |
| [bug-store-1302](bug-store-1302.md) | STORE-1302: after changes of keys, backups did not bridge rot in a journal |
| [bug-store-1301](bug-store-1301.md) | STORE-1301: rot in an app's name made a recovery lose all of its later messages |
| [bug-kb-24](bug-kb-24.md) | KB-24: tiny messages fill the disks within the shares (open) |
| [bug-ops-1009](bug-ops-1009.md) | OPS-1009: rot in a state file made a recovery lose intact messages, and show no loss |
| [bug-ops-1006](bug-ops-1006.md) | OPS-1006: a node of level 1 that had rotated its key refused the upgrade |
| [bug-ops-1004](bug-ops-1004.md) | OPS-1004: the checks passed a data folder that had lost its stamp |
| [bug-new-disks-102](bug-new-disks-102.md) | NEW-DISKS-102: a damaged copy of the roster stopped a node's start |
| [bug-new-disks-101](bug-new-disks-101.md) | NEW-DISKS-101: the vote for level 3 started the ages of some topics anew |
| [bug-ops-1003](bug-ops-1003.md) | OPS-1003: rot in a journal made a recovery erase all later messages, and show no loss |
| [bug-kb-21](bug-kb-21.md) | KB-21: messages waited behind refused checkpoints |
| [bug-ops-701](bug-ops-701.md) | OPS-701: a store that was only away was called damaged |
| [bug-core-701](bug-core-701.md) | CORE-701: a node was ready though its store lacked older history |
| [bug-core-702](bug-core-702.md) | CORE-702: a running node made a restored folder pass for the latest |
| [bug-store-801](bug-store-801.md) | STORE-801: a recovery read the stored governance log only up to its first gap |
| [bug-store-802](bug-store-802.md) | STORE-802: a gap among expired segments made a recovery lose all that followed |
| [bug-core-204](bug-core-204.md) | CORE-204: a new limit by size freed nothing of a recent load |
| [bug-core-1002](bug-core-1002.md) | CORE-1002: on narrow lines, a large message is copied again and again (open) |
| [bug-store-214](bug-store-214.md) | STORE-214: a block with two half-rotten copies was never written anew |
| [bug-store-208](bug-store-208.md) | STORE-208: a node that gave up cold history fetched nothing back |
| [bug-store-204](bug-store-204.md) | STORE-204: an odd answer of a store halted the node, or passed for an empty bucket |
| [bug-store-205](bug-store-205.md) | STORE-205: a hanging store kept a node from stopping |
| [bug-store-203](bug-store-203.md) | STORE-203: an object that gave errors was never written anew |
| [bug-store-210](bug-store-210.md) | STORE-210: other users could read a cold folder |
| [bug-store-209](bug-store-209.md) | STORE-209: a former seal alone was accepted |
| [bug-store-206](bug-store-206.md) | STORE-206: refilling a lost store filled the disk |
| [bug-store-211](bug-store-211.md) | STORE-211: a lost bucket was refilled very slowly |
| [bug-store-202](bug-store-202.md) | STORE-202: finding a new message needed the store |
| [bug-ops-205](bug-ops-205.md) | OPS-205: the node advised a heap that it refused |
| [bug-ops-208](bug-ops-208.md) | OPS-208: the doctor found no problem where there was one |
| [bug-ops-1001](bug-ops-1001.md) | OPS-1001: a member was let stop while two others could not reach each other |
| [bug-ops-1007](bug-ops-1007.md) | OPS-1007: at level 3, the previous release's `subscribe --idle` printed nothing and exited 0 |
| [bug-ops-1401](bug-ops-1401.md) | OPS-1401: a rescue passed over a lost branch that was shorter than the kept one |
| [bug-ops-1402](bug-ops-1402.md) | OPS-1402: a bucket that throttled one prefix made a recovery lose that topic, with no `LOSS` |
| [bug-ops-1403](bug-ops-1403.md) | OPS-1403: a recovery called a store that was away damaged |
| [bug-ops-1404](bug-ops-1404.md) | OPS-1404: `report`'s advice for a damaged folder left the group halted |
| [bug-ops-1405](bug-ops-1405.md) | OPS-1405: a second rescue repeated the first recovery's messages |
| [bug-ops-1602](bug-ops-1602.md) | OPS-1602: a change of the seal made a sound store count as damaged |
| [bug-ops-1603](bug-ops-1603.md) | OPS-1603: a node could not restart during its second rotation of keys |
| [bug-ops-1661](bug-ops-1661.md) | OPS-1661: a late rescue let segments expire that it had never read |
| [bug-ops-1701](bug-ops-1701.md) | OPS-1701: `sign` said that a partition would stay halted, and it would not have |
| [bug-ops-1702](bug-ops-1702.md) | OPS-1702: `sign` does not foretell a halt where the stores lack a resume point |
| [bug-ops-1407](bug-ops-1407.md) | OPS-1407: `enact` promised that a second recovery would save a late member's decisions |
| [bug-core-1403](bug-core-1403.md) | CORE-1403: a folder that was rebuilt before the vote got the new level's stamp |
| [bug-ops-1301](bug-ops-1301.md) | OPS-1301: metrics showed a newcomer under its predecessor's name |
| [bug-kb-2](bug-kb-2.md) | KB-2: a recovery after changes of keys lost what the stores held |
| [bug-new-progress-101](bug-new-progress-101.md) | NEW-PROGRESS-101: a height that a liar had hidden stayed hidden after it stopped lying |
| [bug-new-sim-30](bug-new-sim-30.md) | NEW-SIM-30: the simulator's own questions used up a run's events |
| [bug-kb-14](bug-kb-14.md) | KB-14: five current nodes changed leaders and certified almost nothing for 90 s |
| [bug-kb-15](bug-kb-15.md) | KB-15: a freeze or a return of two members held messages for up to 16.5 s |
| [bug-kb-16](bug-kb-16.md) | KB-16: after a power cut, a backlog never cleared on two cores |
| [bug-kb-20](bug-kb-20.md) | KB-20: a flood whose tags are wrong for the followers holds messages up (open) |
| [bug-kb-22](bug-kb-22.md) | KB-22: a liar's locks take memory without bound during a halt (open) |
| [bug-kb-23](bug-kb-23.md) | KB-23: a lying member logs its rate once for each leader (open) |
| [bug-gw-1101](bug-gw-1101.md) | GW-1101: an aiokafka producer never found the standby |
| [bug-gw-1203](bug-gw-1203.md) | GW-1203: half of aiokafka's clients could not start while the standby was down |
| [bug-core-1401](bug-core-1401.md) | CORE-1401: with one member's clock ahead, the older process of a named ID fenced the newer |
| [bug-core-1402](bug-core-1402.md) | CORE-1402: `isHeldUp` was false for a subscriber that began in an outage |
| [bug-lib-1502](bug-lib-1502.md) | LIB-1502: `isHeldUp` was false after another kind of reader had stopped a lone one |
| [bug-lib-1503](bug-lib-1503.md) | LIB-1503: a replaced lone reader freed the name, and another kind started beside its successor |
| [bug-core-1404](bug-core-1404.md) | CORE-1404: just after an acknowledgement, `isHeldUp` could say that a subscriber is idle |
| [bug-lib-1504](bug-lib-1504.md) | LIB-1504: a gateway's restart lets waiting consumers in beside a native reader (open) |
| [bug-lib-1506](bug-lib-1506.md) | LIB-1506: a lone reader that resumed again let a waiting member in |
| [bug-client-1401](bug-client-1401.md) | CLIENT-1401: an app that was revoked around a recovery never learned it |
| [bug-conn-1601](bug-conn-1601.md) | CONN-1601: a Streams join of encrypted topics misses most matches |
| [bug-core-1601](bug-core-1601.md) | CORE-1601: a client of only one member got old answers without a mark while that was cut off |
| [bug-client-1801](bug-client-1801.md) | CLIENT-1801: a node's gauge and console called a proposal open that could no longer pass |
| [bug-ops-1660](bug-ops-1660.md) | OPS-1660: `tally group add` said that a group takes new topics while its nodes were down |
| [bug-core-1404](bug-core-1404.md) | CORE-1404: just after an acknowledgement, `isHeldUp` can say that a subscriber is idle (open) |
| [bug-lib-1504](bug-lib-1504.md) | LIB-1504: a gateway's restart let waiting consumers in beside a native reader |
| [bug-lib-1506](bug-lib-1506.md) | LIB-1506: a lone reader that resumed again let a waiting member in |
| [bug-gw-1601](bug-gw-1601.md) | GW-1601: after an outage, a partition had two owners |
| [bug-gw-1602](bug-gw-1602.md) | GW-1602: after an outage, a running Kafka group skipped records |
| [bug-lib-1603](bug-lib-1603.md) | LIB-1603: a Kafka commit in another topic stopped a shared group's subscriber |
| [bug-gw-1681](bug-gw-1681.md) | GW-1681: a commit that was refused for a full table took effect |
| [bug-gw-1701](bug-gw-1701.md) | GW-1701: after a gateway's freeze, a running librdkafka group skipped records |
| [bug-gw-1702](bug-gw-1702.md) | GW-1702: a monitor that asked for the oldest offset made a group skip records |
| [bug-gw-1703](bug-gw-1703.md) | GW-1703: a static librdkafka member died after a long outage |
| [bug-conn-1606](bug-conn-1606.md) | CONN-1606: MirrorMaker logged records twice if no gateway ran for a while |
| [bug-lib-1701](bug-lib-1701.md) | LIB-1701: a gateway's restart stops a native reader of another topic |
| [bug-conn-1602](bug-conn-1602.md) | CONN-1602: a group's generation fell at a takeover |
| [bug-lib-1601](bug-lib-1601.md) | LIB-1601: a native reader was kept out of a topic that its name's Kafka group had never read |
| [bug-lib-1602](bug-lib-1602.md) | LIB-1602: after a takeover, a native reader started beside Kafka's consumers |
| [bug-lib-1651](bug-lib-1651.md) | LIB-1651: a second `resume` that failed freed a running reader's name |
| [bug-client-1401](bug-client-1401.md) | CLIENT-1401: an app that is revoked around a recovery never learns it (open) |
| [bug-ops-1503](bug-ops-1503.md) | OPS-1503: the promise check's `rolling` could not pass |
| [bug-ops-1601](bug-ops-1601.md) | OPS-1601: a shorter retention of the registers made running groups lose their positions |
| [bug-lib-1201](bug-lib-1201.md) | LIB-1201: after a recovery, an app that reaches only its home could not create an encrypted topic |
| [bug-gw-1202](bug-gw-1202.md) | GW-1202: a refused Streams job leaked its secrets once it was restarted |
| [bug-core-301](bug-core-301.md) | CORE-301, CORE-303: a change of the size stopped nodes that were running well |
| [bug-core-302](bug-core-302.md) | CORE-302, OUT-301, CORE-306: a newcomer that could not vote was counted as a voter |
| [bug-core-305](bug-core-305.md) | CORE-305: a node whose cold store hung did not come back from an enactment |
| [bug-core-304](bug-core-304.md) | CORE-304: the audit called a newcomer's sound folder NOT SOUND |
| [bug-ops-306](bug-ops-306.md) | OPS-306, REV-314: a listed group did not run, and nothing showed it or tried it again |
| [bug-ops-307](bug-ops-307.md) | OPS-307: a supplied folder lost its last acknowledged batch, and nothing showed it |
| [bug-ops-305](bug-ops-305.md) | OPS-305: the governance log in another group's backup was left out, and nothing showed it |
| [a-supply-above-a-fallen-floor](a-supply-above-a-fallen-floor.md) | OPS-304, the second of that number: `sign` gave up a supply after another member had started afresh |
| [bug-kn-48](bug-kn-48.md) | KN-48: four gaps in `rescue`, `supply` and `sign` |
| [bug-kn-17](bug-kn-17.md) | KN-17: whole cold history was called damaged after a recovery |
| [bug-kn-46](bug-kn-46.md) | KN-46: Kafka's consumers skipped records after a recovery that lost the vote for level 4 |
| [bug-kn-40](bug-kn-40.md) | KN-40, REV-312: a node that had stepped down answered no read and no question |
| [bug-kn-26](bug-kn-26.md) | KN-26, REV-315: diagnoses named the wrong cause or the wrong page |
| [bug-kn-33](bug-kn-33.md) | KN-33: removing a member stopped publishing to the encrypted topics that it could read |
| [bug-kn-42](bug-kn-42.md) | KN-42: a second change of the size that comes too soon halts partitions (open) |
| [bug-kn-49](bug-kn-49.md) | KN-49: after a recovery, a guest without a position could never again start at the end |
| [bug-ops-2403](bug-ops-2403.md) | OPS-2403: the submitting machine's credential held its member's secret |
| [bug-ops-2402](bug-ops-2402.md) | OPS-2402: a folder that was forged with retired keys was `SOUND` |
| [bug-rev-303](bug-rev-303.md) | REV-303: `anchor` reported success for a stamp that a recovery had lost |
| [bug-proof-305](bug-proof-305.md) | PROOF-305, REV-311: `anchor` called true receipts expired or forged |
| [bug-proof-302](bug-proof-302.md) | PROOF-302, SPEC-302: a message's text became a formula in the CSV |
| [bug-proof-301](bug-proof-301.md) | PROOF-301: a `WHOLE` period held the messages of a branch that a recovery had given up |
| [bug-proof-304](bug-proof-304.md) | PROOF-303, PROOF-304, REV-307, PAGE-301 to PAGE-304: a hand-over was judged file by file, and by names |
| [bug-kn-14](bug-kn-14.md) | KN-14: a `WHOLE` period lacked a message that was dated inside it |
| [bug-rev-302](bug-rev-302.md) | REV-302, OUT-303: a checkpoint's time was taken for that of an expired message |
| [bug-out-302](bug-out-302.md) | OUT-302: a follower skipped messages in silence after a stop |
| [bug-rev-309](bug-rev-309.md) | REV-309: `find` missed a partition and exited 0 |
| [bug-ops-2401](bug-ops-2401.md) | OPS-2401: a running node never took up a new secret under a new passphrase |
| [bug-ops-2407](bug-ops-2407.md) | OPS-2407: the advice of `tally doctor` cut new apps off from encrypted topics |
| [bug-ops-2404](bug-ops-2404.md) | OPS-2404: `tally status` promised a fault that the group could not bear |
| [bug-kn-51](bug-kn-51.md) | KN-51: a node that was killed just after its journal was replaced forgot votes unnoticed |
| [bug-ops-2501](bug-ops-2501.md) | OPS-2501: `sign` passed over a supply that was cut short on its way |

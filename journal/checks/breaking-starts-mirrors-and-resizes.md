# Breaking the fixes for groups' starts, mirrors and resizes

A tester who wrote none of the code read these fixes and ran them for about half an hour. Every run used a real exchange of four members as separate processes. The first runs were on ed95201b5, and the later ones on 24f21211d unless another commit is named.

## What was read

- "Give a Kafka group an end only where it has fetched from one", and its follow-up "Keep a group's place beside a monitor, and after a native start at 0".
- "Ask every mirror before a gap, and blame none for what is true", and the change to the simulator's audit that followed it.
- "Keep running nodes running through a resize, and try a newcomer first", and its two follow-ups on names and on the simulator.
- Of the gateway's commits on late retries and on profiles, only the changes to existing tests were read. Their code was neither read nor tried.

## Finds

**GW-2501: a lag monitor made a running group skip a record (K48). It is fixed.** A kafka-python consumer with `latest` paused for three seconds after each assignment. Once a second, a monitor with the same default client ID asked for the group's offsets and for both ends. When a member was killed, its successor skipped a record. The same group without the monitor skipped nothing. The new guard in `Beginnings.begin` took the monitor's look-up of the start for that of a paused member, and so never stored a beginning. It showed in the one group that was tried so before the fix. After f818f5a52, three such groups of three were right.

**LIB-2501: a slow or broken line to the only copy makes a gap. It is fixed.** The members had dropped 240 messages of 12 MB in all, and one honest mirror held them. A subscriber on a line of 250 kB/s got 90 of them, and was told of a gap for the other 150. So was one whose connection broke twice. Subscribers on a direct line, at 1.5 MB/s or with one break got them all. Each trigger was run once. The guide says that the only source of a message may be slow, and is given up only if its answers stay short. But a request for 4 MiB had ten seconds, and `GapSearch.onMirrorFailed` dropped a source at its second failure within a minute, even if it had brought messages each time. After the fix ada8247b4 the case was run again, on 641b0f5c7. The subscriber with two breaks got everything. The slow one had 218 messages and no gap when the run's time limit stopped it, so its end was not seen. The mirror had hung up on it four times, and it had gone on each time.

Three more were reported from reading, and did not show on real clients.

- GW-2502 was a false lag of 0 for a group that has fetched nothing. It is withdrawn, because `tally lag` does not list such a group.
- GW-2503 was that kafkajs with an assigner of version 1 is never asked to name its group. It skipped nothing in the two groups that were tried before the gateway's follow-up, which changed that rule.
- GW-2504 was that three members lost at a refusal ended K48 for their group until the gateway restarted. Three tries with aiokafka did not bring it on. The follow-up limits that state to a minute.

## What held

- **K48** held for librdkafka 2.3, kafka-python 2.3, aiokafka 0.10 and kafkajs 2.2.4, behind two gateways, with no commits. Each group had a second member join, its first member killed and then the holder killed. Every group started, none with `latest` read old history, and each with `earliest` got its backlog. No Kafka broker ran beside them.
- Three kafkajs groups were not reading when the script ended. Two had been given only the address of the killed gateway, which was the script's fault. The third had got the record of the takeover, and was waiting out the library's own delay before a restart.
- **Mirrors.** No reader hung. One with a silent mirror beside a good one got everything, even with `--idle 3`. One with only a silent mirror was told of the gap and went on. A start at an offset inside the copy got exactly the rest.
- **Resizes.** With one founder down, a newcomer with a wrong address was refused. A corrected proposal counted without a restart, and the newcomer was seated after it had been killed and started again. The dead founder then left, another founder was killed, and a second newcomer was seated. Publishing went on after each step, and all 24 messages were read. That was one run, with one group of nodes and no load.

## The changed tests

These verdicts come from reading alone.

| Test | Verdict |
|---|---|
| `GroupStartsTest` | It is as strict for the promise. `kafkajsBeginsWithItsLookUp` was replaced by two tests. A member that has only looked up the end still ends at offset 2, but may now take one more rebalance, which the reference states. |
| `ScriptedMember` and `GatewayStory` | They are as strict. The defaults are the same, a member keeps its library when it reconnects, and it drops its ID when it leaves. |
| `TopicsAsToldTest` | It is as strict. A helper moved to the base class. |
| The gateway's six planted bugs, and `mirror-may-trickle` | Each plants the same kind of fault in the new code, and names the same test. They were not run. |
| `MirrorTest` | It is as strict. It still wants exactly one complaint, and the words no longer allow "outdated". |
| `MirrorReaderTest` | It is as strict. Two tests wanted a complaint about a genuine batch, which was the bug. They now want none. One counts the mirror's messages exactly, and the other checks that the mirror was asked. |
| `MirrorsAsSourcesTest` | Its one changed case is stricter. The connection now breaks twice, where it broke once. |
| The simulator's audit of gaps | It is new, so nothing was eased. Leaving out apps that use only their home is right, since `Routes` gives them no mirrors. It has two blind spots. Any complaint about a copy, such as a timeout, exempts that copy for the rest of the app's run, so it cannot see LIB-2501. Any lost batch exempts the whole partition. |
| The simulator's other mirrors | They gain a slow manner, and lose none. |
| The simulator's bare quorum | It is stricter. It now also applies during a resize, and candidates meet losses. |
| `DoctorTest` | It is as strict. Only a constructor's arguments changed. |
| `ResizeChecksTest` | It is stricter. Every earlier refusal stays, and a newcomer must also have been reached. |
| `HostedGroupsTest`, `RunningNodeInAResizeTest`, `UsersTest` and `GatewayRig` | They are stricter. |
| `ResumedOffsetsTest`, `ProducerStateTest`, `VeryLateRetryTest` and `HealthSamplerTest` | They are as strict. Their existing cases only have new helpers or arguments. |
| `EncryptionAfterALeaverTest` and the promise check's leaves | They are as strict. Both pass the new `--pause-topics`, and the test also wants the refusal without it. |
| `SleeperInATrimmedPartitionTest` | **It is narrower than before.** Two sleepers sent records with an old timestamp, and had to pass at once. They now send fresh ones. The old demand contradicts the fix of KN-20, whose page states the change and its cost. |

## Leads

All of these come from reading.

- Since the fix of GW-2501, a paused member with `earliest` that has looked up both ends is no longer guarded. A consumer that is no member, has its group ID and client ID, and reads at the end would be taken for it.
- A monitor that looks up only the start still keeps a member's beginning from being stored.
- A monitor's look-up of the start now marks a group with `latest` as one that starts at a record, which can overstate its lag.
- A group that is changed from `latest` to `earliest` without ever being empty is still given its old end, where Kafka would send it to the start.
- A mirror hangs up on a subscriber that does not take an answer in time. On a line much slower than 250 kB/s, that may still end in a gap.
- A mirror that had nothing for one gap is not asked about the next within a minute, unless a member has delivered in between. A growing copy may have those messages by then.
- Nothing was tried with recoveries, lying mirrors, several groups of nodes, mixed releases or a resize under load.

# Testing several groups in a node

A model that had not written the code read [several groups in a node](../several-groups-in-a-node.md) at bdbfdbb20, and then ran what its author had not.
It found no lost or wrong message. The runs used the release archive, four members with two groups each, and a machine whose load was 120 to 200.

## Finds

| Find | How it showed | Fix, and its test |
|---|---|---|
| **A stopped group stayed in the heap for half an hour** (P9). The scrub's timer lay in a queue that all groups share, and led to the store and the replica. A change of keys or addresses restarts a group in the same way, so a node with one group had it too. | See the next table. | `WorkerShare` keeps its tasks itself, and the shared queue holds only tickets. `WorkerShareTest` |
| **A closed share never cleaned up after its connections.** That clean-up was one of its tasks, and those are dropped. TLS engines leaked. An unfinished frame stayed charged to its member in every group, for good. Bytes that were held back stayed counted against the thread, which then reads in small pieces. | The engines are in the next table. The other two were seen only in tests. | `ChannelDriver` gives all that back, also where no handler may hear of the close. `TransportShareTest` |
| A failure while a group closed was taken for a refusal to start. The rest of the group stayed open, and the log said that its folder was free, or that the node had stopped cleanly. | Read, then tested by removing the count from the data folder. | It ends the process, as any failed write does. `GroupRunTest` |
| `recover report --groups 1` and then `--groups 2` into one folder replaced the first report without a word. | Read. The test of the refusal was not run without it. | It is refused before the second group is halted. `RecoveryOfSeveralGroupsTest` |
| After a rotation the guide said to point `keys` at the new folder, which lacks the groups that kept their keys. It also did not say how a node with one key file takes an added group. | Read | The guide |
| `doctor` blamed group 0 for the machine's clock. | Run | `HostedGroupsTest` |

One node's group 1, with 200 partitions, was stopped and started 20 times while an app published. Every message was read back, and group 0 started once. The heap is that after a full collection.

| | At the start | After 20 restarts | The same with the fixes |
|---|---|---|---|
| Heap | 28 MB | 102 MB | 29 MB |
| Stores | 2 | 22 | 2 |
| TLS engines | 68 | 750 | 70 |
| Open files | 232 | 240 | 240 |

## What held

| Trial | Result |
|---|---|
| Two of four members lose their whole `data`. Groups 0 and 1 are recovered with `--groups all`, with cold history in a folder and an encrypted topic. | Each step was one command, and `supply` wrote the copies of the governance log. All 6,200 messages from before and after were read back. |
| Group 0 moves to another node, with cold history, while an app publishes to an encrypted topic that only its member reads | None of 3,593 failed or was lost. The old node restarted with group 1 alone. |
| Nodes of 073fec630 are upgraded one at a time with their `node.json` unchanged. Each then changes to folders and takes an added group. | An app of the old release published 8,308 messages throughout, and all were read back. No node took its moved folder for a restored one. |
| Group 1's folder is restored, emptied, replaced by a file or by group 0's, or gets garbage at the start of each kind of file | Group 0 never restarted, and took no notice of the restore. Group 1 refused the file and the wrong folder, and started from all the others. |
| `LiarsInEveryGroupTest` without its change | Each of its two tests fails: one if `maxClients` is not divided, the other if each share has its own budget for frames. |

## Whether several groups can be the default

Not on this evidence, so the guide still founds with one. This is `tools/fault-run pause` at 10,000 messages a second, with 17,200 clients. Seven nodes and all clients shared 16 cores, and each column is one run.

| | One group | Two groups |
|---|---|---|
| Time until all clients were connected | 24 s | 58 s |
| Acknowledged after 28 s, just after the first fault began | 251,000 | 151,000 |
| Calm p99 | 62 ms | Unknown. A limit on the run's time ended it before its report. |

The same with 1,800 clients, which is `pause-few-clients`. Neither run had a violation, a failure or an undelivered message.

| | One group | Two groups |
|---|---|---|
| Calm p99 | 27 ms | 31 ms |
| p99 of the whole run | 103 ms | 142 ms |
| Slowest message | 240 ms | 283 ms |
| CPU of the nodes, and of the clients | 214 s and 66 s | 279 s and 84 s |

So a second group costs nodes and clients about 30% more CPU at this rate, and it is with a crowd of clients that it falls behind. That fits the calm p99 of 897 ms that was seen before. The likely cause is that a client of both groups
holds twice the connections, on cores that were already full. No profile was taken. A group is meant for four cores, and these nodes had about one and a half, so the question stays open for nodes of eight.

## Two changed tests

`DeployGuideTest` used to assert that `doctor` checks the peer port of group 1 on a running node, which depended on a race for port 7300. Its replacement shows only that group 1's key file is looked for, so it was **not as strict**.
`HostedGroupsTest` has a port of its own, and now asserts the old fact for each of three groups.

`HttpPortTest` failed if another test of its JVM had made one of the JDK's HTTP servers first, since the first fixes the bounds of all. Every server in that module now comes from `HttpPort`, and a test holds the sources to that.
The product makes no other server. A Java agent that serves HTTP from inside the node would still come first, and the port would then have no bounds. That was not tried.

## Not reached

- A really full disk. The reserve is multiplied, but each store counts only its own pass beyond it.
- A failure while a group runs still halts all groups of the process, as documented.
- The copy of the governance log from an emptied folder counts among those that `sign` asks for. That is not new, but one lost disk now empties the folders of all groups together. `sign` shows the heights, which were 0 for those two members.
- `sign --earlier` with several groups, a folder that mixes both layouts, and a bucket in place of a cold folder.
- A typed passphrase, the service file, the console in a browser, `NEARLY FULL` on a running node, and more than six groups.

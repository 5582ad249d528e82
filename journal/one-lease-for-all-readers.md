# A lease for every kind of reader

**The problem.** Only one kind of reader may read a topic under a name. Native readers had leases, but found Kafka's consumers by a roll call, which took six seconds of silence for their absence. The gateway held members back at their question for offsets, and knew them again by host and client ID.
So both kinds read if they began together, if a member set its own offsets, or if a lone reader could not renew its lease ([KC-3](bugs/bug-kc-3.md)). A new gateway did not know its groups' topics, and kept readers out of all ([LIB-1701](bugs/bug-lib-1701.md)).

## The choice

- The gateway lists each group and topic in one register of the app (`KafkaLease`), and renews all of that by an empty brief write every 5 s. If those writes fail, it writes the list again instead. The next gateway goes on from that list.
- The lease lasts longer than the members' sessions. At first it lasted 20 s, but librdkafka reads on for its whole session of 45 s without a coordinator.
- It writes the list, then reads the native readers' lease, and only then answers `SyncGroup`. A native reader writes its lease, and then reads the list. So at least one sees the other.
- The gateway reads that lease only for a name under which a native reader has saved, and a native reader looks at the list again after its first save. Kafka's groups thus do not depend on the nodes of the brief registers.
- A lone reader hands nothing over while its lease has lapsed. Whoever renews a lapsed lease looks for the other kind first.
- A member that must wait is dropped from its group after two seconds, and joins again. Only that makes a cooperative member give up what it has kept through a takeover.

## Options that were weighed and not built

| Option | Why not |
|---|---|
| The gateway enters each group's and topic's own register by compare-and-set, as planned. | Each such register takes a publisher ID, and an app's gateways promise a fixed number however many names there are. A pattern over 1,000 topics would take 1,000 writes for each renewal. Every group would stop with the brief registers' nodes. |
| One register for the list and its renewals | In the lasting registers, an idle app would keep 17,000 writes a day for 30 days. In the brief ones, every assignment would need those nodes. |
| A list without renewals | A gateway that died would keep native readers out for good. |
| List the topics in the claim | The library would have to read the gateway's format, and a claim that is not questioned is never written. |

## Numbers

`OneKindOfReaderTest` starts a member and a name's first lone reader 0 to 380 ms apart, 40 times, and just one reads each time. On real processes, members of five Kafka clients waited for a minute beside lone readers and shared groups, and got nothing. All had followed 20 s after those were killed, and then had the next native readers refused within 4 s.

## Costs and limits

- A group's first assignment of a topic takes one write and one question more. A gateway with consumers writes a brief register every 5 s, and no longer asks a question every 2 s.
- A named lone reader needs a quorum of the brief registers' nodes, so [HIST-204](bugs/bug-hist-204.md) now stops it too. A native reader follows the consumers of a dead gateway after 57 s by default, where it took 6.
- A member that waits makes its whole group rebalance every few seconds.
- A lone reader that has replaced another within the last 20 s does not give the name back as it closes.
- No fetch names a group. A Java member whose gateway has lost its quorum, but still reaches a current node, reads on when its session has run out, and so beside a native reader that begins then. Its generation ends once the gateway is back.
  Kafka 4.4 does the same. With a relay that dropped a Java member's heartbeats and joins, it and its successor each got all of 10 later records. In a first try the relay also dropped its questions for the coordinator, which share a connection with its fetches, and it got none.

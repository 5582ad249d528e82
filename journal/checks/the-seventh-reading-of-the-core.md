# The seventh reading of the safety core

A reader who had written none of it attacked what had changed since [the sixth reading](the-sixth-reading-of-the-core.md), as two members with their apps, leaked retired keys and the network. It was a short reading.

## What was found

No fork, and no message doubled or reordered. Both bugs lose messages, and take no liar. Each has a test that failed before its fix. The reader made the fixes, and nobody else has attacked them.

| Bug | What went wrong | It takes | State |
|---|---|---|---|
| [NEW-CORE-51](../bugs/bug-new-core-51.md) | A following group trimmed under a retention that had been lengthened. | An outage of its network, or suspended machines | fixed |
| [NEW-CORE-50](../bugs/bug-new-core-50.md) | Group 0 did the same. | A power cut within one sync of the decision | fixed |

The simulator's exception for a replaced commit, from [NEW-SIM-14](../bugs/bug-new-sim-14.md), is right, but was wider than the protocol. It took the empty log for any certified head, and did not ask that the node had entered the recovery's views.
It now asks both (`SyncedStateTest`).

Two things about [NEW-CORE-37](../bugs/bug-new-core-37.md) were left as they are:

- With group 0 down and three of seven following nodes restarted, the other four propose trims that those three hold back. In memory that cost 16 changes of leader in 150 s, and messages waited up to 1.6 s. Nobody was accused.
- By reading, a parent's answer also counts as "nothing new" if it was cut at 1 MiB, or was overtaken by another's. That matters only if the rest takes over 3 s to fetch.

## What was read, with nothing found

| Part | The attack |
|---|---|
| A slice's previous session, `Requests.isInLine` | Rival slices, in any order, to have a leader accused or keep a publisher out; a lost slice with a high number; jumps |
| `Checkpoints.isValid`, `SummaryFetcher` | A lost range or trim point that strands the replay, or gives a false summary |
| `EndedRows`, `EndedIds` | Replicas with different governance heights, or another order of rows. A voter has every height that an ending names |
| `GovernanceOffers` | One member counted twice, stale offers, rivals |
| `OwedHeights` | A wait that is lost, or an answer below what is owed |
| The negative `heard` | Taking it for a confirmation; starving a peer of surveys |

## What was not reached

The changes to `Anchors`, `KeptHead` and `Requests.isAheadOfItsLeader` were only skimmed, and so was the client's choice of a previous session. View changes, amnesia and the recovery planner were not read. Nothing ran on real processes.

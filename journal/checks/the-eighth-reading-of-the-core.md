# The eighth reading of the safety core

A reader who had written none of it read the core at ab5d054f, as two members with their apps, leaked retired keys and the network. It then tried the likeliest breaks on real processes, with four members and no liars.

## What was found

No fork, and no message doubled or reordered.

| Bug | What went wrong | It takes | State |
|---|---|---|---|
| [NEW-OPERATOR-24](../bugs/bug-new-operator-24.md) | A recovery lost a topic and its messages, and reported no loss. | Three groups, and copies of the governance log from one that lags | fixed |
| [NEW-CORE-63](../bugs/bug-new-core-63.md) | Group 0 trimmed under a retention that had been lengthened. | Two liars, a lost disk and the network. It was shown only in memory | fixed |
| [NEW-CORE-62](../bugs/bug-new-core-62.md) | Group 0 logged the messages of a revoked app. | A power cut within one sync of the decision | fixed |

Another tester then attacked the fixes. That brought the second form of NEW-CORE-62, and [NEW-CORE-64](../bugs/bug-new-core-64.md).

## What was read, with nothing found

Ordering, view changes, amnesia, checkpoints, changes of keys, catch-up, the timers, the recovery planner, the store with its archive and repair, and the verifier.

On real processes, groups three levels deep trimmed nothing early through three outages. An exchange of 24 nodes kept all 1,007 messages through three rotations of keys, two replaced machines, six wiped disks and two recoveries.

## Leads that nobody has run

- A following group that is cut off might take stamps from leaked retired keys of its parents.
- A sound group below one that is on a lost branch hears of no further revocation, as in [NEW-CORE-40](../bugs/bug-new-core-40.md).
- Liars might withhold attestations to use the 10 s that NEW-CORE-62 leaves.
- If the index is damaged, `tally recover` advises moving the data folder aside, where another try might do.

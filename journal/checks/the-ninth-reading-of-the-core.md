# The ninth reading of the safety core

A reader who had written none of it read the core at 54de1298, as two members with their apps, leaked retired keys and the network. It then tried the likeliest breaks on real processes, with four members.

## What was found

No fork, and no message doubled or reordered.

| Bug | What went wrong | It takes | State |
|---|---|---|---|
| [NEW-OPERATOR-40](../bugs/bug-new-operator-40.md) | A recovery lost intact messages, and reported no loss. | A damaged block on the only disk that holds them | fixed |
| [NEW-CORE-70](../bugs/bug-new-core-70.md) | Group 0 logged the messages of a revoked app. | A recovery whose base of the governance log a quorum lacks | fixed |
| [NEW-CORE-71](../bugs/bug-new-core-71.md) | The same. | Two liars, a lost disk and the network. It was shown only in memory | fixed |
| [NEW-CORE-73](../bugs/bug-new-core-73.md) | A node served a reader whose right had ended. | A node that lags in the governance log | open |

A seed of the simulator then found [NEW-CLIENT-80](../bugs/bug-new-client-80.md) in the recovery planner, which this reading had missed.

## What was run, with nothing found

Two runs of 20 minutes, with one group and with two, had 15 changes of keys, 4 recoveries, kills, freezes and cuts, and full, wiped, old and damaged disks. The 89,000 messages that were followed were each delivered once and in order.
Nothing was run with seven members, or with leaked keys on real processes.

## Leads that nobody has run

- `tally roster status` calls a change of group 0's keys complete without asking whether following groups know of it.
- A quorum of clocks that are far behind might date new records as old, so that they are trimmed early once the clocks are right.
- A copy of the governance log for another group's recovery still ends at its first damaged block.
- Without a quorum, `tally topic create` of a deleted topic once said that it exists, with a warning that this might be stale. A tester of the commands saw that.

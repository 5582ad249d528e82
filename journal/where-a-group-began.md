# Where a Kafka group without a commit began

[A later page](naming-the-reading-connection.md) overturns this one.

[GW-805](bugs/bug-gw-805.md), [CONN-1111](bugs/bug-conn-1111.md) and [CONN-1116](bugs/bug-conn-1116.md) are what is left of one problem. After a rebalance, a group with `latest` must be given the end at which it began, and one with `earliest` must not.
The gateway tells them apart by host, client ID and time, and each such guess has bred a bug. A model that had written none of it looked for one rule that rests on a stored fact. There is none.

## Why

No request states `auto.offset.reset`. The requests that name a group go on one connection, and look-ups and fetches on another, which names none. So the gateway gets the same requests in both runs of each pair, and the right answers differ.

| Bug | The group needs its old end | The group needs the start |
|---|---|---|
| GW-805, before a fetch | A member with `latest` has looked up the end. | One with `earliest` has measured its lag, and has yet to look up the start. |
| GW-805, with two groups | Its own member has fetched from the end, and the other group's is paused. | The other's has fetched, and its own has `earliest` and is paused. |
| CONN-1116 | A member with `latest` fetches from the end, and then a stranger of its name from the start. | The stranger fetches from the end, and then a slow member with `earliest` from the start. |
| CONN-1111 | librdkafka with `latest` has dropped its member ID in an outage, and joins again. | A new process with `earliest` joins. |
| CONN-1111, with another client ID | A successor with `latest` was started before its predecessor stopped, while the gateway was down. | A new process with `earliest` joins. |

A stored fact can only follow from those requests. So every rule is wrong in one run of each pair. In CONN-1116 the present rule reads again and does not skip. In the others it favours the run that is more common, or does what Kafka does.

## Ways to get more facts

Only the first of these [was built](bugs/bug-conn-1111.md).

| Option | Outcome |
|---|---|
| End a run unless a consumer returns under a client ID that the claim has stored. | A group whose consumer was replaced skipped 11 records. |
| End a run unless a consumer returns under a member ID that the claim has stored. That would replace the guesses about lapses. | librdkafka drops its member ID in a long outage, so its groups would skip records again. |
| Give each member an offset that is out of range and its own, so that its fetch names it. | Apps would get that offset from `committed()` and `position()`, and store it. |
| Always say that there is no offset, and answer the next look-up of the end with the old end. | That is right for both settings, but a client that reads up to the end to build its state would stop short. |
| Tell a doubtful newcomer of no offset, and dismiss it if it begins at the end. | That would end CONN-1111 where no stranger has its name. But every long outage would then rest on the guess that fails in GW-805. Done only for new client IDs, it would cost each replaced consumer with `latest` a dismissal, and its fetches would have to be withheld until it has joined again. |
| Let a second group of one name wait until the first has fetched. | Groups that seek by themselves never look anything up, so each would hold up the next for 30 s at every rebalance. |
| Take a connection that has asked for a group's coordinator for that group's. | Clients ask on whichever connection is free, which need not be one that fetches. |

So the code stays as it is. A commit is the only fact that settles where a group stands, and the known issues say how to make one before the first start.

# Every veto lets go

A replica withholds its vote under a dozen rules, most of them defences against liars. Two of them could halt the whole exchange, and a third could be turned
against honest leaders. The figures here are from `ProgressTest` and `RateQuotasTest`, on simulated time.

## A bad message changed an honest node's standing

A node that received a message which failed inspection told the sender so, and a node that three peers had told counted itself cut off. That was meant to move
clients away from a broken node. One liar proposed a batch of height 0, the honest nodes asked each other about height −1, each refused the other's question, and all six
cut themselves off.

We removed the mechanism and did not just mend the question. A bad message is now dropped and counted. The flag in the heartbeat, the ten seconds in which the sender's asks
were ignored, and the accusation are gone. They never stopped a liar, which can simply send no garbage. The cost is that clients leave a broken node by their own timers.
Every peer message now also refuses in its constructor what its decoder refuses (`MessageRangesTest`).

## Uncertified batches were held for ever

A replica holds at most 64 MiB of uncertified batches on one leader's word, and only a certificate gave that back. While proposals were being lost, each view left its batches behind,
until no leader had room at enough followers for any certificate. A leader's own batches had no bound at all.

| Option | Why not |
|---|---|
| Certify an empty batch in each such partition, exempt from the limit | It is the only option with a fixed bound in every case, since a certificate ends all older locks. But it needs votes, a new kind of batch, and a new request that everybody must time, which a liar could use to grow the governance log for ever. |
| Drop the limit, and hold an unlocked batch only while its round is open | We tried the second half. Rounds are evicted at 48 MiB, so a liar could make a follower write and release batches as fast as it sent them, and `AttackTest` failed. Locks would also have had no bound. |
| Charge a partition's present leader | A liar hands its debts to an honest member along with the partition. |
| **Let go of whatever is not locked or committed**, at the start of a view or after 30 s | Chosen. Whoever has a lock holds its batches, so no view needs any other copy. |

That left two siblings, which we found by reasoning and then showed with tests.

- **A lock that only one replica has** cannot be dropped, and that replica cannot change the view alone. After 30 s it now sends the lock to all.
- **Saved-up locks.** Once followers let go, a lying leader can collect any number of quorums in private, and later present them all. Locks are therefore charged to their sender.
  A hard limit would let replicas that are full of different locks wait for each other for ever, so a full account slows to 250 KB a second.

Letting go has a trap. The chain that a replica backs is what keeps it from preparing two rivals in one view. So it keeps its last vote, takes no second base
for a view that it has voted in, and treats a view as not started if it drops the base.

| In the test | Before | After |
|---|---|---|
| Held by a follower 40 s after a leader showed it 70 MiB that nobody else saw | 64 MiB, for ever | 0 |
| 60 locks at one replica, 79 s later | none certified | all |
| 84 MiB waiting through 100 s of lost proposals | over the test's bound of 170 MiB | under it, and all is logged afterwards |

## Hidden debts deposed honest leaders

Replicas charged a member for what they saw certified live, and vetoed batches that were deep in debt. A lying leader could run up a debt that an honest leader never saw. The followers
then refused that leader's batches, with other members' slices in them. The reverse worked too: a follower that had to fetch a certificate blamed a leader for rightly dropping slices.

Our first plan was to remove the veto. That would have let a lying leader ignore its rate altogether. Instead leaders and voters now count only what the partition's leader has itself proposed, which an honest
leader shows to all, and a batch that a replica prepared counts even if it fetched the certificate. A lying home now gets its rate once from each leader.

A change in the size of slices then tipped an old test over its limit, and showed that a throttled publisher backed off for up to 4 s, while a home saves up only 1 s of its rate.
It now waits half a second at most.

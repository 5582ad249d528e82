# Shares that come back

## The problem

A member's apps had 20,000 governance records for ever, and its authority 2,800. One stolen app used the first up in five slices, and one slice
used up the second. A revoked app kept its connections, and they kept counting against its member. Full disks refused the very proposal that
would have emptied them, and the founding limits let any app fill them.

## The governance log

The log is never trimmed and everyone replays it, so whatever time gives back is also growth that a liar can cause. We chose a slow leak: one
share a year, a quarter of it for one credential, and the rest left to a revocation or a quorum. A revocation's refund is itself limited to one
share a year, or a liar would issue, pad and revoke without end.

The account lives in the `Catalog`, so it is a function of the log, and a client can say when there will be room. For voters to agree on it they must
judge a batch against the catalog at its parent. We could have replayed uncertified batches on a copy. Instead the governance log is no longer
pipelined, which was already the rule after an enactment.

We guessed that counting bytes would bound memory well enough, and were wrong. The costliest proposals that we found hold 32 revocations of short names:

| What a proposal counts for | Proposals that one member logs | Heap of one catalog |
|---|---|---|
| Its bytes | 9,492 | 143 MB |
| Eight times its bytes | 1,176 | 17 MB |

A limit on open proposals would not have helped, as these are enacted at once. So there is none.

A share that comes back also showed a bug in the client, which did not take back the sequence number of a refused command. Every later command
then skipped a number. That had never mattered, as none could have been logged anyway.

## The disks

| Option | Why not |
|---|---|
| Rate times longest retention | With 30 days and 100 GiB a member, the rate is 40 KB a second. |
| A limit by size on every topic, from its owner's share | Any publisher could then push others' messages out before their time. |
| A fixed part of the share for each partition | A busy partition would be full while the share is almost empty. |
| An equal part that shrinks as partitions are added | Filling each before adding the next takes about ten shares. |
| Charging the topic's owner | A flood into one open topic would stop all of an honest member's topics. |

None of these was built. The publisher's member pays, for what is not yet trimmed, over the whole group. Each partition's summary keeps one sum for each member
between two marks, so the figure is exact, and survives restarts and jumps to a trim point. It is not a function of one chain, so homes, leaders and voters stop at
rising levels, and only a lying leader meets the veto. At first governance records counted too, which a test of the metrics showed: that was a share used up for good.

## Full disks

A node that was short of room still prepared a leader's records, so a liar could take all seven from short to exhausted, where nothing was stored.
Now a short disk prepares no records, and even an exhausted one stores governance and checkpoints. We first meant to add a third level, below which
nothing is stored. It is not needed: governance is bounded by its shares, and a checkpoint is due only after records.

The price is that three nodes which are short of room now stop publishing, where before they went on until they were exhausted.

## Connections

A client believes no node that calls it revoked, so closing its connection at once would leave it with a timeout in place of the proof. Revoked apps
therefore move to a small pool of their own for ten seconds.

Silent sockets from one address already pushed out only each other. From more addresses than the port has places they pushed out everybody, so the
addresses of other nodes now go last. A flood that fills the kernel's queue still takes a firewall.

# Simulating halts

A review found two ways to halt the exchange that 10,000 seeds had not. [every-veto-lets-go.md](every-veto-lets-go.md) has the fixes.

- **The frame.** One liar proposes height 0 beside a true lock chain. Honest nodes then send height -1, and refuse each other.
- **The wedge.** During a long loss of messages, the batches of abandoned views fill each leader's account of uncertified bytes.
  Only a certificate emptied it, and a full account prevented certificates.

## Why the calm missed them

The checks were there: a seed failed if an honest message did not decode, or if the calm made no progress. The liars already went on
lying in the calm, unless a rejoin needed their vote. What was missing were the inputs.

| Missing | Why it mattered |
|---|---|
| Extreme fields | Every lie was written by hand, and none changed a batch's height. |
| A liar who is still heard | `GARBLED_BYTES` could flip that field, but nearly all its other tries failed inspection, and the liar's lock chains were then ignored for 10 s. |
| Messages that arrive together | The false proposal is forgotten at the end of the receiver's turn, about 0.1 ms later, and each lane drew its own latency. |
| Time | A loss lasted 8 s at most, which is a few views. The wedge needs every leader to fail in turn. |
| Bytes | Most runs publish under a megabyte, and the limit is 64 MiB for each leader. |

## What was tried

| Step | Result on the old protocol |
|---|---|
| A mutator whose liar sends only what passes inspection; storms of 1 to 4 minutes; large messages against the real limit | Neither halt in 1,800 seeds. |
| The real limit, with every PREPARE lost and large messages waiting, forced in four seeds | No wedge was seen. In one, a node held 434 MiB after 172 s, and the run did not finish. The three seeds that piled anything up took 41 to 407 CPU-seconds and 9 to 17 GB each. |
| Volleys that arrive in one turn, also sent when a peer reports for a new view; fields drawn by name over all of a volley's messages | The frame in 2 of 800 seeds. |
| The limit lowered to 16 to 256 KiB | No wedge in those 800. Forcing a long loss of PREPAREs gave 3 in 60. |
| The limit lowered to 4 to 64 KiB, in four long storms of five | The table below. |

My wrong guess was that large messages and the real limit would do, in a small share of the seeds. Every view copies all that waits to
every disk, so the limit became a field of `Tuning`, which no configuration file sets. The other limits stay real, and floods reach those.

## What it finds unaided

Commit 2dc41aa has this simulator on the old protocol. There, `./tally simulate 1..3000 --keep-going` fails 25 seeds:

| Halt | Seeds | Which | Invariant |
|---|---|---|---|
| The frame | 23, or 1 in 130 | 281, 284, 477, 586, 689, 777, 1264, … | `HONEST_MEMBERS_ARE_BELIEVED` |
| The wedge | 2, or 1 in 1,500 | 276, 2227 | `PROGRESS` |

To be sure of the causes, I changed a copy so that it makes no inquiry at height 0, and lifts the limit at the moment that the storm
ends. The first six seeds of the frame and both of the wedge then pass. Both halts are now planted bugs, with one for each new invariant. The seeds are those of the commit that added the last two:

| Bug | First seed | Invariant |
|---|---|---|
| `inquiry-below-height-zero` | 85 | `NO_CRASH`, since a `Height` of -1 can no longer be made |
| `abandoned-batches-kept` | 276 | `PROGRESS` |
| `rounds-unbounded` | 157 | `P9_MEMORY_IS_BOUNDED` |
| `accusation-taken-on-trust` | 16 | `LIARS_CANNOT_HARM_A_STANDING` |

At 1 in 1,500 the wedge was too easily missed, so the small limit is now 1 to 32 KiB. Its planted bug then failed 3 of the first 960 seeds.

## Decisions

**Memory is counted by walking the heap.** The product's own accounts cannot show what they leave out. The walk starts at the replica and
the serving code. It leaves out the store, and the node's queues are not simulated.

**A share is tied to what its owner has sent.** Seven shares of 200 MiB are more than any seed sends, so their sum could never fail.

**The liars pause less.** They used to pause for any honest member with a damaged disk, if the others were no quorum. Now the member must
really have lost a vote. The storm's leftovers have one deadline instead of three in a row, and the liars go on changing victims in the calm.

## What else it found

A leader proposed in a new partition before it had signed any envelope, and its disk was then wiped. No peer had a counter to show it, so it
proposed a rival for the same height, as a liar does. The simulator could have ruled that wipe out, as a rollback that nobody can see. Instead
the first proposal in a view now waits for an envelope, and not only for a sync. A node that has voted since the partition was created
has sent one already. The story is `NewExchangeTest`.

The mutator missed something that a review found: a proposed slice of a member that does not exist stopped every replica. It did not
reach into a publisher's app, and always sent admissions, whose inspection refused such a slice. With only the first mended, 700 seeds found
nothing. With both, and with three times as many proposals changed, 3 of 630 did. So a field needs trying in each form in which it travels.

## Where the checks were wrong

- The check on expiry waited until a topic had no records at all. The liar's app now publishes valid ones for ever, so the check is
  about the records that exist when it begins.
- The check on accusations failed where latencies of up to 150 ms jitter by more than a heartbeat, which is an accident and no lie. It now
  applies up to 20 ms. It also failed just after a change of keys, before the retired node had stopped. That now counts as a stop.
- It failed once more in 20,000 seeds (13714). An honest leader proposed 3 ms before the storm ended, found no quorum among wrong clocks, lost messages and a restart, and was timed out 9 s later, since timeouts may now outlast the 6 s that the check allowed.
  That too is an accident and no lie. The check now excuses a leader while a proposal of its own from that time is uncertified, and it is still in that view. Our first version waited for any old slice, which a lying leader could have kept waiting as cover.
- The imitated scrub read 64 KiB a second, and could not finish a history of large messages. Its step now grows with the history.
- The check on memory failed for three seeds of a long sweep (8469, 8475 and 8479). Alone they pass, and their nodes hold about 2 MiB. We suspected
  the new shared assembly, but the path led through a key. The native Ed25519 provider keeps an entry for every key in the process on shared lists, and
  the walk followed them, so a node was charged for the keys of all other seeds. With 130,000 unrelated keys on one list, 11 of 11 seeds failed.
  The walk now counts a key's own entry and not its neighbours, and those seeds pass under the same limit. `HeapWalkTest` checks both halves of that rule.
  The lists do not leak in a node: 400,000 keys, used and dropped, pass through a heap of 24 MiB.

A later run of 20,000 seeds found a fault in the system (14172). A node that had lost all its peers said that it was cut off, and 60 ms later that it was current, because the silence that it allows had grown with its patience.
What it served then was not marked as possibly stale. Now only hearing its peers again ends a cut-off, and that seed passes. Our first story for it also passed without the change, so `PeersTest` checks the rule itself, and fails without it.

## Seeds after the restructuring

All 20,000 seeds passed at `4a455cb5`. The simulator then came to run the node's real upkeep and eleven more lies, so every seed changed. At `031090cf` 19,997 passed, and no failure was one of safety.
Seeds 7222 and 11945 were faults in the scrub, which are [mended](one-assembly-and-one-set-of-lies.md).

Seed 17282 at that commit lowered a follower's allowance for uncertified batches to 5,449 bytes, which holds four, but the leader's own window stayed at 16 MiB. With exactly a quorum up, one
follower filled its allowance with other batches than the rest did. None reached a quorum until the views timed out 1.6 s later, and an honest leader was accused for it. With the real 64 MiB from that moment on,
the same history passes. We have not shown that an allowance that is nearly full of abandoned batches cannot jam in the same way.

Of the 41 planted bugs, 36 were run at that commit with up to 3,000 seeds each, and 35 were caught. `inquiry-below-height-zero` was not, although it had been before the last changes to the lies and the timers.

## One number for the allowance and the window

A leader's window is now a quarter of a follower's allowance, and a bundle is an eighth of the window. The real sizes are as before, 16 MiB and 2 MiB. Seed 17282 passes on `031090cf` with this change.
That alone shows little, since the change alters the run from its start. So we also let the same history run unchanged until just before the jam, and switched to the derived window only then. It passes too.
`LeaderWindowTest` has the jam as a story: exactly a quorum is up, and one follower takes forty batches in the opposite order. It fails without the window, and its second test fails without the smaller bundle.
Our first version made the window 0 for an allowance of 1 byte, and nothing was ever proposed. And a leader that keeps to its window no longer fills a follower that keeps up,
so `ProgressTest` stopped noticing if a refused batch was never looked at again. The third test fills a follower by delaying a certificate, and does notice.

## Extreme fields must be news

`inquiry-below-height-zero` needs a proposal for height 0 and a true proof of height 1 in one turn. The volleys were made from certified ranges, which nearly every peer already had. A replica drops
a lock that does not outrank its own and a range that it holds, before the code behind those checks sees either. So the volleys mostly tested the first check, and the bug needed a peer that happened to be behind.

A lying leader now keeps some proposals from one peer, with a chance of one in the height. When the rest have certified the batch, that peer gets the volley about it. Nothing in this names a field or a value.

| Step, each on top of the last | Seeds that catch the bug |
|---|---|
| Before | 0 of 3,000 |
| A peer is kept behind, and gets 192 random mutants | 0 of 300 |
| Each field of each message is tried three times, and the messages that carry the certificate come last | 5 of 600 |
| A volley arrives at one moment, whatever holds up its lanes | 5 of 600 |
| The true proposal comes after even those | 32 of 600, the first being seed 4 |

The fourth row was a wrong guess, which we kept because it makes `sendTogether` do what its name says. A trace showed the real cause. The peer had all the votes already, so any mutant that left
the batch unchanged certified it at once, and the rest of the volley was stale again.

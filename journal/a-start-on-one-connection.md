# A start on one connection

## The problem

When 17,200 clients started at once, the last was served after 52 s. Each replayed the governance log, which was 5.3 of its 13.4 ms of CPU. A subscriber also connected to all seven members,
to rule out a recovery. A publisher needed three for its clock, unless it could read a partition that had a recent message. Each resend by number pinged all seven again.

## Options

| Option | Result |
|---|---|
| The proof of one placement, which receipts already carry | Chosen. The leaf had to say whether the topic is encrypted, or a lying home could have had plain text sent. |
| f + 1 members sign the whole topic | Not built. It would also prove the terms, but costs each member a signature for each topic, and reading would need more than one member (P5). |
| Members sign their state now and then, and homes keep the latest | Not built. The client cannot date that without a clock, which is one of the things that it asks about. |
| Members sign their state over a tree of clients' nonces | Chosen. A round costs each member one signature, however many clients wait. |
| The end of any log in the same answer | Not built. One answer serves all clients of a round, and heights are only for a topic's readers. |
| Resumed TLS sessions | See below. |

The nonce is the hash of a signature by the app. The engine's generator would not do, because members see its other numbers and could work out the next.
The home leaves out answers that name a later recovery or roster than its own. Otherwise two liars could send every client to all members.

## What it gains

`tally bench crowd` on an idle machine of 32 cores, in three alternating pairs. The host was busy during the first.

| | Before | After |
|---|---|---|
| All publishers served, s | 55.6, 40.6, 40.4 | 21.0, 14.7, 14.0 |
| All subscribers served, s | 68.7, 52.2, 53.7 | 21.0, 14.7, 13.6 |
| CPU of the nodes, s | 576, 401, 401 | 234, 167, 162 |
| CPU of the clients, s | 618, 460, 457 | 211, 153, 147 |
| A running client's p99 before the crowd, ms | 66, 22, 19 | 24, 22, 19 |
| The same meanwhile, ms | 586, 71, 75 | 391, 261, 194 |

The proof and the relay were measured only together. So was a third change, a certificate without a self-signature, for which profiles of cold clients show 0.6 ms before and 0.4 after.

**The running client does worse, and misses its target of twice the calm p99.** The same first messages now come in a third of the time. Every node checks each new app's credential and agrees on a key with it,
and the lane that brought the slice waits meanwhile. That is the likely cause, along with the compilers, which took a third of the nodes' CPU in a smaller run. It was not traced.
Homes could announce new apps ahead of their slices, or admit only so many a second.

## Resumed sessions

**They are not in the product, and the [prototype](resumed-sessions.patch) does not work yet.** It derives the ticket key from the node's own, so that tickets outlive a restart, and keeps sessions apart by identity.
A resumed session would pass the same check of claim, roster and revocations as a new one. Clients stored the tickets and showed them, and the restarted listener found their key. Yet BoringSSL made a full handshake
each time, and the reason was not found.

It was left there because little is to be had. A warm handshake costs the listener 550 µs. Resuming would spare it one P-256 signature and one check, which `openssl speed` puts at 85 µs together, and would add the tickets.
It does nothing for a first start, and held standbys have made other handshakes rare.

## What went wrong on the way

One more round trip at the start changed the timing of a test, and showed that `ProofScreen` let a quorum that had been asked before a resend vouch for it. A recovery between the two would have brought a false acknowledgement.
A resend now has the question put again.

Relayed answers prove no height, as heads do. They only confirm the log as far as it has been read. So when an export emptied that log under a waiting reader, a lying home could pass an empty catalog off as confirmed.
Whatever starts the reading again now has the quorum asked again.

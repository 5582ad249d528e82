# Held standbys

## The problem

When a member froze, half of its publishers had moved after 540 ms, and the last after 4 s. Each began a handshake at the moment at
which the other nodes were changing leaders. Without spare CPU a handshake grew from 0.1 s to 3 s, 68 displaced publishers opened 170
to 380 connections, and the slowest message took 5.6 to 6.9 s. An idle publisher paid the same at its next message.

## Options

| Option | Result |
|---|---|
| No cap on thin slices, and a fixed wait for a pong | No help: 6.0 and 6.2 s. |
| One held standby | Not built. It may freeze together with the home. |
| f held standbys, a notice to every connection, and 25 ms for the pong | A prototype, measured only together with a faster detector and a joint view change, on four members. Publishers had moved after 91 ms instead of 411. |
| f held standbys, a notice only to those that name the missed member, and the usual wait for a pong | Chosen. |

A notice to every connection is about 7,400 writes at each node at full size, of which a tenth concern the missed member. So a client
names its member in `StandBy`. The wait stayed at 100 ms and two round trips, because a node that holds a publisher back sends a pong
only every 100 ms. With 25 ms, a lying standby could have taken such a publisher away.

## What it gains

These are single runs on pinned processes, at 25,000 messages a second with data in memory. They had the held standbys and the notices,
and none of the later changes to redialling or to the start of a client.

| | One frozen, before | After | Two frozen, before | After |
|---|---|---|---|---|
| The first, half and all of the publishers have moved, ms | 156, 561, 4,402 | 202, 249, 327 | 38, 521, 3,862 | 186, 243, 461 |
| Slowest message, ms | 782 | 799 | 672 | 569 |
| Rise of the others' p99 | 5.7 times | 2.8 | 3.8 | 1.7 |
| Slowest message after the return, ms | | | 324 | 145 |

The calm median went from 24.8 to 23.9 ms. The slowest message hardly gained, so the goal of 300 ms is still missed.

## What went wrong on the way

- A node acknowledges every slice of a publisher that has once used a connection. One hedge on a held standby would have doubled that
  publisher's acknowledgements for good. So `StandBy` also ends them, and is sent again 10 s after the last hedge.
- A frozen member that stays as a standby still has the standing "current". It cannot take over while it owes a pong.
- At the start of a split the home said "cut off" just before the standbys did, and the client moved twice. The handshake had hidden
  that. A first wait of 0.2 s was too long for a home that is cut off alone: the slowest message of the story `spam` took 1,703, 2,019 and
  2,183 ms with seeds 1 to 3. With 10 ms, which is about what the handshake took, it takes 1,442, 1,322 and 1,450 ms.
- A client that was short of CPU, or whose members all refused it, opened standbys in the middle of its trouble. It now waits for calm.

## The start of a client

Apps were advised to call `topic` early, which connects to all seven members. It must, since it rules out a topic that a recovery has lost.
A publisher needs no such assurance, so `prepareToPublish` leaves it out. The check of the app's clock took three connections, and a recent
certified batch now stands in for it until the standbys are open. Signed answers that the home relays for a quorum, and a proof of one
topic in place of a replay of the governance log, were not built.

## What was kept

The cases for a silent member in `PublishHedge` and `Witness` stay. No node sends a notice when only the path between a client and its
member has failed.

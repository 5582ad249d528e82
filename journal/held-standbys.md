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

## What went wrong on the way

- A node acknowledges every slice of a publisher that has once used a connection. One hedge on a held standby would have doubled that
  publisher's acknowledgements for good. So `StandBy` also ends them, and is sent again 10 s after the last hedge.
- A frozen member that stays as a standby still has the standing "current". It cannot take over while it owes a pong.
- At the start of a split the home said "cut off" just before the standbys did, and the client moved twice. The handshake had hidden
  that. It now waits 0.2 s first.
- A client that was short of CPU, or whose members all refused it, opened standbys in the middle of its trouble. It now waits for calm.

## What was kept

The cases for a silent member in `PublishHedge` and `Witness` stay. No node sends a notice when only the path between a client and its
member has failed.

# Leaving a frozen member

## The problem

Once the nodes changed leaders in about 120 ms, the clients were the slowest step of a freeze. They waited 100 ms for a pong after a standby's notice. And when two members froze 9 s after an earlier freeze,
some publishers got no notice at all: the last moved after 3 s, and three never did.

## What changed

| Cause | Change |
|---|---|
| The wait for a pong | 25 ms, if nothing has come from the member for 100 ms. A node that holds a publisher back sends a pong every 100 ms, which is why [held-standbys](held-standbys.md) had kept the long wait. |
| A liar could then try every second for a slow moment | After a false notice, that standby's notices take the long wait for a minute. |
| A standby that had been hedged with was not told of a move for 10 s | It is told at once. |
| A node dropped a notice that came within a second of the last about that member | It puts it off. |
| A client heeded one notice a second from a standby, even about another member | A move ends that limit. |

These are single runs of seven nodes and 900 clients on 12 cores, at 5,000 messages a second. The changes were measured together, without the last. They have not been confirmed by alternating runs.

| Publishers of two frozen members | Before | After |
|---|---|---|
| Half have moved, ms | 345 | 209 |
| The last has moved, ms | 2,965, and three never | 296 |

With one member frozen, half had moved after 142 ms and the last after 231. **The target of about 100 ms is missed.** The notice itself takes about 110 ms.

## After an outage

A client whose home was starting dialled up to three other members, each of which had all its own clients to greet. Now the home has 2 s to itself, if more members have failed than liars explain.
The queue of the listening socket holds 4,096 callers instead of 512. Neither change was measured by itself.

In the same run all nodes were then killed. They listened 6.4 s after their start, a quorum was current 0.5 s later, and the backlog was gone after about 4 s more. **The target of 2 s is missed,** on cold JVMs that shared 12 cores.

## Controls that were to go

Each was tried against the engine's tests with scripted members, and each stays.

| Control | Tried | Result |
|---|---|---|
| The cases for a silent member in `PublishHedge` and `Witness` | [One ping in the route](one-ping-in-the-route.patch), which moves to the first standby that answers one | 19 lines more, and six tests fail. Five are of slow lines, where a pong waits behind data. |
| The four cases of a standby's pause | [One backoff](one-backoff.patch) | Eight tests fail. A dead home needs the next member at once, and a cold start needs few handshakes. |
| `HomeAudition` | Any answer will do | Six tests fail. A lying home takes back a subscriber that is behind, again and again. |
| The patience that a slow handshake gives | None | The test of a cold start fails. The waits for a topic's proof and for relayed answers now rest on it too. |

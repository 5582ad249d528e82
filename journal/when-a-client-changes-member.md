# When a client changes member

**Problem.** A client should leave a bad member in about a second. But from the client, a censoring member, a slow leader elsewhere,
a lost quorum and its own overloaded process all look alike, and 17,200 clients draw the same conclusion at the same moment.

**Decisions.**

- *Suspect first, leave later.* Only a closed connection or a proven lie ends a connection. Otherwise the member stays in use until
  another has answered, and the suspicion is dropped if it recovers first.
- *Patience doubles* each time it runs out. If moving does not help, the client soon stops moving.
- *Ping only while waiting.* An idle publisher has no timer. The price: its first message to a frozen home takes about a second.
- *Withholding is proved, not claimed.* A subscriber asks f other members for their heights. A claim only leads to a request for a
  proof, the member in use gets its time from the moment of that proof, and the verdict waits for a pong that comes after all the
  member had sent. Timing from the claim would let a liar announce a batch early; without the pong, a slow reader blames its member.
  Rotating one witness instead of keeping f would cost a TLS handshake per subscriber and second.

**Measured.** In simulated time (`ChangingMemberTest` holds these as limits): a dead home costs under 0.1 s and a frozen one under
1.1 s; a minute without a quorum, or with a stuck leader, costs a client fewer than 12 connections.

On seven real nodes with 400 topics, one process and 4 threads. Other work kept the machine's load between 135 and 175 on 32 cores,
so the times are upper bounds.

| | |
|---|---|
| Heap per connected publisher, 8,000 of them | 26 KB |
| CPU of 8,000 idle publishers | 0.024 cores |
| CPU of 1,000 subscribers with nothing to read (pings and witnesses) | 0.7 cores |
| Acknowledgement with the home frozen, 2,000 publishers, leader changes included | p50 1.7 s, max 2.9 s |

**What went wrong.**

- In the run with 8,000 publishers, the starved nodes stopped answering while 1,000 subscribers connected, and the clients reported
  about 18,000 failed connections before things settled. Subscribers were abandoning witnesses in mid-handshake after 3 s and starting
  again. A handshake is now left to finish. How much of the episode that explains was not measured.
- The client first took any delivery beyond its credit for a lie. An honest node finishes the few reads that it had begun.

**Memory.** Each client replays the governance log, and a catalog of 400 topics would be several times the rest of the client. It keeps
the topics that it uses and drops the catalog after 5 s. A client that has to replay a second time keeps it from then on.

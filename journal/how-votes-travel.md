# How votes are signed, where they go, and how often

**Problem.** Whatever the load, talk between peers took 3 to 3.6 of the seven brokers' cores: syncs, signatures, checks,
system calls and wake-ups, each paid once for every envelope, proposal and relay. Three choices set that cost.

All runs are `peak.yaml` cut to 40 s (the last 18 measured) at `--client-scale 0.1 --share-verification`, on seven
virtual machines of 3 cores and one of 8 for the clients, about 1 ms apart. Their network is a tunnel that runs on their
own cores and takes about half of the CPU below, so packets cost more there than on a real network. The variants are in
3586b76 and c27faa9 (`-Dtally.voting=`, `-Dtally.pace=`, `-Dtally.paceGain=`). The checker found no violation in any run.

## Signing and sending

5,000 messages a second, the three in turn, three times:

| Votes | Delivery p50, ms | p99, ms | Cores a machine |
|---|---|---|---|
| **One envelope for each sync, to all** (kept) | 25, 31, 27 | 70, 75, 65 | 1.5, 1.7, 1.9 |
| One envelope, to the leaders voted on, who send each quorum to all | 36, 38, 41 | 108, 92, 623 | 1.8, 1.8, 1.9 |
| One signature for each vote on a bundle, to all | 10,900, 11,300, 13,600 | never arrived | 2.1, 2.2, 2.2 |

*A signature for each vote* would make certificates shorter, as they would need no path through an envelope. But each
sync has up to 21 votes, three phases for each of seven leaders, and so costs every peer 21 checks and not one. The thread
that reads votes cannot keep up even at this load. The variant signed COMMIT too, which it need not; that would have saved
a third.

*Collecting at the leader* is how protocols with one leader avoid n² messages. Here every member leads a seventh of the
partitions, so under load each envelope has a vote for each of them and goes to all anyway. Nothing is saved, and three
trips are added. It could pay with signatures that aggregate, or with one busy partition; neither was tried.

## The pace

20,000 messages a second, every run made:

| Pace | Delivery p50, ms | p99, ms |
|---|---|---|
| 3 ms | 53, 79, 108 | 2,240, 1,550, 1,530 |
| 6 ms | 41, 39 | 172, 113 |
| 10 ms | 54 | 189 |
| 3 ms + 6 × lateness, at most 12 | 48 | 253 |
| 2 ms + 12 × lateness, at most 8 | 47 | 143 |
| **3 ms + 8 × lateness, at most 9** (kept) | 61, 62 | 157, 174 |

A message waits for about four and a half paces on its way, so a node with cores to spare wants a short one, and these
small machines collapse under it. *Lateness* is how long after their due time the replica's turns begin, averaged over
about 64 of them. It needs no setting, and it rises whether the cause is other processes, the node's own threads or the
replica's own turn. It does not beat the best fixed pace for a given machine, but nobody has to find that.

**Later, on machines with eight cores,** the rule proved too eager. A replica that is half busy is 0.3 to 0.5 ms late through its own turns alone, so
the pace sat at 5 to 7 ms with four cores idle, and saved no CPU. The first 0.5 ms of lateness no longer counts:
see [on-separate-machines.md](on-separate-machines.md).

## Not built: a fast path when all seven agree

Seven PREPAREs could stand in for the COMMIT round, saving one trip of five. But the number that matters is the p99 *while
a member fails*, when the path is never taken. Across datacenters it waits for the farthest member and not the fifth. And
a view change would have to honour batches that no quorum had locked, which is where several published protocols went
wrong.

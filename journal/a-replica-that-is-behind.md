# A replica that is behind

On machines with four slow hyperthreads, one node at a time fell 1 to 1.5 s behind at the small peak, with no fault at all. Every return of a paused member and every restart
goes through the same state. This page asks what that state costs, what brings it about, and where a restart's seconds go.

## What it cost

We expected proposals to pile up, and the node to fetch them again. That was the wrong guess. Each inbox gets an equal share of the replica's thread, and votes cause nearly three times the
work of proposals (437 samples against 158), so it was the *votes* that waited. The node took every proposal at once, built pipelines hundreds of batches deep, and later cast three votes for each that nobody needed.
A quarter of a starved replica's time went on looking through those pipelines again (125 of 554 samples).

`tools/replica-bench 20000 40 VOTES 700` keeps one of seven replicas 700 ms behind in one lane. Each figure is from one run on a shared machine, so compare within a row.

| What waits | Mean of all seven, µs a message | The one behind | Ratio |
|---|---|---|---|
| Votes, as before | 15.4 | 18.5 | 1.20 |
| Proposals, with the changes below | 13.5 | 12.2 | 0.91 |

- **Proposals wait, and not votes.** While more than f peers' votes wait, proposals get an eighth of their share. A proposal then finds its certificate complete, and its batches are handled once.
- **Such a batch gets no PREPARE or COMMIT**, and so the journal gets no lock for it. It still gets an ATTEST: two liars can complete a certificate for this replica alone, and the others would then have to fetch it.
- **Early votes are kept four times as long.** By arithmetic, 4,096 were about a second's worth, and the oldest went first, which are the ones needed next.
- **What waits in the inbox is not fetched**, unless there is a gap or it has waited 2 s. Heartbeats now overtake proposals, so without this rule the node would pay twice. For the same reason `Shortage` hears how long proposals wait.
- Leaves behind a gap are not looked through again for each new one.

The ratio is not lower because early votes take 13% of that replica's time, and peers' claims to be ahead 15%.

| Option that lost | Why |
|---|---|
| Six shares for votes, always | Liars get them too. The p99 of the story `spam` was 3,790 ms, against 1,414 with the rule above and 862 with neither. (The first had another seed, and flooding peers were not yet ignored.) |
| Judging by "the proposal came after its certificate", with no clock | A lying leader or a slow link looks the same, and there fetching is right. |
| Fetching one partition to its end before the next | The story `pause` took as long to catch up: 7.0 and 6.5 s, against 6.9 and 6.3. |
| Dropping stale envelopes before their signature is checked | Not tried. The rounds that a quorum has finished are known only from those envelopes. |

**On real machines this did not remove the spikes.** The worst 5 s of the small peak had a p99 of 2.4 and 3.8 s, against 3.0 s without it.

## What brings it about

The same member stalled at the same second in most runs. In one, most of the stalls of member 6 were at 4, 16, 24, 31, 37, 52, 59, 66 and 74 s. Those are its **archive passes**, which members stagger and which come every 256 MB. A pass ran flat out
on one more thread, and the node went from 1.7 to 2.5 cores on a machine that had little to spare. So a bulk writer now rests twice as long as it took to gather its bytes, unless the store is in a hurry. The price is that
a restart may have some seconds more of journal to replay.

| The small peak on real machines | Worst p99 of any 5 s in the ramp (10 to 25 s) | After it | Seconds in which some node's inbox was over 150 ms late, summed over nodes |
|---|---|---|---|
| A pass runs flat out | 4,620 ms | 350 ms | 30 |
| It rests, first run | 326 ms | 1,507 ms | 20 |
| It rests, second run | 2,884 ms | 446 ms | 24 |

That is a hint, and no proof. The first of those two is the only run here whose ramp had no spike. In both, one node was still half a second behind once, and the moving of its partitions then cost everyone seconds.
No test fails without the rest, so it should stay only if further runs bear it out.

## The storm

Two members freeze while a third, back for 2 s, is 8 s behind. Every slice was then late, every home showed its slices to all, and checking their signatures took 0.5 to 0.8 of each node's two cores,
the returning one's too. Now, while fewer than a quorum are fit, a slice is shown only once it is long overdue. The worst 10 s of the story `storm-two-cores` went from 1,316 messages a second to 1,938 with the changes above, and to 9,422 with this one.

That still misses 20,821. The returning member uses both its cores throughout, and the story's prices for 240,000 batches come to over 4 s on two cores. Meanwhile almost nothing is certified.

## A restart

Nothing was found here that could simply be removed, and the target of 4 s is still missed. On real machines a partition resumed 19 s after the start at worst:

| Seconds | What happens |
|---|---|
| 0 to 4.3 | Processes start, in 1.3 to 4.9 s each. The fifth decides. |
| 4.3 to 5 | Surveys, and the clients' handshakes. |
| 5 to 19 | The backlog drains on cold code, while all partitions renew their views. A partition's first slice waits at admission behind its publisher's others, for up to 10 s. |

One start on this project's own machine, until the node listens:

| | Main thread, CPU-s | All threads |
|---|---|---|
| An empty folder | 1.6 | 3.6 |
| The same, with an archive of classes (35 MB, made at a clean exit) | 1.0 | 2.7 |
| 210 MB of journal to replay | 2.6 to 3.2 | 7.2 to 8.0 |
| The same, with that archive | 2.6 | 7.1 |
| The same, with one buffer for unpacking all batches | 2.8 to 2.9 | 7.2 to 7.3 |

Neither option is worth its weight. In one run with the former timers, a few partitions of the last member to start stayed in their old view for 20 s. That was not seen again with the present ones, and its cause is not known.

## The other threads

The profiles of the disk's thread and of `data-in` show hashing, one necessary copy of each payload, and cache misses that are spread thinly. Nothing there was changed. Serving history took 2.6% of a peer's CPU at a return, from a warm cache.
A member that returned after 25 s fetched 1.1 GB for about 0.7 GB missed, because its busiest partitions stay behind until the end, and their live proposals are wasted meanwhile. That is not mended.

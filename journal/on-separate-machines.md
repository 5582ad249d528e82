# The peak on separate machines

**Problem.** One disk cannot take seven copies of 250 MB/s, so the full peak had never run. The results and the machines are in
[runs-on-separate-machines.md](runs-on-separate-machines.md). This is what the first runs taught.

## Where the time goes

The first run held the rate on four groups with half of the cores idle, yet its p50 was 105 ms. So a profile of the CPU could not explain it.
A throw-away patch timed each stage, by clocks that agreed within a millisecond, while a probe sent datagrams beside the nodes.
Each run below is one group of 8-core machines under a quarter of the peak. Times are the middle node's median, in ms.

| Variant | Machines | Pace | Proposal, one way | Proposal to certificate | Door to certificate | Delivery p50, p99 | Broker CPU |
|---|---|---|---|---|---|---|---|
| As it was | A | 6 | 5 | 35 | 46 | 63, 106 | 686 s |
| The pace never lengthens | A | 3 | 4 | 28 | 37 | 54, 100 | 542 s* |
| The same | C | 3 | 3 | 20 | 27 | 40, 71 | 667 s |
| The same, with ZGC | B | 3 | 5 | 32 | 40 | 60, 125 | 558 s* |
| The same, as two groups on those machines | D | 3 | 6 | 37 | 47 | 69, 142 | 751 s* |
| Pace, turns, naps and delivery hold all halved | C | 1.5 | 4 | 42 | 51 | 80, 2,690 | 613 s* |

\* Over 30 s of load, and the others over 40. Two more runs, with CUBIC for BBR and without naps, were spoiled by stray processes on the load machines
(67, 142 and 69, 200).

- **Machines differ more than variants do.** The same build gave 54 on A and 40 on C. In A the host took 1.4 of one machine's cores.
- **The network is the largest part.** It is a tunnel that runs on the machines' own cores. The probe's round trip was 1.2 ms when idle, and 2 to 9 ms
  under load, the longer the more packets. A message makes seven trips. That is why more groups on the same machines, or a shorter pace, only did harm.
- **Syncs are small:** about 0.5 ms each, three times.
- **The pace lengthened for nothing,** because the replica's own turns counted as lateness. The first 0.5 ms is now ignored. It still has to lengthen: in
  the last row one node's replica thread stayed full, and that node fell seconds behind.
- ZGC cut the p99 of a proposal's trip from about 22 ms to 15, but one noisy machine hid any gain. It was not tried again.

## Many small machines

Since the tunnel's delay grows with what one machine carries, the same 32 cores a member went from four machines to eight. The p50 fell from 55 ms to 34 and the p99 from 169 to 80,
for 8% more of the brokers' CPU. The code was a quarter of an hour newer, too. For the same reason the clients want many machines: with 2,900 on each, their own round trip was 5 to 11 ms.

## Wrong guesses

- *Slow disks.* Two nodes of the first run wrote a third less than the rest, and fell 40 s behind. But their disks took 1.7 GB/s when asked. The host was
  taking two cores from each. Subscribers stayed with them, since they still delivered, and that was the whole p99 of 17 s. A node that is so far behind now
  says that it is catching up.
- *Fresh pages,* perhaps. Writing and syncing 1 MiB takes 3 to 5 ms into new page cache on these machines, and 0.3 to 0.6 into recycled pages. A node that
  stops recycling its journal would pay that, but it was not shown to be what kept those two behind.
- *Congestion control.* These machines use BBR, whose window follows the shortest round trip that it has seen. But the peak's p99 was 172 ms with CUBIC, and 169 with BBR.
- *Sleeping cores.* Keeping every core busy at the lowest priority did not shorten the probe's round trip. Four such runs, with and without that and a pace of 1 ms, had all
  6,000 partitions in one group at 62,500 messages a second. Each had a node fall behind: p99 2.4, 3.5 and 5.9 s, and in the fourth 28,068 publishes were unanswered at the end.
- *A storm after the power cut.* The first blackout had a tail of 10 s for half a minute after the nodes were back. The clients of one load machine were leaving all
  seven members alike. Its tunnel could not pass more than about 75,000 packets a second, and had dropped 740,000. Give a load machine at most 2,500 clients here.
- *That the nodes ran as they ship.* The benchmark gave each a seventh of its machine. It came out while looking into [the first failover](the-first-failover.md).

## Clocks

The machines' clocks began tens of milliseconds apart and drifted by up to 20 parts in a million. Before each run every one was set from the same
machine, by the quickest of 150 round trips, and its rate was corrected. After a run they were within 2.4 ms, and most within 0.5.

## Runs that are not in the results

A rehearsal on 14 machines of 2 cores, at 5,000 messages a second, had a p50 of 49 ms and a p99 of 101. Three attempts failed before any load, through mistakes in the scripts
that started the parts. A first try of Kafka ran out of open files, with 2,150 of its clients in one load process.

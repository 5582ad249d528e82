# LIB-202: a group of sixteen evicted healthy subscribers

**Who found it.** A model that tested this part and had not written it.

**How it showed.** With sites 40 ms apart, over 80 saves failed in two minutes, and over 60 messages came twice.

**Cause.** Sixteen asked for eight writes a second of a register that takes about four there. And [a save held up the beats](bug-hist-204.md).

**Fix.** Saves run beside the beats, and a group of over eight beats less often, down to every 4 s.

**Further apart.** All still took turns at one register, so sixteen lost their leases with 100 ms between the members. Each entry now states its own lease. `LeaseLength` derives that from the number of subscribers and the quickest read of the register, so that the register is in use for half of the time.
Such a subscriber still looks every few seconds, but writes only to change its share, or when a third of its lease has passed. A register for each seat would have taken sixteen publisher IDs for good.
Subscribers of level 2 would drop such an entry early, so this holds from level 3.

**What remains.** At that distance a turn takes 2.4 s, so sixteen that start together need about four minutes to divide a topic. The marked test allows 50 s. Its limit was raised at first, and put back after a second check. With 20 ms, one run had leases lapse for 2 s in all.

**Tests.** That of HIST-204, and `DistantGroupTest`, in simulated time.

**Cost.** A large group is slower to notice a join. If it is also far away, a dead subscriber's partitions wait for up to two minutes.

**A further try, which failed.** A trace of the marked test showed that subscribers which wait write the register whenever their share changes, and so keep its holder from giving partitions back. To take the share from a look, without a write, cut the division from 236 s to 160 s in that one run.
That is far from 50 s, so it was left out. No order of turns reaches 50 s: the first write ends after 13.5 s, and fifteen more joins take 2.4 s each before anything is given back. One write would have to admit many subscribers, which takes another format.

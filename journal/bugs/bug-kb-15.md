# KB-15: a freeze or a return of two members held messages for up to 16.5 s (open)

**Found by** [runs on separate machines](../waves-on-separate-machines.md#frozen-members), whose hosts were busy.

**Cause.** With two members frozen, every quorum needs all five others. In both long waits one of those had lost much of its processor time to the host.
In the wait of 9.6 s that node also served its share of the returning members' catch-up. Why leaders changed twice as often as needed with 42,000 partitions is not known.

**No fix has been tried.** A returning node could fetch nothing from the peer for which a bare quorum waits.

**No test shows it.** In the simulator it costs a node no time to serve history.

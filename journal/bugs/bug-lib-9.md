# LIB-9: a home could trickle a backlog that was read in stripes

**How it showed.** Once each honest member had taken over 1 s for one answer, a home that gave one batch every 0.9 s kept a subscriber for ten minutes and more.

**Cause.** A member that was late once was never asked again, members were rated by answers and not by bytes, and no race judges a partition that is read in stripes.

**Fix.** Stripes are on trial for 10 s at a time. If they bring under 40 MiB, the partition goes back to its subscription for three minutes, where the races judge the member. Otherwise every member gets a new chance.
Members are rated by the time for a full range.

**Test.** `TrickledStripesTest`.

**Cost.** A reader that takes under 4 MiB a second reads from one member. A frozen member may cost a second in each trial until its link is closed.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.

# LIB-12: a publisher that had been paused stayed with a frozen home

**How it showed.** After its process had stood still for 600 s, it waited 1,800 s before it tried another member.

**Cause.** A client adds four times the lateness of its own timers to every wait. That had no bound, and shrinks only when a timer rings.

**Fix.** `HedgeDelay.ownDelayMicros` is at most 4 s. Timers then ring again within seconds, and each halves the rest.

**Test.** `OwnPauseTest`.

**Cost.** A client whose timers are always more than a second late may try other members somewhat sooner.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.

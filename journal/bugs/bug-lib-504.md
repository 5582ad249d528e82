# LIB-504: `tally subscribe --idle` never ended in an outage, and then failed when peers joined

**Found by** two models that tested fixes on real processes and had not written them. The first half was called OPS-406.

**How it showed.** Once `isHeldUp` covered outages, the command waited in one for ever. With a limit of a minute, a healthy `--share --idle 30` exited 1 when other readers joined its group.

**Cause.** That limit ran from the last message, and each move of a partition cost a whole idle time.

**Fix.** `IdleWait` looks five times a second while the reader is held up, and fails only after an unbroken minute of that.

**Tests.** `IdleWaitTest`.

**Cost.** None.

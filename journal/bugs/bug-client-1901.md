# CLIENT-1901: a restarted publisher is told that a logged message was not published (open)

**Found by** mixed seed 61000927, on 76575f0ca. It fails in the same way on 391f78ea3. It was not tried on real processes.

**How it showed.** A named publisher had `m0` acknowledged under number 0. It was restarted twice, during a recovery and among members whose clocks jumped, one of them by a day. It then sent numbers 0 to 7 in one slice, was shown that number 0 is logged, and stopped with `FENCED`. The error says that the message was not published, and it was given for `m0` too.

**Cause.** It is not established. The stop looks like [CLIENT-611](bug-client-611.md), in which a publisher takes its predecessor for a successor. We have not ruled out that the simulated app, which had forgotten some messages, is at fault.

**Not fixed.** Nothing was tried, for lack of time. A fenced publisher could still compare what is logged under its numbers, or else answer `OUTCOME_UNKNOWN`.

**Marked test.** `FencedResendTest` runs that seed.

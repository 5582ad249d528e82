# CI-301: `MirrorTest` expected a count of backlogs that a quick run does not make

**Found by** the whole check, once, on a machine of 32 cores.

**How it showed.** After a reader without a mirror had read all 12 MB, its member's `clients_backlog_bytes` was 0.

**Cause.** The test assumed two things that the product does not do, and a quick machine shows either.

- A node counts a batch as live traffic for two to four seconds, and only then as a backlog.
- `/metrics` repeats its text for 200 ms. The test had scraped it just before that reader began.

A trial on real nodes read one message again and again. At ages of up to 3.9 s the count stayed 0. From 4.5 s on, it was unchanged straight after each read, and right 250 ms later.
Which of the two struck in the failed run is not known. The reader had received everything, so the product was right.

**Fix.** The test counts what all four members have delivered, which does not depend on age or on the member in use, and fails if one does not answer.
That must stay under a tenth of the payload with the mirror, and must come to exceed the whole payload without it. Before, any count above 0 passed.

# Watching a node without touching it

**The problem.** Operators need metrics and health checks, but a node's start-up time and its replica thread are both scarce,
and the members do not trust each other's word.

**Metrics only read.** The node already counted what matters, for `tally status`. So Micrometer records nothing: each meter reads
one of those numbers when it is scraped, and the library is loaded at the first scrape. On an idle node of four members that scrape
took 104 ms and the next two 7 and 11 ms, for 122 series. Creating 200 partitions and publishing added none. The price is that there
are no histograms: only mean flush times, a count of slow flushes, and no time per message.

**Later: the meters are Micrometer's own.** That first design needed a table of statistics with strings for keys, and regular expressions that guessed each one's
unit and member from its name. Now each part registers its meters directly, with units and tags, and `Meters` derives the status report's counters from them.
The times of syncs and of certification are histograms. Two things were left as they were. Serving keeps plain counts, because it must not depend on a library
that reads a clock. And it reports the time of only one slice in 16, because a histogram's buckets are shared by all its threads. The price is that the library is
now loaded when the node starts. That was not timed, and should cost at most what the first scrape did.

**The replica is looked at once a second**, and requests are answered from the last look. Asking it for each request would be
fresher, but would let a caller give it work, and would hang exactly when the answer matters. The age of the look is the health check.

**The JDK's HTTP server, not Netty's.** It shares no thread or buffer pool with peers and clients, and needs no further library.
Its bounds are system properties, which is ugly. Netty's was not built. The port opens after the node listens, on its own thread,
and a port that is taken never stops the node.

Time until the node listens, in eight alternating starts each, on a machine with a load average near 60: a median of 6.0 s
(1.8 to 7.5) with the port and the new log layout, and 6.2 s (1.9 to 7.8) without. That shows no difference, but is too noisy to
rule out a small one. The peak benchmark was not run for this change.

**Alerts need only one's own node.** A rival will not open its metrics to us, so each node reports whom it hears, and who lied to it.
`tally status` does hear every member, and any f may lie about the others, so it convicts only on more than f reports.
`tally doctor` blames the local clock by the same rule.

**The log is rationed where it is written**, so new code and libraries are covered too. Simply dropping the excess would lose the
last line of a storm, which is the one that says how things ended. So that one is written when the period is over, with a count.
At first a second limiter sat at the call sites of warnings that others can provoke. Those lines now only carry a marker that names their subject, and get a
ration of one from the same `LogLimiter`. One period for all kinds would not do for that: a line just before its end, the summary and the next line would come
together. So each kind has its own period, and a summary counts as the first line of the next.

**A trap.** Without an `interval` in each case, promtool 2.42 fired no alert at all, so the cases that expect silence proved
nothing. Each alert must therefore have a case that fires as well, and a test checks that it does.

# CI-1802: the console's tour found no slice that had waited for the frozen leader

**Found by** the full check, in `ConsoleTest`.

**Likely cause.** The test was left to chance. The node times about 100 of its own clients' slices a second, and a seventh of those go to the member that is frozen. A failover of 0.2 s so leaves about three, and sometimes none.
The failed run does not show which slices were sampled, so this was worked out and not seen.

**Fix.** Just after the freeze, the test sends 40 messages to partitions that this member leads. What it asserts is unchanged.

# NEW-SIM-30: the simulator's own questions used up a run's events

**Found by** mixed seed 56000263 on 44449001f, which ended with "The run has got out of hand at 230 s".

**Cause.** Its group had no quorum for 100 s: one of four members lied, one was cut off, and one had an empty disk. The simulated apps ask for a publisher's next number once a second, with no deadline.
So by the trace about 80 calls were open, and each rightly asked every member once a second. The first guess, that the library leaked its queries, was wrong.

**Fix.** A simulated publisher has at most 16 such calls open. The library is unchanged, and so is the bound on events.

**Test.** The seed passes on that commit with this change alone. No test of the project shows it, since it is a fault of the tests.

# Waves on separate machines

**The questions,** written before any machine was borrowed. On one machine all nodes share a clock, a scheduler and a loopback without delay, and seven nodes with their clients fill 32 cores at about a third of the peak.

1. Do waves stay in step between separate clocks, and what does one group of 8-core machines hold? `fd4d0370` had a p99 of 105 ms at 25,000 messages a second, and the target is 100,000 at 60 ms.
   What does a frozen member cost there? This takes seven nodes of 8 cores, and seven machines for the 17,200 clients.
2. Does a governance tree of three steps work under load, while one member's 22 nodes freeze, return and change their keys? This takes 154 nodes of one core, which one machine cannot run at a tenth of the peak.
3. What is the p99 at the whole peak with all clients, calm and while members freeze, on three machines of 8 cores a member?

The first run of the 154 nodes raised a fourth. Its change of keys cost 16 s, because all publishers renewed the proofs of their topics at once. What is left once they spread that over a minute?

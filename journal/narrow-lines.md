# Narrow lines

**Problem.** On [machines whose network was nearly full](where-the-time-goes.md#on-three-machines-of-8-cores-for-each-member), one frozen member made the exchange collapse for good, with 12,209 changes of leader.
No rig on one machine had shown it. Two now do. **The bug is still open, as NARROW-1.**

| Rig | What it is |
|---|---|
| `./tally story narrow`, or `--line MB` with any story | Each node has one line for all that it sends. Its queue loses segments beyond 30 ms, and each connection has a crude TCP. `--work` prints the bytes of each kind. |
| `tools/narrow-lines MB tools/fault-run narrow OUT` | Real nodes in a network namespace. Each has a class of `tc` with a queue of 0.1 s, and the kernel's TCP. |

Neither narrows what a node receives, nor charges for each packet. The tunnel of the real machines did both.

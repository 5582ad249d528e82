# NEW-OPERATOR-3: a node with a wrong clock called itself ready

**How it showed.** In a group of seven, a node that its own replica did not count as a voter had no reason against `/ready`, since the other six leave one to spare.
`/ready` promises that the node votes in every partition.

**Cause.** The fix of [OPS-10](bug-ops-10.md) looked at the number of voters, and not at whether the node is one.

**Fix.** A node that is not among the voters is not ready.

**Test.** `HealthSamplerTest#aNodeWhoseOwnClockIsWrongIsNotReadyThoughTheOthersHaveOneToSpare`, which failed before the fix.

**Cost.** None.

**Second reading.** By reading, a node that is cut off, abstains or has a full disk is given that reason first. Nothing was found.

# OPS-1111: the lag leaves out a topic without a commit

**Who found it.** A model that tested the fix of [OPS-1008](bug-ops-1008.md) and had not written it.

**How it showed.** `tally lag` said 0 for a group whose backlog was in a topic in which it had never committed.

**Cause.** `LagMeter` takes a group's topics from its positions. The notes of its starts have only hashes of the names.

**State.** It is open, and no fix has been tried. The hashes could be matched against the list of topics. `ResumedOffsetsTest#andTheTopicsWithoutOne` is marked as expected to fail.

# LIB-203: `tally lag` left out added partitions

**Who found it.** A model that tested this part and had not written it.

**How it showed.** The lag was 0, with 1,000 messages waiting in a partition that was added while the group stood.

**Cause.** Only partitions with a position were counted, also in the gateway's metric.

**Fix.** Both now use `LagMeter`, which counts an added partition from 0.

**Tests.** `ResumedOffsetsTest#aGroupsLagHasThePartitionsThatWereAddedWhileItStood`.

**Cost.** `tally lag` shows `?` while no quorum of group 0 can rule out a growth.

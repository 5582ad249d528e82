# KN-12: a member with more than about 50 nodes could not be replaced

**How it showed.** At 1,000 machines, which are 142 groups, the proposal to replace a member has 17,251 bytes. The client and the replicas refused it as too long.

**Cause.** A new member needs a node in every group, and a courier's records could average only 8 KiB.

**Fix.** A courier's slice may hold one long proposal to change a seat, up to the length whose enactment still fits in 128 KiB (`OpenMotion.isSeatChange`).
`Catalog.isTooLong` and `AdminEngine` use the same rule. The proposal is charged to the courier's share as any other is, so a liar can add no more to the log than before.

**Test.** `ReplacingInManyGroupsTest` checks the replicas' rule, that the proposal fits the founding share, and that other long records are still refused.
No exchange of 142 groups was run.

**Cost.** A proposal counts eight times its length, and a credential has a quarter of a share. With the smallest share that is about 250 groups. Beyond that a quorum must first raise `governance-bytes`.

**Second reading.** By reading only. A long record must decode as a proposal, which has at least one change, and decoding does no public-key work. A forged one has no effect, and is charged eight times its length to the liar's own share. Nothing was found.

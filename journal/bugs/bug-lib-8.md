# LIB-8: a lying home trickled or hid the governance log, so that a client found no topic

Also REC-8.

**How it showed.** A home that gave one batch every 2.4 s held a first publish for 1,927 s. Without a quorum, a home that withheld the log was never left. While
group 0 was down, a home in a following group that called the log empty hid every topic.

**Cause.** `GovernanceReader` read from one member, any delivery reset its only timer, and it asked the others only in group 0 and only for their heads.

**Fix.** `GovernanceHedge` fetches what follows from the next member once in each patience, in any group and whatever its standing, and goes on with one for as long as it brings news.
A member in use that brings none meanwhile is left. A following group's heads are still not used, since they could be of a lost log.

**Siblings.**

- A home that states a height which does not exist held a listing for 2.5 s. Once another member has nothing to add, all are asked, and their proofs replace the claim.
- A client asked only one following group in its life. If that and group 0 give nothing for 4 s, it now asks the others, one at a time.
- `topic()` found a deleted topic in a log that came in parts. A look-up now ends only when the log has stopped coming.
- A successor's app could be told `REVOKED` for a revocation by the seat's earlier holder, while the log was replayed up to that holder. That is now ruled out (`TopicDirectoryTest#aSuccessorsAppIsNotRevokedByTheSeatsEarlierHolder`).

**Tests.** `TrickledGovernanceTest`, `TopicLookUpWithoutAQuorumTest`, `TopicHiddenWhileGroupZeroIsDownTest` and `TopicDirectoryTest#aHomeCannotHoldAListingWithAHeightThatDoesNotExist`.
A second reproducer, `LookUpWhileGroupZeroIsDownTest`, passed once on the fix and was not kept.

**Cost.** A reading that takes longer than the patience costs one more connection and up to 128 KiB in each patience. A first look-up reads all of the log, not only up to its topic.

**Second reading.** Fetching from other members let a liar step in with a lost branch, which a test showed: [NEW-CLIENT-3](bug-new-client-3.md). By reading, ranges that overlap are cut and checked rightly.

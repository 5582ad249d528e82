# OPS-1103: without a quorum, commands denied a proposal with no word of doubt

**Found by** a model that tested confirmed topics, and again in [the survey of answers](../checks/what-the-tools-answer-in-doubt.md).

**How it showed.** With two of four members frozen, `proposal show` and `roster enact` said "There is no proposal", on the word of a member that may have missed it.

**Cause.** The doubt was reported after the log had been read, and a refusal left before that.

**Fix.** `GovernanceSource` adds the doubt to every refusal that rests on an unconfirmed log.

**Test.** `ListsWithoutAQuorumTest`.

# NEW-CORE-17: after a lost revocation, another credential of that member can be barred (open for large losses)

**How it showed.** The fourth reading of the core found it, in a test of what [FORK-6](bug-fork-6.md) names as its cost. A recovery lost a revocation, for which a partition had removed a row. Another app of that member, about which nothing was ever decided, could then log nothing there.

**Cause.** A checkpoint remembered such credentials as a set of 64 bits, so one in 64 of the member's others shared each bit. The bar keeps old messages from being logged twice, and has to stay.

**Fix.** `EndedIds` lists up to 16 credentials by 31 bits each, and puts more into a Bloom filter of the same size. It also keeps the latest expiry and the highest instance among the removed rows. An ID beyond those cannot have been one of them, so it is not barred.
An ID lives an hour at most, so the library's default publishers are refused for no longer than that after the member's last such removal. Since [NEW-CORE-28](bug-new-core-28.md) the last three decisions have a set each, and only a lost one's set counts.

**What remains.** If four or more of a member's decisions that removed rows in one partition are lost, the credentials of all its earlier ones are barred there too. And where the sets that count hold over 16 credentials, a named ID of any other can be barred by chance.
By the filter's formula the odds are 0.09% at 17, 1.6% at 50 and 9% at 100. They were 23%, 54% and 79%.

No complete fix fits P9. A member can revoke any number of credentials, and a recovery can lose any of those decisions. The partition's checkpoint is then all that is left of them, and a set of bounded size that covers them all must cover others.
The library cannot prove this refusal from the governance log, so such messages time out. The error says that a new credential mends it. That text has no test.

**Tests.** `LostRevocationTest#anotherAppOfThatMemberIsNotBarred` now passes, with the same credential as before. `EndedRowsTest` shows that no ended ID is ever let through, and has `aHundredBarNoNamedIdOfAnother`, marked as expected to fail.

**Cost.** The format of a checkpoint changed. A member that has had rows ended takes 101 to 605 bytes in each, where it took 57.

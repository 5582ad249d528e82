# NEW-CLIENT-3: a client took the lost branch of the governance log, and a quorum seemed to confirm it

**How it showed.** After a recovery that lost a topic's creation, a client found or listed that topic, with no mark. There were three ways.

- Its honest home was slow for a second, and a liar stepped in. The fix for [LIB-8](bug-lib-8.md) had made that easy, since it asks the others after half a second.
- Its home served the lost branch. The quorum showed no higher head, which passed for confirmation.
- It had read the branch before the recovery, and kept it. That takes no liar.

**Cause.** `GovernanceReader` ignored the `KeptHead` in the members' answers, which subscribers use.

**Fix.** It asks for that when the member in use names a recovery, and takes it from every quorum's answers about the end. `GovernanceLog` then refuses lost ranges, and a log that holds one is read again.

**What remains, and is open.** A look-up that succeeds asks no quorum. So a lying home that denies the recovery can still show a lost topic, and so can a following group that is on the lost branch. A liar can hide a deletion in just the same way.
No look-up can rule that out and still answer from one member alone, as P5 has it do. Asking the others first would narrow it, at several handshakes for every client, and has not been built.
`norShowItToALookUp` is marked as a known bug. Nothing is logged in the wrong place, since no partition ID is given out twice, and a message to such a topic now fails: [NEW-CLIENT-9](bug-new-client-9.md).

**Test.** `LostGovernanceFromAnotherMemberTest`, with one method for each way.

**Cost.** After a recovery of group 0, a client's first reading asks every member once. Without f + 1 answers that takes up to 2 s, in each reading.

**Second reading.** By reading only, what was kept is believed only from f + 1 members, and outlives a fresh reading of the log. Nothing was found beyond what remains.

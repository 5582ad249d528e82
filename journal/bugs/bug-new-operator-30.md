# NEW-OPERATOR-30: a vote to delete `MEMBER.registers` kept that member's apps from ever saving a position

**How it showed.** A tester of the operator's commands found it, on real processes. After a quorum had deleted that topic, `tally subscribe --group` failed for every group name, and no vote could mend it.

**Cause.** A member's registers have one fixed topic, and a deleted topic's name can never be used again. It is a sibling of [NEW-OPERATOR-10](bug-new-operator-10.md). `MEMBER.brief-registers` had the same fault.

**Fix.** `DeleteTopic` is impossible for either topic of a present member, and says that a shorter retention frees the space. Those of a member that has left can be deleted.

**Test.** `NewcomersNamespaceTest#aPresentMembersRegistersCannotBeDeleted`, which fails without the fix.

**Cost.** The rules of the governance log have changed. To empty a member's registers, a quorum shortens their retention or withdraws the right to publish there.

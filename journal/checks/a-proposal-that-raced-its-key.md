# A proposal that raced the change of its key

Seed 552100130 with `--mixed` broke `P6_NO_FALSE_FAILURE` on 9ccd9f35. A member's courier was told that its proposal did not count, because it was not signed by a present authority key.

**The answer was true.** The member signed at 19.069 s. The change of its authority key was certified at height 14, at 19.097 s, and the proposal at height 15. The simulator's `GovernanceApp` took any failure of a proposal or a vote for a false one.

It now signs the record again if the failure is `NO_EFFECT` and the member's key has changed since it signed. The motion must still be enacted, and any other failure still breaks the invariant. No limit changed, and other seeds draw the same numbers.
`ProposalUnderARetiredKeyTest` fails with the same message without this.

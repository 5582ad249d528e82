# NEW-CLIENT-21: a made-up anchor passed a lost governance log off as the new one

**How it showed.** In a test, written in a second reading of [NEW-SIM-4](bug-new-sim-4.md). With three leaked retired keys, a liar added an anchor from recovery 1 to a genuine certificate from before it.
`GovernanceLog` then said that what it had read lay in that recovery's log. By reading, the library would have looked for a command's effect in the lost branch again, and said that it had none.

**Cause.** It believed any anchor's view. One on which the certificate does not rest is checked with the retired keys, so it proves nothing. [NEW-CORE-11](bug-new-core-11.md) had allowed for that only in the subscriber.

**Fix.** It keeps a certificate's anchor only if the certificate rests on it.

**Test.** `ReadUnderAForgedViewTest#norDoesItPassALostGovernanceLogOffAsTheNewOne`, which failed before the fix.

**Cost.** The votes of an anchored range of the governance log are checked twice.

**Second reading.** Two further forgeries were tried in `ReadUnderAForgedViewTest`, and both are refused: an anchor that the thieves have made too, and a lost batch that is dated after the recovery on its true anchor. So a view can be forged only downwards.
By reading, the publisher's proofs lose nothing by that: a lower view only makes it ask more. A command's own acknowledgement could be dated too early, but only if three keys were retired and leaked while it was on its way. That was not tried.

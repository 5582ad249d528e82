# KN-33: removing a member stopped publishing to the encrypted topics that it could read

**Found by** a model that compared the documents with the promises.

**How it showed.** `tally roster enact` let a member go, and only afterwards said that publishing to some topics now waited for their owners. For a successor it did not say even that.

**Cause.** Nothing more may be sealed under a key that a former member has, and only a topic's owner can make the next. The guide asked to remove the reader first, and nothing checked that.

**Fix.** The enactment of a leave or a succession is refused while the member has the present key of another's topic, and the refusal lists those. Once their owners have removed it, no publish waits.

**Options.** The nodes could refuse it too, but one owner could then keep a member in for ever. So the check is in `tally`, and `--pause-topics` overrides it. To check at the proposal would miss the topics that are shared before the enactment.

**Limits.** With that option, and after a recovery of group 0 that may have lost a removal, publishing still waits for the owner. That wait is what keeps the messages secret.

**Test.** `EncryptionAfterALeaverTest`.

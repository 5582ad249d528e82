# CORE-304: the audit called a newcomer's sound folder NOT SOUND

**Found by** a model that had not written the code, on real processes.

**How it showed.** With a roster from before the newcomer's seat, `tally audit` said that the folder was of another exchange, and printed the same fingerprint twice.

**Cause.** `ReadOnlyStore` refused a seat beyond the given roster, before the audit had followed the roster's changes.

**Fix.** Only the fingerprint is compared when the folder is opened. The holder's name comes from the roster that the folder's proofs lead to. To follow only the folder's `roster.json` first would still have condemned a candidate's folder, whose seat is in no roster.

**Test.** The end of `AdmissionWithAMemberDownTest`.

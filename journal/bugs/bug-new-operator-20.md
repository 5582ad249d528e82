# NEW-OPERATOR-20: after the office's disk had been full, no credential could be revoked

**How it showed.** A tester of the operator's tools found it on real processes. A `tally credential issue` on a full disk left half a line in `issued-credentials.txt`, and the next line was joined to it. From then on `credential revoke` exited 1, and the app went on publishing.

**Cause.** A failed append was not taken back. And `revoke` let a damaged record end the command, though it reads the record only to warn of a slip.

**Fix.** `AtomicFile.appendLine` takes a failed write back, and ends half a line that a power cut has left before it adds its own. `revoke` warns of a damaged record and goes on.

**Siblings.** `tally recover sign` noted its plans in the same way, so that a torn line could hide the next plan from the check against signing two. It now uses the same method.

**Test.** `GovernanceCommandsTest#aDamagedRecordOfCredentialsHoldsUpNoRevocationAndSpoilsNoLaterLine`, on real processes. It failed before.

**Cost.** The folder of the authority key must allow file locks.

# KC-9: a former member, or a revoked app, could open later messages (open for apps)

**Found by** a model that read the documents for known bugs.

**How it showed.** After a reader had been replaced in the roster, publishers went on sealing under the key that it has.

**Cause.** A grant was judged without the roster.

**Fix.** Nothing is sealed under a key that is wrapped for a former member. Messages wait for the owner's next grant, as in [KC-23](bug-kc-23.md).

**Tests.** `EncryptionAfterALeaverTest`.

**Cost.** Replacing a member stops the encrypted topics that it read until their owners act, and ends publishing to its own.

**What remains.** A revoked or unlisted app that holds its member's secret can open later messages with a liar's help, until the member changes its authority key. The secret follows from that key, and nodes take one announcement for each. A secret that changes by itself takes a new format, and new profiles for all the member's apps at each revocation. That was not attempted.

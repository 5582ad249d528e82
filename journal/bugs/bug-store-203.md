# STORE-203: an object that gave errors was never written anew

**Found by** a model that tested the disks and cold history and had not written them. It is also REV-1.

**How it showed.** After one bit flipped on MinIO's drive, a member served under 3,900 of 14,000 messages for good.

**Cause.** Every error of a read counted as an outage.

**Fix.** `NodeBucket` takes an object for damaged if it fails four times while the seal's stamp is served after each failure. A timeout never counts.

**Cost and limits.** A store that fails only some requests can have a sound object written again.

**Test.** `ColdHistoryContract.anObjectThatOnlyGivesErrorsIsWrittenAnew`, with a folder and with MinIO.

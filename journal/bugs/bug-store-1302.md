# STORE-1302: after changes of keys, backups did not bridge rot in a journal

**Found by** a model that tested the fix of [OPS-1003](bug-ops-1003.md) and had not written it.

**How it showed.** Two of four node keys had changed since the backups, which held the batch that had rotted in the last journal. The plan showed the whole partition as a `LOSS`.

**Cause.** Another member's batches counted only with a certificate by keys in use.

**Fix.** They also count if they are the ancestors of the batches behind the gap. `supply` puts both back into the log under the later certificate, and ignores the others' own.

**Cost and limits.** One certificate covers 256 batches or 16 MiB, so a longer gap still needs certificates by keys in use.

**Test.** `RottenJournalAfterNewKeysTest`.

# PROOF-203: the verifier's page showed a long key as the message

**Found by** a model that tested receipts and audits on real processes and had not written them.

**How it showed.** A valid receipt of `Pay 100` was shown as `Pay 900000`, which was its key.

**Cause.** The record was cut to 4,096 bytes before it was parsed, and what could not be parsed was shown in the place of the value.

**Fix.** The whole record is parsed, and each field is cut by itself. The value comes first, and the key is named as such. Bytes that are no record are called so. The page of a chain, which has only the start of a record, says when the value lies beyond that.

**Tests.** The tour of `ConsoleTest`.

**Cost.** None.

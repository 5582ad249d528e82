# CONN-403: many look-ups of receipts at once failed while all members answered

**Found by** a model that tested the library on real processes and had not written it.

**How it showed.** From 300 ms away, 3,174 of 4,000 calls of `receiptAt` failed with "No member showed that part of the log".

**Cause.** The deadline counted the time that a question waited in the client's own queue, as in [STRESS-202](bug-stress-202.md).

**Fix.** That time stands still while the questions to f + 1 members are kept back behind others that they are answering.

**Tests.** `SlowLookUpTest#thousandsAtOnceAreAllAnsweredFromFarAway`.

**Cost.** Such a call can outlast the request timeout.

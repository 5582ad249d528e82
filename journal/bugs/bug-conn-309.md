## CONN-309: a header's name that is not UTF-8 is altered and acknowledged

- **What happens.** kcat sends the headers `gebühr` and `gebähr` in Latin-1. The record is acknowledged, and both come back under one name, with a replacement character.
- **What it takes.** A client that sends such names, although Kafka's format asks for UTF-8. Kafka's own broker was not compared.
- **Promise.** K30.
- **Cause.** `IncomingBatch.java:202` decodes names leniently.
- **Fix.** Refuse the batch with `INVALID_RECORD`.
- **Runs.** 2 of 2. Names in UTF-8 came back intact.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.

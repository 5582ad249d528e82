# CONN-1605: a rival's record killed a Streams job that only copied bytes

**Found by** a model that tested the gateway on real processes and had not written it.

**Cause.** The gateway served three kinds of record that it would not take back.

| The record had | Fix |
|---|---|
| An origin header that named an encrypted topic | That counts for nothing in [a copy of a plain record](bug-conn-1603.md). |
| A header whose name was UTF-8 with the replacement character | It is taken in a copy of a record that a gateway has served. Elsewhere it still means that a client has altered the name. |
| A timestamp within the minute by which consumers are shown more than producers may send | An idempotent producer gets an error that clients retry, and is taken once its time has come. One limit for both would show some acknowledged records with another timestamp. |

**Cost.** Such a producer's record that is up to two minutes too far ahead waits, where it failed at once. [Without idempotence it still fails.](bug-gw-1802.md)

**Tests.** `PlainCopiesTest` has the first, and `RefusedRecordsTest` the other two.

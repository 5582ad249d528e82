# CORE-401: a replaced process overwrote its successor's register by closing its own

**Who found it.** A model that tested this part and had not written it.

**How it showed.** A fenced process called `write` and then `close`. Its write succeeded, and the successor was fenced.

**Cause.** The write fetched its publisher after `close` had dropped the fenced one, and so got a new session.

**Fix.** Writes, takeovers and counts may use only a publisher from before the next `close`. It is the rule of [CONN-308](bug-conn-308.md), one layer down.

**Tests.** `SavedPositionsTest#norDoesAReplacedProcessWriteItsRegisterByClosingIt`.

**Cost.** A write that is not yet sent at `close` fails with `CLOSED`.

# CONN-1603: an older origin header let an encrypted record into a plain dead-letter topic

**Found by** a model that tested the gateway on real processes and had not written it.

**How it showed.** A record of an encrypted topic had the header `__connect.errors.topic` from an earlier failure. A Connect sink failed on it, and its plain text reached a member that is no reader.

**Cause.** The gateway believed the first such header. Connect copies a record's headers and adds its own behind them, and without context headers it adds none.

**Fix.** Any such header that names an encrypted topic has the batch refused. One that names a plain topic excuses Connect's dead letter only if it follows the gateway's own headers, with which every fetched record ends. So it was added since the last fetch.
No header excuses a record for a plain topic that is named as Spring's retry or dead-letter topic of an encrypted one.

**Cost.** A plain topic's record that still names an encrypted origin is refused as a dead letter, also where a newer header follows.

**Test.** `PlainCopiesTest#theHeaderOfAnEarlierFailureExcusesNone` fails without the fix.

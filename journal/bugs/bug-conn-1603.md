# CONN-1603: an older origin header let an encrypted record into a plain dead-letter topic

**Found by** a model that tested the gateway on real processes and had not written it.

**How it showed.** A record of an encrypted topic had the header `__connect.errors.topic` from an earlier failure. A Connect sink failed on it, and its plain text reached a member that is no reader.

**Cause.** The gateway believed the first such header. Connect copies a record's headers and adds its own behind them, and without context headers it adds none.

**Fix.** The gateway's own headers now say whether a fetched record is of an encrypted topic, and frameworks copy those too. `CopySource` reads them. Connect's dead letter of such a record is refused whatever else it bears.
Where nothing shows the source, any origin header that names an encrypted topic has the batch refused, and none excuses a record for Spring's retry or dead-letter topic of an encrypted one.

A first fix believed only an origin header that followed the gateway's. That stopped the leak, and left [CONN-1604](bug-conn-1604.md).

**Cost.** A record of an encrypted topic has one more header, `tallystick.decrypted`. One that a gateway of an earlier release has served passes for plain, as all did there.

**Test.** `PlainCopiesTest#theHeaderOfAnEarlierFailureExcusesNone` fails without the fix.

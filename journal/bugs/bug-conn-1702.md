# CONN-1702: a dead letter that keeps only some headers passed as plain

**Found by** a model that read the fixes of [CONN-1603](bug-conn-1603.md) and [CONN-1604](bug-conn-1604.md) and had not written them. Another model showed it with a gateway process and Kafka's Java client.

**How it showed.** A record of an encrypted topic was fetched, and sent on as Connect's dead letter without the header `tallystick.decrypted`. It named its encrypted origin, and was logged in a plain topic all the same.

**Cause.** `CopySource` takes `tallystick.chain-hash` without `tallystick.decrypted` as proof of a plain source, and `PlainCopies` then ignores the origins that the letter names. So a missing header counts as a fact. By the code, a record that was read through a gateway of the previous release passes too, but that was not run.

It was a regression of the fix of CONN-1603.

**Fix.** Only a mark now excuses the origins that a letter names. The gateway serves a plain record that names an origin with `tallystick.plain`, so a rival's header still stops no copy. A letter with neither mark is judged by its origins and its topic's name. Other plain records get no further header.

**Limit.** A letter that has lost its mark and names no origin is taken, like any record that an app copies by itself. Connect strips no header from its own, so for it that takes a fetch through a gateway of the previous release.

**Test.** `PlainCopiesTest#aDeadLetterThatNamesAnEncryptedOriginIsRefusedThoughItKeepsOnlySomeHeaders` failed before the fix. The scripts of CONN-1603, CONN-1604, CONN-1605 and GW-1801 still find the product right.

# CONN-1702: a dead letter that keeps only some headers passes as plain (open)

**Found by** a model that read the fixes of [CONN-1603](bug-conn-1603.md) and [CONN-1604](bug-conn-1604.md) and had not written them. Another model showed it with a gateway process and Kafka's Java client.

**How it showed.** A record of an encrypted topic was fetched, and sent on as Connect's dead letter without the header `tallystick.decrypted`. It named its encrypted origin, and was logged in a plain topic all the same.

**Cause.** `CopySource` takes `tallystick.chain-hash` without `tallystick.decrypted` as proof of a plain source, and `PlainCopies` then ignores the origins that the letter names. So a missing header counts as a fact. By the code, a record that was read through a gateway of the previous release passes too, but that was not run.

**Not fixed.** Nothing was tried, for lack of time. The gateway could mark plain records as such, so that a letter with neither mark is judged by its origins.

**Test.** `PlainCopiesTest#aDeadLetterThatNamesAnEncryptedOriginIsRefusedThoughItKeepsOnlySomeHeaders` is expected to fail. Its controls are `aDeadLetterIsRefusedIfItMayBeASecret`, with neither header, and `theHeaderOfAnEarlierFailureExcusesNone`, with both.

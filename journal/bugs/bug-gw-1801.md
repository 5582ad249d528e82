# GW-1801: kafkajs and kafka-python could not copy a record of an encrypted topic

**Found by** a model that tested the fix of [CONN-1603](bug-conn-1603.md) and had not written it. That fix caused it.

**Cause.** The new header `tallystick.decrypted` had no value, and those clients' producers throw at such a header. A job that dropped it to cope would have had its dead letters taken for plain ones.

**Fix.** It has the value `true`. So have `tallystick.possibly-stale` and `tallystick.undecodable`, which had the same fault.

**Test.** `PlainCopiesTest#theHeaderOfAnEarlierFailureExcusesNone` demands a value in every header.

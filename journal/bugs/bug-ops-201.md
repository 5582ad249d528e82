# OPS-201: after the upgrade from level 1, a Kafka group skipped its backlog

**Who found it.** A model that tested the upgrade and had not written it.

**How it showed.** The group had committed 30 under its new key and 10 under its old one. It inherited 10, which had expired, and Kafka's default `latest` then passed 50 waiting messages.

**Cause.** The lowest position of all the app's keys was taken, however long ago that key had been replaced.

**Fix.** `FirstLevelChoice` leaves out a key whose last write came before the first of the client's own. Of the rest it takes the lowest, and marks it if another key had a higher one. If a marked offset has expired, the gateway gives the partition's start and logs what has expired. A native reader is told of the gap. An expired offset on which all keys agree is still out of range.

**What was weighed.** Always taking the own key's position, or the latest, would skip for a second instance that ran behind under another key. The mark is the key 0 among the position's former keys, which level 2 keeps and never finds revoked.
If the newer key had begun at the end, the group passed the messages between the two positions under level 1, by its own choice of start. The upgrade goes on where that release would have.

**Tests.** `ResumedOffsetsTest#aKeyThatWasReplacedAtLevelOneDoesNotSetItsGroupBack` and `#norIsAnyKeyGivenAnotherKeysOffsetThatHasLongExpired`.

**Cost.** Where two keys wrote side by side, or the app has a third key at the upgrade, messages are still read again.

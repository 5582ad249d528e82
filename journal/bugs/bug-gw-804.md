# GW-804: a password that began with a separator was logged in a plain topic

**Found.** A model that tested the fix of [CONN-305](bug-conn-305.md) and had not written it found it.

**Cause.** Inside a setting such as `sasl.jaas.config`, a password that began with a separator, `true` or `false` passed for an empty value or a switch.

**Fix.** Anything between quotes counts, and a switch must be the whole value.

**Cost.** None.

**Test.** `RefusedRecordsTest#aConnectorsPasswordStaysOutOfAPlainTopicWhateverItsNameOrForm`. The search has since [given way](bug-conn-305.md) to refusing all settings.

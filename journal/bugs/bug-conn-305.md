# CONN-305: MirrorMaker put the gateway's password on every member's disk

**Found.** A model that tested the move from Kafka and had not written it found it. The password was in the data folders of all three other members.

**Cause.** MirrorMaker and Connect publish their connectors' settings as they are, and the topic was plain.

**Fix.** `ConnectorSettings` refuses such a record in a plain, compacted topic if a setting that holds a password or a key has a value of its own. The error names both ways out. To encrypt the topic by its name was rejected: Connect's has no fixed name, and the member may have no key.

The first rule knew five names, and passed any value that had a placeholder somewhere. Now the settings are parsed and the placeholders taken out. What is left of each value is searched for a password before an address's host, as a parameter, in Oracle's form or in a header of HTTP. Tokens and keys count too.

**Cost.** Nothing marks a setting as secret, so one with neither such a name nor such a form is not noticed. One that only looks like a secret needs `--plain-topics`. Passwords that are logged already must be changed.

**Test.** `RefusedRecordsTest.aConnectorsPasswordStaysOutOfAPlainTopic` and `soDoesOneInsideAnAddressOrBesideAPlaceholder`.

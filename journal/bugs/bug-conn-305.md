# CONN-305: MirrorMaker put the gateway's password on every member's disk

**Found.** A model that tested the move from Kafka and had not written it found it. The password was in the data folders of all three other members.

**Cause.** MirrorMaker and Connect publish their connectors' settings as they are, and the topic was plain.

**Fix.** `ConnectorPasswords` refuses such a record in a plain, compacted topic if a setting that holds a password or a key has a value of its own. The error names both ways out. To encrypt the topic by its name was rejected: Connect's has no fixed name, and the member may have no key.

**Cost.** A secret under an unusual name, or inside an address, is not noticed. Passwords that are logged already must be changed.

**Test.** `RefusedRecordsTest.aConnectorsPasswordStaysOutOfAPlainTopic`.

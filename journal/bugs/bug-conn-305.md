# CONN-305: MirrorMaker put the gateway's password on every member's disk

**Found.** A model that tested the move from Kafka and had not written it found it. The password was in the data folders of all three other members.

**Cause.** MirrorMaker and Connect publish their connectors' settings as they are, and the topic was plain.

**Fix.** `ConnectorSettings` refuses the settings of every connector and task in a plain, compacted topic, unless the operator lists it with `--plain-topics`. `TopicSafeguards` encrypts a new topic that has one of the usual names for them, so the guides' settings work as they are. That topic does not make its app count as a reader of secrets, or all of MirrorMaker's copies would be encrypted too.

**What failed.** Three versions tried to refuse only the settings that hold a secret. The first knew five names. The second also searched the values for passwords in addresses, parameters and headers, and the third mended [a slip in that search](bug-gw-804.md). Nothing marks a setting as secret, so each missed `db.kennwort`. The patterns are gone.
At first a member without a key got `TOPIC_AUTHORIZATION_FAILED` for the new topic, and a MirrorMaker then copied nothing. It is now `POLICY_VIOLATION`, with the reason.

**Cost.** Connect and MirrorMaker need their member's announced key, or `--plain-topics`. One that already has a plain topic goes on running, but cannot add or change a connector or a task until it has a new topic or that option. Passwords that are logged already must be changed.

**Tests.** `RefusedRecordsTest#aConnectorsPasswordStaysOutOfAPlainTopicWhateverItsNameOrForm` and `PlainCopiesTest`.

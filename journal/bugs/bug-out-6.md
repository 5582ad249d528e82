# OUT-6: offsets outlived their deleted topic, and broke Kafka's tools

**Who found it.** A model that tested this part and had not written it.

**How it showed.** `kafka-consumer-groups --describe` failed for a group that had once read a deleted topic, and `tally lag` showed `?`.

**Cause.** Nothing ended those offsets.

**Fix.** Lists of offsets and of lags leave out a topic that the governance log shows deleted, and the group's commits clear it.

**Tests.** `ResumedOffsetsTest#offsetsEndWithTheirTopic`.

**Cost.** A list of all offsets reads the governance log, and waits 2 s if group 0 is down.

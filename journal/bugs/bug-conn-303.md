## CONN-303: the copy of a compressed topic drops most of its records at once

- **What happens.** The old Kafka holds all 60,000 records within its `retention.bytes` of 8 MiB. The copy, which inherits that setting, soon holds only the last 12,160. A consumer that moves and starts at the earliest gets only those.
- **What it takes.** No fault. A topic with `retention.bytes` and a producer with gzip, copied as the guide says.
- **Promise.** K43 ("consumers that move skip nothing"), and K18 with the guide's word that the setting is honoured.
- **Cause.** Kafka counts packed bytes. The gateway logs records unpacked, and `TopicSettings.java:169` passes the same number on as a limit on those.
- **Fix.** Log the records of a compressed batch packed, and have the guide's MirrorMaker compress. Packing single records saves less than packing batches, so also add `retention.bytes` to MirrorMaker's `config.properties.exclude` in the guide's file, beside its defaults. Both are untried.
- **Runs.** 2 of 2, with the same count. The control, without the limit, kept 60,000.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.

## CONN-305: MirrorMaker puts the gateway's password in the clear on every rival's disk

- **What happens.** The password with which MirrorMaker logs in to the gateway was found by `grep` in the data folders of all three other members. Its topic is never trimmed. Whoever can reach the gateway can use it to act as the app, and to read its encrypted topics.
- **What it takes.** No fault. The file of from-kafka.md, with the login that its step 2 asks for away from loopback.
- **Promise.** K12. It is a sibling of KC-7, but needs no encrypted topic, so KC-7's suggested fix would miss it. encryption.md advises `--encrypted` for MirrorMaker because of copied records. A team whose records are no secret has no reason to read that, and no guide that was read mentions passwords.
- **Cause.** MirrorMaker writes its connectors' settings, with `sasl.jaas.config`, to `mm2-configs.customs.internal`. The gateway creates that as a plain topic (`TopicSettings.commandFor`). By reading, the old cluster's password goes the same way, and so does every password in a Connect connector's settings.
- **Fix.** Start the guide's gateways with `--encrypted`, which the control shows to be enough, or use Kafka's `FileConfigProvider` in its file. In the product, encrypt a new topic named `mm2-configs.*`, or refuse it in the clear. Connect's has no fixed name, so that would take encrypting a member's private compacted topics by default.
- **Runs.** 2 of 2, once with the copied topic encrypted beforehand and once with a plain one. With `--encrypted` the password was on no disk.

**State.** It is open, and has no marked test yet. A model that tested this part and had not written it found it.

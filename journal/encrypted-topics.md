# Encrypted topics

One `grep` of a rival's own disk printed a bank's payment. In this design clients seal each record, and nodes only keep two more kinds of governance record.
**It is not in the product,** because nobody but its author has read it. [encrypted-topics.patch](encrypted-topics.patch) applies to commit 7179d021.
It has the library, the commands, the gateway, receipts that open one message, a step of the demo, a guide, the formats, and the threat model's list of what still leaks.

## The traps

| Trap | Answer | What lost |
|---|---|---|
| A quorum replaces a reader's or the owner's authority key. | A member's encryption key must be signed by every authority key that it has had. The first is in the exchange's hash, so every client has pinned it already. | Trust on first use: new apps have no memory. Keys in the roster: old exchanges have none, and a change of seat replaces them. |
| An app gets new keys. | Topic keys are wrapped for members. The member's secret comes with the credential, wrapped for the app. | Wrapping for each app: the owner would have to act for each of a rival's new apps, and would have only a credential to go by. |
| A publisher shows two readers two texts. | A record holds the hash of its message key, and a grant that of its topic key. | AES-GCM alone, which does not commit to its key. |
| A court sees one message. | Each message has its own key, from a keyed hash of its text and origin. | A key from the sequence number alone: a message that lost its number to another would share that one's key and nonce. A key from the salt alone: a rival could copy a salt into a record of its own, and ask to have that opened. |
| A resend has the same bytes. | Sealing is deterministic, and happens when the message gets its number. A resend is compared under each of the topic's keys. | Sealing when the app calls: it is either random, or shows which messages are equal. |
| A lying node holds a publisher on a retired key. | A lease of 60 s, which each acknowledgement renews for nothing, as its batch names a governance height. A leader can name one that is 10 s old, so two minutes leave slack. | Polling: 15,000 clients would each ask seven members. A rule in the nodes: they would refuse a record that they had already seen. |
| Trimming drops the keys. | Grants are in the governance log, which is never trimmed, and which every group copies. | A key record in each partition. |
| A recovery loses a grant and keeps its messages. | Keys follow from the owner's secret. Its next grant hands out the seed of all the keys from before the recovery. Publishers stop until then, since the lost grant may have been a removal. | A hash chain of keys: a grant that was sent and never logged would give its readers the key of the next. |
| Partition keys leak. | The library hashes them under a key that never changes. | Nothing helps a Kafka producer, which picks the partition itself. |
| Plaintext gets out. | A record's bytes are private to `OutgoingRecord`, and every message of a topic passes `PublisherEngine.assign`. A client that has known a name as encrypted refuses it as anything else. | |

The price is that an idle publisher needs group 0, that publishers can read, and that a member's apps share one secret.

## The cipher

Microseconds for one encryption under a fresh key, in a plain loop on a busy machine:

| | 256 bytes | 1 KiB | 16 KiB |
|---|---|---|---|
| Tink's AES-SIV | 7.9 | 8.0 | 38 |
| Tink's internal AES-GCM with a given nonce | 2.4 | 2.0 | 5.1 |
| The JDK's AES-GCM, with a new `Cipher` | 5.4 | 2.6 | 6.4 |

AES-SIV is Tink's only public deterministic cipher. A message and its four deliveries would cost 40 microseconds with it, where a tenth of the clients' CPU is about 15.
So records are opened with Tink's AES-GCM, and sealed with the JDK's, which is what Tink itself calls. HPKE, HKDF and HMAC are Tink's.

## What failed

- Tink's internal class keeps one `Cipher` for each thread, and the JDK refuses to encrypt twice running with one key and nonce. The test of a resend threw.
- The first rule for grants asked whether the catalog could prove the topic's placement. That depends on how a replayer's ranges are cut, so new clients dropped a grant that the nodes had taken. Only the test on real processes showed it.

## What was tested

The patch's 19 tests pass. No other test has been run with it.

- Thirteen run on simulated time. They cover new and removed readers, resends across a change of key, spoilt and copied records, a forged grant, a trim, and a scripted recovery that loses a removal.
- Six run on seven processes. They cover the commands, a `grep` of every disk, an opened receipt in the Java verifier, Kafka's Java client, and a quorum that replaces a reader's or the owner's authority key.

## What is missing, in order

1. Format it, and get it through the lint build, which has not yet passed. Rebuild the console's bundles. Renew the vectors and the hashes of the formats, and run the whole check.
   Expect failures where tests know the columns of `topic list`, the demo's steps, or the governance log of `tally dev`.
2. Have somebody else attack it. Doubt most the lease in `KeyWatch`, the waiting in `SubscriberEngine`, and that every new profile gets its member's secret. The way in which a message's key is derived is our own arrangement of standard parts.
3. The second verifier's part compiles, and has never run. Its six vectors are written as code, and not yet generated. The demo's step and the shaded jar's copy of Tink have not run either.
4. Test it with several groups, a real recovery, faults under load, the gateway's retries, and the options `--earlier-authority` and `--trust-authority`. The simulator does not know it, and its keys come from `SecureRandom`.
5. A busy publisher in a following group may take ten minutes to notice a recovery of group 0. An owner that has lost its authority key can no longer change its topics' readers.
6. `tally bench --encrypted` is not built, so the cost in CPU and delay is not measured.

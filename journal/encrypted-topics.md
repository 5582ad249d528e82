# Encrypted topics

One `grep` of a rival's own disk printed a bank's payment. In this design clients seal each record, and nodes only keep two more kinds of governance record.

## The traps

| Trap | Answer | What lost |
|---|---|---|
| A quorum replaces a reader's or the owner's authority key. | A member's encryption key must be signed by every authority key that it has had. The first is in the exchange's hash, so every client has pinned it already. | Trust on first use: new apps have no memory. Keys in the roster: old exchanges have none, and a change of seat replaces them. |
| An app gets new keys. | Topic keys are wrapped for members. The member's secret comes with the credential, wrapped for the app. | Wrapping for each app: the owner would have to act for each of a rival's new apps, and would have only a credential to go by. |
| A publisher shows two readers two texts. | A record holds the hash of its message key, and a grant that of its topic key. | AES-GCM alone, which does not commit to its key. |
| A court sees one message. | Each message has its own key, from a keyed hash of its text and origin. | A key from the sequence number alone: a message that lost its number to another would share that one's key and nonce. A key from the salt alone: a rival could copy a salt into a record of its own, and ask to have that opened. |
| A resend has the same bytes. | Sealing is deterministic, and happens when the message gets its number. A resend is compared under each of the topic's keys. | Sealing when the app calls: it is either random, or shows which messages are equal. |
| A lying node holds a publisher on a retired key. | A lease of 60 s, from a quorum of the topic's own group, which each acknowledgement renews for nothing, as its batch names a governance height. A leader can name one that is 10 s old, so two minutes leave slack. | Polling: 15,000 clients would each ask seven members. A rule in the nodes: they would refuse a record that they had already seen. |
| Trimming drops the keys. | Grants are in the governance log, which is never trimmed, and which every group copies. | A key record in each partition. |
| A recovery loses a grant and keeps its messages. | Keys follow from the owner's secret. Its next grant hands out the seed of all the keys from before the recovery. Publishers stop until then, since the lost grant may have been a removal. | A hash chain of keys: a grant that was sent and never logged would give its readers the key of the next. |
| Partition keys leak. | The library hashes them under a key that never changes. | Nothing helps a Kafka producer, which picks the partition itself. |
| Plaintext gets out. | A record's bytes are private to `OutgoingRecord`, and every message of a topic passes `PublisherEngine.assign`. A client that has known a name as encrypted refuses it as anything else. | |

The price is that an idle publisher asks a quorum, that publishers can read, and that a member's apps share one secret.

## The cipher

Microseconds for one encryption under a fresh key, in a plain loop on a busy machine:

| | 256 bytes | 1 KiB | 16 KiB |
|---|---|---|---|
| Tink's AES-SIV | 7.9 | 8.0 | 38 |
| Tink's internal AES-GCM with a given nonce | 2.4 | 2.0 | 5.1 |
| The JDK's AES-GCM, with a new `Cipher` | 5.4 | 2.6 | 6.4 |

AES-SIV is Tink's only public deterministic cipher. A message and its four deliveries would cost 40 microseconds with it, where a tenth of the clients' CPU is about 15.
So records go through the JDK's AES-GCM, which is what Tink itself calls. HPKE, HKDF, HMAC and the AES-SIV in a grant are Tink's.
On a quieter machine, opening 1,000 bytes under a fresh key took 1.57 microseconds with Tink's class, 1.14 with a kept `Cipher`, and 1.49 with ChaCha20-Poly1305.

## What failed

- Tink's internal class keeps one `Cipher` for each thread, and the JDK refuses to encrypt twice running with one key and nonce. The test of a resend threw.
- The first rule for grants asked whether the catalog could prove the topic's placement. That depends on how a replayer's ranges are cut, so new clients dropped a grant that the nodes had taken. Only the test on real processes showed it.

## What two further readings found

The first draft passed its 19 tests. Two readers who had not written it then went through it as holders of two members' nodes, keys and apps.

| Finding | Now |
|---|---|
| The gateway kept unkeyed hashes of plain records in a register, which every member stores. A rival could test guesses at a payment. | The register's writes are encrypted under a key of the app's own. |
| After a member had changed a stolen authority key, and before it had announced a new one, an owner wrapped new keys for the stolen secret. | Only the present authority's key will do. A quorum can thereby block a change of readers that lists its victim, but it could stop the topic anyway. |
| A grant signed the topic's ID and not its name. In a second log a quorum could give a secret name the ID of a topic that a rival reads. | The name is signed. |
| A second log, or a lost branch, could show a new client the name as a plain topic. | A profile can list its secret topics. Nothing in the log can help, since the log is what lies. |
| A trusted authority key was not tied to a member. | It is given with the member's name. |
| `open` did not check the receipt, so a rival could pass one message off as the one in dispute. | It checks. |
| A resend was a conflict if another process had sealed the original under a newer key. | A conflict waits for a quorum's word on the keys. |
| One record with a made-up key's ID stopped all of a subscriber's topics while group 0 had no quorum. | After half a second, only its partition waits. |
| An idle publisher needed group 0, whatever its topic's group. | It asks the topic's group. |
| A following group's acknowledgements renewed the lease for ever after a recovery of group 0, which gives out heights again. | Any other height takes a quorum, and so do nine minutes. |
| The lease outlasted a suspended machine. | A leap of the wall clock ends it. |
| Any governance record made every busy publisher ask seven members. Any announcement made every client unwrap its keys again, and their number had no bound. | In group 0 the publisher reads on from one member. An authority key announces once, and only the owner's announcements count as news. |
| An opened receipt can show a text that no reader could open. | That stays, and the verifiers say so. They refuse a key for a plain topic, since a placement now says whether its topic is encrypted. To rule it out, the court would need the topic's key or a verifiable random function, which Tink lacks. |

A third reader found nothing that two members can do, and two more leaks to a quorum, both in `SecondGovernanceLogTest`. Signing the name was not enough: seeds and wrapped keys went by the topic's ID alone, which a second log can give to another topic.
They now go by its name and owner too. And `open` took receipts under retired keys, which their thieves can forge.

A fourth reader found the ID alone in one more place: a client kept each topic's keys under it. An app that had used a rival's topic, and was then shown a log that gives that ID to a secret topic, sealed its secrets under the rival's key.
Listing the topic in its profile did not help. A client now keeps keys by name and ID, and the same test class has the case.

## A reading after growth, cold history, compaction and groups

A fifth reader followed the guide on seven real processes, with the library, the commands, kcat and both verifiers, and then read the code as the holder of two members. It found no way to a key, and one way to plain text.

| Finding | Now |
|---|---|
| A Kafka app asked for `tallystick.encrypted=true`, a rival had made a plain topic of that name, and a gateway with `--common-topics '*'` said that the topic existed. Frameworks take that for success, and publish. | It is a `POLICY_VIOLATION`, also for the member's own plain topic, and for an unlisted rival's encrypted one. |
| An app whose profile listed a name as secret could create it as a plain topic. That took the name for ever, and the member's other apps would have used it. | It is refused. |
| An app that may not read was told that five members could grant it. | It is told that only the owner can. |
| The threat model left out frameworks' own topics, commits' metadata, tombstones, that a removed reader keeps the hash of partition keys, and that each growth shows more of Kafka's public hash. | It lists them. |

Two suspicions came to nothing. A grown partition's placement does say that its topic is encrypted, and its receipts open in both verifiers. And an idle publisher asks only the groups that the topic had when it was found,
which looked like an oversight. But a group that was added after a removal need not have that yet, so asking it would be unsafe.

## In the simulator

`--secrets` adds an encrypted topic whose owner keeps changing its readers, and one in four mixed seeds draws it. Its audit opens every record from the owner's authority key alone, by the reference and without any grant.
Tink's HPKE cannot be seeded, so the simulator wraps keys with Bouncy Castle's, which also shows that both speak RFC 9180. For the same reason a grant's earlier keys went from AES-GCM to AES-SIV.
The first 42 seeds, 30 of them mixed, found nothing. A later one found a fault of the audit: it expected outdated keys only once every member had enacted a recovery, where a quorum is enough. A run in which a recovery loses decisions ends there, so `EncryptionThroughOutagesTest` has that case on real processes.

## What it costs

`./tally bench` with peak.yaml cut to 40 s, `--scale 0.04 --client-scale 0.05 --share-verification`, on 12 cores that nodes and clients shared. One run each.

| Version | | p99, ms | Brokers' CPU, s | Clients' CPU, µs a message | Clients' allocation, KB a message |
|---|---|---|---|---|---|
| First | plain | 106 | 180 | 222 | 49 |
| | encrypted | 113 | 176 | 248 | 92 |
| Without copies, and with a kept `Cipher` | plain | 177 | 185 | 213 | 44 |
| | encrypted | 157 | 187 | 243 | 68 |

The delay and the brokers' CPU are within the noise. The clients' CPU rises by 12 to 14%, where a tenth was the aim.
The guess that the copies were the cost was wrong: halving the extra allocation gained nothing that these runs can show. In a warm loop a message and its four deliveries take about 9 µs, against 30 here.
A profile of the clients gives encryption 12.7% of their CPU, and no part stands out: hashing 1.7%, AES's key schedule 1.3%, AES-GCM itself 1.9%, and finding each key's `Mac` in its thread 0.9%. The rest is the JDK's set-up of a cipher, with cold caches.
One `Mac` for each thread might save a sixth of that, and was not tried. A real gain needs a cipher without set-up, such as one native call for each record.

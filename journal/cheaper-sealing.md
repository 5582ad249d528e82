# Cheaper sealing

**Problem.** Encrypted topics added 12 to 14% to the clients' CPU, where a tenth is allowed. Encryption was 12.7% of the clients' profile. **Without the look-ups that were then removed, the last profile gives about 10.5%, which adds 12%. So the aim is still missed.**

| Tried | Result | Kept |
|---|---|---|
| One HMAC engine for each thread, keyed anew for each use (`HmacKey`) | Tink keeps one for each key and thread, in a thread-local table with an entry for every key, and its interface needed the message copied behind its origin. Keying anew takes 0.4 µs with the hash. The gain was not measured by itself. | Yes |
| A subscriber keeps its topic's keys at hand, and tries the latest key first | Those look-ups had been 1.3% of the clients' profile. | Yes |
| AES-GCM from the native provider that makes the signatures | *Wrong guess:* that the JDK's tables for expanding a key are cold, and so most of the cost. Taking turns every 67 ms within one run, the JDK's cipher had 3.3 parts of the profile and the native one 3.6. Warm, both take 0.8 to 1.0 µs for 1 KB. | No |

What is left is a key for each message, derived and expanded once for the publisher and once for each of four subscribers: 7% in AES-GCM and 3% in HMAC. In a warm loop that is about 8 µs, or 7% of what a plain message costs.
One key for a slice would not help, since a slice holds one message. One key for many messages would, but showing one to a court would then open the others.

## A further look

After other savings in the client, encryption was 13.7% of its profile, which adds 16%. That was peak.yaml cut to 40 s, with `--scale 0.04 --client-scale 0.05 --share-verification`, on ten crowded cores.
There the clients of one process check each certificate once between them. Where each checks for itself, as separate apps do, encryption was 3.8% of the profile, at a tenth of that scale. Each is one run.

| Part | Share of the clients' profile, % |
|---|---|
| AES-GCM, of which setting the key up is a third | 7.4 |
| Deriving the message's key | 2.5 |
| Its salt, at the publisher | 1.3 |
| Its hash, which commits to it | 0.6 |
| Look-ups, decoding and resends | 1.9 |

Three designs were weighed against that table, and none was built. The share would have to fall to 9%.

| Design | Estimated share | Why not |
|---|---|---|
| One SHA-256 in place of the HMAC, and no associated data, since the key is bound to the origin already | 11% | It still misses, and changes a format that four programs implement. |
| ChaCha20, which has no set-up, with the salt checked again as its tag | 13% | Each reader would hash the whole text, which costs about what AES-GCM does. |
| ChaCha20 with no tag, since the certificate covers the record | Under 9% | A quorum could flip the bits of an amount. |

**Garbage.** At 50,000 a second on an idle machine, one run of ba544d2fa allocated 63 KB for an encrypted message, against 30 for a plain one. An allocation profile at 4,000 a second found 21 KB in encryption's own code, for one sealing and four openings.
The opened texts were 5.7 KB, the JDK's set-up of AES-GCM for each opening 5.1, and views of buffers, encoded origins and the sealed text about 1.2 each. So no one place could spare more than a tenth of the whole, and nothing was changed. The other 12 KB were not traced.

On an idle machine of 32 cores, with all 17,200 clients at 50,000 a second, one run was far worse than that profile. The clients took 186 µs a message against 135, and the p99 was 179 ms against 34. A node took 45.5 µs against 44.3.
Sealing accounts for about 21 of those 51 µs. **The rest is not explained.** One lead, from reading alone: a client drops the governance log after its first replay, and a publisher of an encrypted topic replays it again within seconds of any later batch there.
In that run each replay holds 400 grants. To test it, profile the clients in such a run, and look for `GovernanceReader`.

**Found on the way.** If an application had already used the native provider's shared instance, that lacked the Ed25519 key factory, and the library silently fell back to portable signatures: 203 µs for a check, and 32 µs in place of 9 to sign.
The library now makes an instance of its own.

# Cheaper sealing

**Problem.** Encrypted topics added 12 to 14% to the clients' CPU, or 30 µs for a message and its four deliveries, where a tenth is allowed. In a warm loop, sealing or opening 1 KB takes under 2 µs. The rest was cold memory.

| Change | Why |
|---|---|
| One HMAC engine for each thread, keyed anew for each use (`HmacKey`) | Tink keeps one for each key and thread, in a thread-local table with an entry for every key. Keying anew takes 0.4 µs with the hash. Tink's interface also needed the message copied behind its origin. |
| AES-GCM from the native provider that already makes the signatures | Each message has a key of its own, and the JDK expands a key in Java, with tables and 1.7 KB of garbage. Warm, the two are equally quick: 0.8 to 1.0 µs for 1 KB. Where the provider cannot load, the JDK's is used. |

The bytes are the same as before. Tink still wraps and derives the keys.

**Found on the way.** If an application had already used the provider's shared instance, that lacked the Ed25519 key factory, and the library silently fell back to portable signatures: 203 µs for a check, and 32 µs in place of 9 to sign.
The library now makes an instance of its own.

# Cheaper tags

**Problem.** A publisher makes seven tags for each slice, and each node checks one. With HMAC-SHA256 that was 2.8 us a message in clients and 0.6 at each node, of 123 and 48.
HMAC hashes four blocks for a message of 32 bytes, and the JDK has no cheap way to keep the two that depend only on the key.

**Decision.** A tag is SipHash-2-4 with 128 bits of key and of output, from Bouncy Castle. It is a pseudorandom function for short inputs, which is all that a tag needs.
Nothing relies on its resistance to collisions: whoever holds the key can tag any slice anyway, and the input is already a SHA-256 hash. Tags are never stored, so only the wire changes.

| Tag | Time | Garbage | Why not |
|---|---|---|---|
| HMAC-SHA256, keyed anew for each tag | 334 ns | 96 bytes | |
| **SipHash-2-4-128** | **72 ns** | **none** | |
| HMAC with a keyed `Mac` for each app | | | [Slower](tags-in-place-of-signatures.md), since its state is cold. |
| One block of SHA-256 over key and digest | not built | | It would cost about as much as SipHash, and be a construction of our own. |
| AES-CMAC | not built | | Each key needs 176 bytes of round keys, or a new expansion for each tag. |

The times are from `tools/format-bench`, old and new side by side on a busy machine. The key is now two longs in place of three objects, which also saves cache misses.

**Cost.** A key has 128 bits and not 256, which matches X25519, from which it comes. The threat model now assumes SipHash in place of HMAC.

# Thousands of TLS identities in one process

## The problem

Every node and app must prove an Ed25519 key that the roster or a credential names. The peak workload has 17,200 apps,
about 9,000 to a load process, and in the worst case all connect to one node.

## Choices

- **The identity key signs a TLS key, instead of being one.** The keys that sign votes and slices then sign only our own
  byte strings, which name their purpose, and we do not depend on which TLS libraries take Ed25519 certificates.
- **One TLS key and one client context for the whole process.** Each identity has only a certificate, chosen for each
  handshake. A context for each identity was not built or measured.
- **TLS accepts any one certificate, and we judge it afterwards,** before any frame passes. Judging it inside the handshake
  leaves the other end with a bare alert, and "wrong exchange" is a mistake that people will make.

## Measured

One client process against one real node, over loopback. The machine's 32 cores had a load of 58 to 154 from other work,
so the times are high and noisy.

| Run | Connections | Time | Client CPU | Node CPU | Node memory |
|---|---|---|---|---|---|
| First version | 18,104 of 19,000 tried | 18.7 s | 71.3 s | 45.4 s | +759 MB |
| The same, under the flight recorder | 9,000 | 12.7 s | 36.3 s | 31.3 s | +356 MB |
| Without certificate compression | 9,000 | 8.1 s | 25.6 s | 19.8 s | +318 MB |

The other 896 were told that the node held its limit, and the node carried on. The profile of the second run showed
`Deflater.init`: Netty compresses certificates unless told not to, which gains nothing for ours and lets a stranger feed
a decompressor. The last two runs differ by more than that can explain, so take the gain as unmeasured. In the last run
the JIT compiler took 48% of the node's samples, BoringSSL 15% and our checks of the claim 14%. The guess had been that
cryptography would dominate; for a storm of this size it is a cold JVM.

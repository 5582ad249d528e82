# Cheap clients

**Problem.** With all 17,200 clients and `--share-verification`, the load processes took 360 µs for each message (one publish, one
acknowledgement, four deliveries), on the cores that the brokers need. Without sharing, signatures cost several times that.

Figures come from profiles of `peak.yaml`, cut short, on a 32-core machine that was also building. They are single runs, and the
sockets, the codec and the generator were improved at the same time, so only the rows are comparable.

| µs for each message | Before, 20,000 msg/s | After, 50,000 msg/s | After, 40,000 msg/s |
|---|---|---|---|
| Checking proofs | 58 | 11 | 17 |
| Decoding, with the records' hashes | 34 | 12 | 15 |
| Timers, and what they start | 13 | 6 | 7 |
| Signing and tags | 24 | 13 | 19 |
| Garbage collection | 39 | 12 | 7 |
| Everything, with sockets, TLS and the generator | 360 | 126 | 159 |

The run at 50,000 was overloaded, so more shared each read and each signature. The one at 40,000 used ZGC. Later runs gave 144 at 50,000, and
175 and 215 at 30,000, where less is shared. The aim was 90. What is left is
46 µs of system calls and TLS, one signature, and cache misses spread thin: each client is cold when its message comes.

A message also allocates about 39 KB in the load processes, by estimate mostly copies of the payload and of the votes. That was left, and the load processes
were given a larger young space instead: with 680 MB they paused for 8 to 27 ms every two seconds at 25,000 msg/s. With 3 GB, at 30,000, they
paused every eight seconds: for 34 to 107 ms at first, much of it in page faults, and for 12 to 37 ms once the heap was touched in advance.

## A vote is checked once

Few signatures were being checked. The time went into five envelope paths for each proof, hashed only to find the signature in the cache.
`Votes` now stay encoded, and `ProofCache` keeps each member's valid vote on recent bundles, so a further batch costs its own path and five
comparisons.

It keeps the bytes, and not just "this root is certified". That would be a little quicker, but a liar could then send a known root with
rubbish for votes, and the publisher would hand out a receipt that nobody else can verify. Keeping whole certificates would not do either:
each member picks its own five votes.

Threads meet a new envelope at the same moment, and each used to check it. Now they start at different votes, and wait for a check that is
under way.

## Timers

A publisher set two timers of 300 ms for each publish, and they rang long after the acknowledgement. At three messages a second that is
about one wake-up for each message. An acknowledgement now cancels them, and the thread's own timers are shared and never cancelled (`Timers`).

## A busy publisher's pace

A request costs a signature and a packet at both ends. While requests are out, the next waits a twelfth of what acknowledgements take beyond the
quickest, from 1 to 4 ms. By arithmetic that saves little at 3 messages a second for each publisher, and over half at 1,000. The saving was not measured by itself.

*A wrong guess.* The first version waited a sixteenth of the whole time, up to 8 ms, and so took distance for load. With it, and other changes, `hot-partition.yaml`
had a median of 119 ms and a p99 of 128, against the baseline's 111 and 123.

## Without shared verification

`peak.yaml` at 5,000 msg/s with all clients. Half the subscribers, chosen at random, used each rule. Counts are over 671,000 deliveries.

| | Signatures checked for each message |
|---|---|
| Publisher | 5, or about 290 µs |
| Subscriber, all 2f + 1 signatures (the default) | 4.73 |
| Subscriber, its member's word and f signatures (`withFewSignatureChecks`) | 1.91 |

The whole run cost 1,776 µs a message, and two thirds of the profile was Ed25519. A sparse reader meets each envelope once, so caching saves only
a fifth. A busy one is bounded by the rate of envelopes, not of messages. One range in seven was a checkpoint, which costs as much and carries nothing.

- **Fewer signatures for subscribers.** An honest attestation means that the batch is committed for good, so f + 1 members are enough for P2 and P3,
  and the authenticated member that serves the range is one of them. It is an option and not the default, because it accepts a certificate with a forged
  signature among the unchecked ones, and lets three liars invent a message where otherwise it takes five.
- **Not for publishers.** P1 asks for 2f + 1, and a receipt must convince a third party.
- **Checking only the last certificate of a run** was counted and not built. Only 4% of the checks (7% with the option) were for a partition that had
  already delivered in the same read.
- **Faster libraries.** Tables for the seven fixed keys should win on paper, but the Java libraries that keep any are slower than native code without:
  Corretto 47 µs, Bouncy Castle with a decoded key 108 µs, i2p's EdDSA with its tables 179 µs. None of the three verifies in batches.

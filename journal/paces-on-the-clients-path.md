# Paces on the clients' path

**Problem.** At 50,000 messages a second a node's client threads and readers take 10.5 µs a message, and the clients 125. The aims were half of the first, and 85. [One frame for a wave](one-frame-for-a-wave.md) left open whether longer gaps between
requests and frames would get there. **They do not, and both aims are missed.**

## Longer gaps

The host was too busy to compare one run with another. So one run changed its settings every second, in a cycle of seven, and each figure is the median of nine or ten such seconds.
It had 15,000 encrypted messages a second on 12 cores, with 480 publishers and 60 subscribers, so that a client has about the traffic that it has at 50,000. Differences under 5% are noise.

| Setting | Requests a message | Frames a message | A node's client threads, µs | Clients' threads, µs | Mean delivery, ms |
|---|---|---|---|---|---|
| As shipped | 0.85 | 1.25 | 10.6 | 138 | 14.0 |
| 4 ms between a publisher's requests, not 1 | 0.75 | 1.28 | 9.9 | 135 | 14.6 |
| 8 ms | 0.65 | 1.28 | 10.1 | 136 | 17.0 |
| 8 ms between a subscriber's frames, not 3 | 0.86 | 1.25 | 11.5 | 144 | 15.4 |
| 17 ms | 0.86 | 1.09 | 12.2 | 138 | 20.1 |
| A node looks at its clients' sockets every 4 ms, not 1 | 0.86 | 1.26 | 9.5 | 134 | 15.9 |
| The clients' threads do | 0.73 | 1.26 | 10.0 | 122 | 18.2 |

None is kept. A gap joins only the requests of busy clients, whose state is in the cache and who are cheap anyway. The dear ones are those that send or get less than one message in a wave.
Reading the sockets once for each wave, just before the relays leave, could have the sixth row's gain without its delay. That is at most 1 µs of a node's 65 at this rate, and less at higher ones, so it was not built.

## Where the time goes

From a profile of the same shape, not encrypted.

| A node's client threads and readers | Share | Clients | Share |
|---|---|---|---|
| `send`, `recv`, polling and waking | 33% | `send`, `recv`, polling and waking | 27% |
| TLS, of which the cipher is a fifth | 15% | TLS | 8% |
| Handing a wave's batches to connections, and encoding them | 18% | Signing and tags | 12% |
| Decoding, hashing and checking requests | 12% | Decoding and hashing | 9% |
| Admission | 7% | Checking proofs, with shared signatures | 10% |
| Reads for resends | 5% | The generator | 8% |
| The store's own work, which a reader does if it comes first; the rest | 10% | The engine; the rest | 26% |

In the clients no function of ours has over 1%. TLS and the engine are mostly first touches of a connection's cold state. Half of the node's part is the kernel and TLS, for 0.85 requests and 1.25 frames a message, so it cannot be halved while each client has its own connection and gets each wave at once.
Encoding a batch once for all its subscribers would gain nothing here: four subscribers on seven nodes means that a node seldom has two.

## Small changes

| Change | By itself |
|---|---|
| A digest and a publisher ID encode into an array of their own size. | About 3 KB less garbage of 33 for a message, by the allocation profile. |
| The table of partitions' hosts grows with the number of topics. A subscriber of 120 partitions kept missing in its 64 places. | 0.8% of the clients' profile became 0.3%. |
| `DeliveryJoiner` with a list and a primitive map in place of a linked map. | Nothing: 0.7% both ways. Taken back. |

## Without shared checks

At 15,000 a second with all clients, a message costs about 20 checks of 45 µs (calculated): 4.7 for its publisher, 12 for its subscribers, and 2.4 or more for checkpoints. Over 90% of a check is in the library's assembly for the curve.

| Option | Why it was not built |
|---|---|
| Chain each envelope to the last, so that five signatures cover several waves. | It helps only a subscriber whose frames wait for several waves. |
| Hold a checkpoint back until the partition's next messages, whose certificate covers it. | About a tenth with the benchmark's retention of 40 s, and nothing with 30 days. A standby could prove the checkpoint, so the races would have to go by offsets. |
| Take the serving member's TLS for its signature. | It saves a fifth, but a certificate with a wrong signature would pass. |
| One aggregated signature | It needs curve arithmetic of our own. A pairing costs more than five checks. |

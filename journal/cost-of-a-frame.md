# The cost of a frame

**Problem.** At peak a message is about six small socket writes and as many reads, on 17,200 connections that are mostly
idle. With all clients at 10,000 messages a second, writing frames was the largest item in the brokers' profile: 2.3 of 12.4
cores, 1.6 of them inside `send`. That is about 30 µs a call.

All figures are from a 32-core virtual machine that other work kept busy. Variants ran side by side at the same moment, so
compare within a table and not between tables.

## Where it goes

`FrameBenchmark` (in `transport`'s tests) sends 1 KB frames on 8,000 connections at random, and answers each. With kernel
stacks, 59% of the answering thread's time was in the kernel, and no function but the wake-up had over 3%. The cipher itself
had 1%. A frame is a long series of cache misses on its connection's state, and a wake-up, which in a virtual machine is an
interrupt through the hypervisor that the *sender* pays for.

| CPU for one frame in and one out, last three rounds | |
|---|---|
| Netty's `SslHandler` on epoll (before) | 23.0 to 27.4 µs |
| The same on io_uring | 21.1 to 31.0 µs |
| The TLS engine driven directly, on epoll (kept) | 20.2 to 24.5 µs |

In two other pairs, before and after were 35.3 and 30.3 µs, and 29.9 and 26.2.

## Kept

- **No `SslHandler`, and no buffer for each connection or frame.** Netty still owns sockets and loops. Its pipeline has one
  handler, reads land in buffers of the loop, and a write is one `wrap` and one `send`. That is 11 to 14% less. What waits
  for a frozen peer is now the same heap arrays that the other peers got, not an encrypted copy for each.
- **Naps.** A loop with over two events a millisecond polls once a millisecond. It adds half a millisecond to a hop on
  average, only under load, and never to bulk or between nodes. The microbenchmark cannot show the gain, as its frames come in
  bursts anyway. With both changes, the brokers' `send` took 1.7 cores at 25,000 messages a second, where it had taken 1.6 at
  10,000.
- **Proposals and relays share a beat and a receiving thread,** so the two wake a peer once. It was not measured alone.

## Tried or weighed, and dropped

- **io_uring** saves system call entries, which were 1% of the time. The TCP work is the same.
- **Huge pages for `malloc`,** which holds BoringSSL's state: 28.7 µs with, 28.7 without.
- **Reno in place of this kernel's BBR:** nothing for small frames (29.8 against 30.3 µs), and 209 against 269 µs to send
  300 KB. It would help only on loopback, and overrule an operator's choice for real distances.
- **Writing to peers from the calling thread.** It was not built. It would save one wake-up in 13 for each envelope, and put six
  sends on the disk thread or the replica's, which are the serial ones.
- **One thread for votes in and out.** It was not built. The receiving thread sleeps most of the time, so it would have to be
  woken all the same.

*Wrong guess:* that the libraries were most of the cost, and that a frame could be made several times cheaper. About 63% of
what is left is the kernel's and 14% BoringSSL's. Only fewer frames can give much more.

## `SslHandler` again, end to end

The figures above come from a microbenchmark, and a record loop of our own is code that every auditor must read. So we set a rule before measuring: the loop
stays only if it saves more than 5% in a whole run. Commit `0b81ffa3` puts `SslHandler` back with the same bounds (paced handshakes, one chunk under way for each
connection, small reads once paused connections hold much), and passes the same tests. It is about 125 lines shorter.

It ran in turn with its parent `bc69e7ce` on a 32-core machine that ran nothing else, with seven nodes and `--share-verification`. No run had a violation,
a failed message or a leader change. The runs are in order, and the first pair waited most for the host's cores (about 60 s, against 2 to 10).

| `peak.yaml --scale 0.08` | Brokers' CPU, s | Clients' CPU, s | Delivery p50, ms | p99, ms |
|---|---|---|---|---|
| Our loop | 998, 904, 916 | 438, 415, 414 | 22.8, 20.9, 21.9 | 37, 32, 67 |
| `SslHandler` | 1,043, 996, 995 | 470, 459, 455 | 26.9, 21.5, 21.4 | 139, 35, 35 |

| `firehose.yaml --scale 0.16 --skip-read-back` | Brokers' CPU, s | Clients' CPU, s | Delivery p50, ms | p99, ms |
|---|---|---|---|---|
| Our loop | 314, 275, 284 | 55, 48, 50 | 17.8, 16.6, 17.0 | 25, 23, 23 |
| `SslHandler` | 312, 291, 285 | 54, 51, 51 | 17.4, 16.9, 16.3 | 25, 23, 22 |

**Our loop stays, and that commit is reverted.** At peak, by the medians, it saves 8% of the brokers' CPU and 10% of the clients'. Of both together it saved
5%, 9% and 8% in the three pairs, and its worst run (1,436 s) took less than `SslHandler`'s best (1,450 s). Latency shows no difference beyond the noise, and
neither does the firehose, whose frames are large. This scale keeps all 17,200 clients at a twelfth of the rate, so frames are small and many. At full rate
the share may differ, and that was not measured.

## Handshakes

A handshake costs the listener 0.7 to 0.9 ms. About 45% is TLS, and 40% the two Ed25519 checks of claim and credential, half
of that for showing that the app's key has prime order. Pacing the accepts did not bound this, as a caller can be let in and
speak later, and one address could fill the queue for all. Now the *steps* are paced (`HandshakeScheduler`), origins take turns,
and a caller that has hung up while it waited costs no cryptography. Banning addresses for failed handshakes was rejected:
honest apps share addresses, and after a power cut their handshakes fail in crowds too.

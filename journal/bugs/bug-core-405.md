# CORE-405: on a line of 256 kbit/s, a publisher with a megabyte to send stops making progress

A model that tested the core and had not written it found this, on four unchanged nodes and separate client processes.

**The promise.** C1 says that a publisher retries through any fault until it has a receipt, and C6 that every future ends once a quorum is reachable. `HedgeDelay` says that its times are enough for 250 kbit/s.

**How it showed.** `tally publish --timeout 3600` sent 1,000 lines of 1 KB over 256 kbit/s, which carries them in 31 s. All nodes were well. After 330 s only 64 lines were logged, although the client had kept the line full and sent 10 MB. A single message of 1 MB was not logged either. About once a minute the client left a member because "the other end closed the connection". The single message was stuck in 3 of 3 runs. The small lines were stuck in 2 of 3, of which one had 3,000 lines, and in the third they took 137 s. Over 1 Mbit/s, 3 MB got through in 58 s. The kernel's token bucket shaped the client's line, in a network namespace of the test's own, with a queue of 100 ms.

**The control.** Over 20 Mbit/s both inputs were acknowledged in 2 s.

**The cause, from reading.** `Sender.transmit` packs up to 1 MiB of slices into one frame, and `SendController` starts with its full window. While that frame is on its way the member cannot answer a ping, so `PublishHedge` sends all of it to further members over the same line. Each copy then takes over a minute, and a node closes a connection whose large frame is unfinished after `LARGE_FRAME_TIMEOUT_MICROS`, which is 60 s, however steadily it arrives. The window shrinks only at an acknowledgement, so every try is like the last. Smaller requests after a failure, and no whole hedges on a line that is known to be slow, would let it through.

**Fix.** The transport lets a frame go on for as long as each minute brings 128 KiB of it.

**Tests.** `SlowFrameTest`. `SlowUplinkTest` shows that the publisher gets through when nodes do not hang up. Its marked case had scripted nodes hang up after a minute, which no node does any more, and is gone.

**Cost.** An app can hold its member's share of the memory for frames for longer, at 18 kbit/s for each frame. It could already do so by connecting again.

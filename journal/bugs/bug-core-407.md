# CORE-407: a subscriber never gets past a batch that takes over a minute on its line

A model that tested the core and had not written it found this, on four unchanged nodes and separate client processes.

**The promise.** C12 says that a subscriber gets every acknowledged message in the end. No user document names a least speed for its line.

**How it showed.** A topic held one message of 1 MB, and all nodes were well. Over 128 kbit/s, which carries it in about 65 s, `tally subscribe` had printed nothing after 330 s. It went from member to member, and called each frozen or down. It showed in 3 of 3 runs. In one run over 64 kbit/s, a reader of messages of 1 KB got 64 of them in 240 s. The kernel's token bucket shaped the client's line, in a network namespace of the test's own.

**The control.** Over 512 kbit/s it was printed after 33 s.

**The cause.** The transport ends a connection whose large frame is unfinished after `LARGE_FRAME_TIMEOUT_MICROS`, however steadily it arrives. `HedgeDelay.allowLongerMessages` stops at the same minute, and the next member sends the batch from its start. A batch may have 2 MiB, and other members' publishers decide that, so by calculation any reader below about 280 kbit/s can be stopped.

**Fix.** The transport goes by a frame's pace, as in [CORE-405](bug-core-405.md), and the client's allowance for a message that keeps arriving grows to ten minutes.

**Test.** `SlowLineTest#aMessageThatTakesOverAMinuteGetsThroughToo`.

**Cost.** A liar that trickles an answer keeps its connection for ten minutes, and not one. The client still asks others meanwhile.

**That was not enough.** [A model that tested the fix](../checks/testing-rot-in-a-journal.md) sent 1 MB over 128 kbit/s twice. Once it came after 149 s, and once not within 330 s.
In that run the reader left members 28 times, the last because another had proved a greater height.

**The second cause.** The client sees a message grow only by whole TLS records of 16 KiB. It allowed 1 s for the first and 2 s for each further one, and at 128 kbit/s one takes a second. A member that missed those times counted as frozen, so the next got no longer.
It was also kept as a standby, where it went on sending its copy over the same line.

**The second fix.** A part from a member that was left for its silence shows that the line is slow. That connection is closed, and the next member gets longer. From then on a part may take twice the longest gap that was seen, up to 20 s.
`SlowLineTest#soDoesOneWhosePartsComeSecondsApart` fails without that. A member that truly freezes on such a line is noticed that much later.

Four real nodes served 1 MB to `tally subscribe`, through a token bucket with queues of 50 ms to 2 s. Much of the time still goes to the tries of 2, 8, 32 and 128 s that are cut short.

| Line | Before | After |
|---|---|---|
| 512 kbit/s | 49 s | 37 s |
| 128 kbit/s | 121, 148 and 152 s | 124, 126 and 136 s |
| 64 kbit/s | Nothing in 330 s or in 600 s, with 30 and 56 changes of member | 334, 336 and 348 s, with five |

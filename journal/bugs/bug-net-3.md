# NET-3: a subscriber on a slow line never got past a large message

**How it showed.** At 0.5 Mbit/s a subscriber downloaded the start of a message of 1 MiB again and again, and called each member frozen in turn.

**Cause.** A link counted as heard only when a whole frame had arrived, and pongs wait behind the frame. A standby's proof then won after 0.2 s, and the link's own check closed it after 10 s.

**Fix.** The transport reports each 8 KiB of an unfinished frame. A link that is receiving is not closed for silence for another minute. Each member that is left in the middle of a message gives the next longer
for one: 2 s, 8 s, 32 s, and then the minute that the transport allows a frame. A liar can trickle a frame too, so the first member gets nothing extra, and the extra is taken back as soon as the next delivers promptly.

**Sibling.** If the same client published, its acknowledgements waited behind the message too, and its publisher moved the route each time. It now leaves a new member that is sending a long message alone for as
long, and 2 s more. Its hedges get its slices logged meanwhile.

**Test.** `SlowLineTest`, in simulated time. The reproducer on real nodes behind a narrow link, `SlowSubscriberLineTest`, passed once on the fix and was not kept. The case was not rerun with the command line behind `tc`.

**Cost.** A second liar in a row can hold a subscriber for 2 s. On a slow line, about 10 s of download are wasted before the first large message.

**Second reading.** The change was read for siblings and new faults, and none was found. No further test was written.

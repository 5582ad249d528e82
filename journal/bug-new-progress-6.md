# NEW-PROGRESS-6: on a very slow line a publisher never gets a large message out

This is open. It is a sibling of [NET-2](bug-net-2.md).

**How it shows.** In a model in which a publisher's connections share 250 kbit/s, a message of 1 MB that needs 32 s was not logged in ten minutes. From 1 Mbit/s up, one or eight such messages took less than four times what their bytes need.

**Cause.** Pings wait behind the message, so the member seems silent, and `PublishHedge` sends copies to others, which share the line. By our reading the links are then closed for their silence before any copy has crossed.

**What was tried.** In the model, nodes sent a pong for each 8 KiB of an unfinished frame. From 500 to 2,000 kbit/s about three copies went all the same, because a late slice is hedged even if its member answers, and P6 needs that.
A fix needs the client to know how much of its own sending is still queued.

**Test.** `SlowUplinkTest#aMessageGetsOverAVerySlowLineToo`.

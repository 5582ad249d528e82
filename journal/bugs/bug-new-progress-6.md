# NEW-PROGRESS-6: on a very slow line a publisher never got a large message out

It is a sibling of [NET-2](bug-net-2.md).

**How it showed.** In a model in which a publisher's connections share 250 kbit/s, a message of 1 MB that needs 32 s was not logged in ten minutes.

**Cause.** Pings wait behind the message, so the member seemed silent, and its link was closed after 10 s, before any copy had crossed. Meanwhile each hedge queued one more copy for a standby, up to 32 MB for 4 MB of messages, and the client then moved to a link that was full of them.

**Fix.** Once a link in use has been dropped for silence with slices in flight, the next gets longer, in proportion to the bytes in flight. That holds only while its ping is unanswered, and ends with a prompt acknowledgement of a large slice.
Hedges go out as before, and a standby's acknowledgement still moves the client at once, so a silent member gains nothing by it (P6). And while much is in flight, a connection gets no second copy of a slice until its member has said something.

An earlier try had nodes send pongs during a long frame. It failed, because a late slice is hedged even if its member answers.

**Test.** `SlowUplinkTest`. From 150 to 8,000 kbit/s, messages take less than four times what their bytes need, since the hedges still share the line. It has not been run on a real shaped line.

**Cost.** A client that may use only one member, and whose connection goes dead without a sign twice in a row, waits 128 s or more for each megabyte in flight before it makes a third.

**Second reading.** By reading only: a slice that a member drops in silence is sent again, since the pong of the member in use lets the next copy through, and a standby that says nothing is closed as idle. `SlowUplinkTest` keeps its bound.
The longer wait ends only with a slice of about 20 KB or more. So for a client that sends only smaller ones, the two dead connections under Cost may be any time apart.

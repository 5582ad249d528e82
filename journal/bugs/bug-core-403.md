# CORE-403: a running client gives a topic's old readers and retention for ever, and finds a deleted topic

A model that tested the core and had not written it found this, on four unchanged nodes and separate client processes.

**The promise.** G3 says that a decision takes effect with its last approval. client.md tells an app to call `topic(name)` and check `owner()`, `retention()` and `access()` before it uses a topic, and says that the call replays the governance log.

**How it showed.** A client called `topic` once for each of three topics. A quorum then opened the first to all readers, cut the second's retention from 30 days to an hour, and deleted the third. Thirty seconds later the same client still said that only its own member could read the first, that the second kept 30 days, and that the third existed. Nothing marks these answers as stale. So an app that checks the readers before it sends something private is told a falsehood. A new client gave the right answers. It showed in 2 of 2 runs, with no fault.

**The control.** A running client that had not asked about those topics before gave the right answers.

**The cause.** `TopicDirectory.findProven` answers from the map `used` whenever that holds a whole `Topic`. Only a growth or a recovery ever touches the entry, and a growth keeps its old terms. By the code, the count of partitions is stale too while the client has no connection, as in CORE-404. `Register` makes the same call for every operation, and needs only the layout, so it should not pay for a fresh answer.

**State.** It is [CONN-306](bug-conn-306.md), whose page has the fix and its tests.

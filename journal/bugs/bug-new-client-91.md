# NEW-CLIENT-91: a lost checkpoint stops a subscriber whose messages are all kept

**How it shows.** A tester of the last fixes saw it on real processes, with three subscribers of three. Each had read one message. Recovery 1 lost the next, and recovery 2 brought that back.
Both kept the message that had been read, yet each subscriber stopped with `DIVERGED`. Nothing wrong was delivered.

**Likely cause.** A subscriber's place in the chain moves past checkpoints too, which hold no message. If one is written between the two recoveries, the second loses it. So the chain hash that the subscriber holds is really gone, though no message is.
With scripted members the error comes with that checkpoint and not without it. The runs on real processes were not traced, so it is not confirmed that they had one.

One recovery is enough, if it loses nothing but a trailing checkpoint.

**Fix.** The `Cursor` also remembers its last batch with a message. If the signed bases give up its head and not that batch, it goes back there and subscribes anew.
A start or a saved position that itself names a lost checkpoint still ends with `DIVERGED`. It holds no earlier hash, so nothing shows that the messages before it were kept.

**Test.** `LostCheckpointTest`.

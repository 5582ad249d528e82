# NEW-CLIENT-91: a lost checkpoint stops a subscriber whose messages are all kept (open)

**How it shows.** A tester of the last fixes saw it on real processes, with three subscribers of three. Each had read one message. Recovery 1 lost the next, and recovery 2 brought that back.
Both kept the message that had been read, yet each subscriber stopped with `DIVERGED`. Nothing wrong was delivered.

**Likely cause.** A subscriber's place in the chain moves past checkpoints too, which hold no message. If one is written between the two recoveries, the second loses it. So the chain hash that the subscriber holds is really gone, though no message is.
With scripted members the error comes with that checkpoint and not without it. The runs on real processes were not traced, so it is not confirmed that they had one.

**What was tried.** Nothing, as it was found too late. The subscriber could go back to its last batch with a message, and judge that one.

**Test.** `LostCheckpointTest#evenIfItHasPassedACheckpointOfTheFirst`, which is marked as expected to fail.

# Two of the simulator's checks objected to what the protocol allows

Fresh seeds on 9eaaaac1 found both. Neither was a bug in the product, and no limit changed.

**Seed 3100433** with `--rosters --politics --amnesia --clocks-apart` broke `LIARS_CANNOT_HARM_A_STANDING`. That check excuses an accusation for half a second after the leader last had an uncertified
proposal from the time of the accidents. The leader still had one, which filled its window of 329 bytes. But the check looked for such proposals at random gaps, and had not looked for 504 ms.
It now looks at every heartbeat.

**Seed 3300261** with `--politics` broke `NO_CONFLICTING_VOTES`. A member prepared one twin's batch at height 1, let go of it after a restart, restarted again, and was shown a quorum's lock on the other twin's chain
at height 2. It resumed from that lock, and voted for it. Lemma 1 of the [protocol](../../docs/reference/protocol.md#why-it-is-safe) has always allowed for a replica that has let go of its batch, but the check knew only the turn to a certified chain.
The two votes are at different heights, so they are no evidence against the member. The check now allows the turn only in a member's first vote in that view after a restart, above its last vote, and to a leaf that a quorum has prepared.
The lemma had said that the replica goes on *above* that leaf, where it may also vote for the leaf itself. Its proof now goes by the times at which leaves were prepared, which covers both.

**Second reading.** By reading only. The check of votes allows no more than `Partition` does at a restart, and the check that prepared leaves lie on one chain is unchanged. The check of standings now excuses at most one gap more.
The proof needs the shared replica to be among the *first* q to vote for each leaf, or x could be z itself. The lemma now says so.

## A third, found later

**Seeds 17000003 and 17000296** on 83e706ad with `--losses --rosters --expiring-ids --registers` broke `LOCKED_BATCHES_ARE_KEPT`. Both do so without the fixes of NEW-CORE-70 and NEW-CORE-71 too.
A recovery's base was a lock with a retired key, so the height just below it was [doubted](../../docs/reference/protocol.md#recovery-beyond-f). A member that was below the floor had its lock at that height. As the protocol demands, it gave that lock up at its next start, and then let go of the lock's batches.
The check knew that those batches lead to the base, which no replica can know, and it took no account of doubts. Nothing is lost: an honest reporter holds the log up to the floor, and stores the rest up to the base when it enacts.

The check now lets a lock go if a base of its line doubts its height, and in no other new case. `SyncedStateTest` has both cases, and both seeds now pass to their end.

**Second reading.** The old check contradicted the protocol, and the exemption is the protocol's own range of heights. It does trust the plan's count of doubted heights.

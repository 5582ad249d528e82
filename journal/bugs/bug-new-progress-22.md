# NEW-PROGRESS-22: an honest leader is accused when a follower has no room

Its first way is fixed, and the others are open. Mixed seed 23001290 broke `LIARS_CANNOT_HARM_A_STANDING` on the product of 489570aa3.

**What happened.** That seed allows each leader 1,502 uncertified bytes, where the real limit is 64 MiB. An honest leader finished an inherited batch, and at once proposed the slices that had waited for the view.
Two honest followers had no room for that batch, and with two liars it got no quorum. Half a second later one of them accused the leader. With the liars' accusations that made three, so the leader was shunned there.

**Cause.** `RequestTimers.isStuck` excuses a slice that has been proposed, but looks only at the batches that the follower backs. It also excuses one in a partition that is not moving, but the inherited batch had just been certified.

**The fix for this way** counts a slice as proposed if the first open slot after the follower's tip, in the present view, holds it. The delay then counts against the leader only if it has such slices in eight partitions.
A lying leader can use that, so its censorship is then left to the partition's timer. It could do as much before, by proposing the slice to that follower alone. The fix passed 60 fresh mixed seeds and six stories, among them `censor` and `spam`.

**A second way.** Seed 24003010 has four members and allows 1,211 bytes. One honest follower already held 1,504 for the leader, and the liar did not vote. The stuck batch filled the leader's whole window,
so slices waited in eight or more of its partitions, and the other follower accused it. The fix above would not help there.

**A third.** Seed 23002711 allows 2,207 bytes. The leader's checkpoint was not certified, probably for its date, since the clocks were apart. No honest follower prepared the batch behind it.
The leader proposed nothing more, presumably because that batch filled its window, and was accused in the same way.

**A fourth.** In mixed seed 56000093 on 44449001f, a follower had started a view before its honest leader entered it. The leader, which had restarted earlier, lacked a quorum's statements for that view, and nobody repeated them.
So it could not start. It did not own up to the waiting slice either, since that was inherited, while the follower counted it as new.

**Two attempts that failed.** A leader owned up to inherited slices while its view had not started. That made the fourth seed pass on its own commit, but not the test that was written for it, whose cause may differ.
And slices that a leader owns up to were never counted, in however many partitions. The second way's test then had its accusation after 763 ms in place of 523.
That later one is over the stuck batch itself, whose proposal the test keeps from every follower. So no such fix can pass that test unless it gets its batch stuck by withheld votes instead.

**Tests.** In `HeldUpLeaderTest`, `norOverASliceThatItHasProposedToFollowersWithoutRoom` shows the first way, and fails without the fix. Two are marked as expected to fail. `norIsItAccusedIfSlicesWaitInManyOfItsPartitions` shows the second way.
`norIsALeaderAccusedThatCannotStartAViewWhichItEnteredLate` is modelled on the fourth. A replay of the first seed came to mean something else, and was at first replaced by the second way's test alone, which was less strict.

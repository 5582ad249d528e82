# NEW-PROGRESS-22: an honest leader is accused when a follower has no room

It is open. Mixed seed 23001290 broke `LIARS_CANNOT_HARM_A_STANDING` on the product of 489570aa3.

**What happened.** That seed allows each leader 1,502 uncertified bytes, where the real limit is 64 MiB. An honest leader finished an inherited batch, and at once proposed the slices that had waited for the view.
Two honest followers had no room for that batch, and with two liars it got no quorum. Half a second later one of them accused the leader. With the liars' accusations that made three, so the leader was shunned there.

**Cause.** `RequestTimers.isStuck` excuses a slice that has been proposed, but looks only at the batches that the follower backs. It also excuses one in a partition that is not moving, but the inherited batch had just been certified.

**A fix that was not tried** is to count a slice as proposed if an open slot of the present leader holds it and only the follower's own limit keeps it back. A lying leader can fill that limit itself, so it would then be left to the partition's timer.

**A second way.** Seed 24003010 has four members and allows 1,211 bytes. One honest follower already held 1,504 for the leader, and the liar did not vote. The stuck batch filled the leader's whole window,
so slices waited in eight or more of its partitions, and the other follower accused it. The fix above would not help there.

**A third.** Seed 23002711 allows 2,207 bytes. The leader's checkpoint was not certified, probably for its date, since the clocks were apart. No honest follower prepared the batch behind it.
The leader proposed nothing more, presumably because that batch filled its window, and was accused in the same way.

**A fourth,** perhaps. In mixed seed 56000093 on 44449001f, a node entered a view early on a liar's word, and accused its honest leader half a second after that had started. Its cause was not traced.

**Test.** `HeldUpLeaderTest.norIsItAccusedIfSlicesWaitInManyOfItsPartitions` shows the second way, and is marked as expected to fail. It replaced a replay of the first seed, which came to mean something else and passed without a fix. The first way has no test.

# NEW-PROGRESS-10: liars could depose an honest leader with requests for a checkpoint

**How it showed.** In a review of [KN-5](bug-kn-5.md). With one honest clock a second ahead, two liars had an idle partition's honest leader replaced, and the next ones too, in just over two minutes.

**Cause.** A replica kept the latest time that was asked for, and told its peers that one. A liar kept asking the fast node for its present time. The leader ignored each request as still to come, and the fast node timed it all the same.

**Fix.** A replica keeps the first request until a checkpoint has met it. Every honest clock reaches that time within 30 s.

**Test.** `MovingWantTest`.

**Cost.** If the checkpoint for an earlier request falls just short of a publisher's expiry, that publisher waits a minute for the next.

**Second reading.** By reading only, a request decides when a checkpoint is made, and not what it trims. Nothing was found.

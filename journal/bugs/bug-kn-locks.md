# KN-LOCKS: a liar could save up locks without end, and overrun its share of the disks with them

**How it showed.** The threat model admitted it. A lying leader has three honest members prepare a batch, and keeps the liars' votes to itself. The lock stays good for as long as the partition is idle, and no share or rate can refuse it. That is 14 MiB in each partition that the liar leads.

**Cause.** The honest members let go of the batch after 30 s, and with it of its charge. Nothing then made the lock void.

**Fix.** A replica that lets go of a batch, and sees no certificate there for 30 s, wants a checkpoint, by the means that [KN-5](bug-kn-5.md) brought. Leaders are timed for it, and its certificate ends every lock below it. Against two lying leaders in a row that takes under seven minutes.

We first tried on paper to count such batches against their leader until they were superseded. In an idle partition that charge never ends, so batches that honest leaders had abandoned would in time have vetoed them for good (P8).

**What is left.** A liar can still overrun its share by the locks of those minutes, which it saves at 8 MB a second at most. A replica that restarts before the checkpoint is due forgets that it wanted one, so the lock outlives a restart of all that prepared it.
While nothing at all can be certified, a replica still takes saved locks at 250 KB a second, as P8 needs. The governance log makes no such checkpoint, and has room for one batch's lock.

**Test.** `SavedUpLocksTest`.

**Cost.** An idle partition in which a batch was abandoned gets one more checkpoint.

**Second reading.** By reading, liars cannot put the checkpoint off with requests of their own, nor with a certificate that leaves the lock good. What is left has a test now: [NEW-PROGRESS-8](bug-new-progress-8.md).

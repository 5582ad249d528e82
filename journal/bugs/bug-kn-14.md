# KN-14: a `WHOLE` period lacked a message that was dated inside it

**Found by** reading, and then shown on real processes by a model that had not written the code.

**How it showed.** One node's clock was 20 s behind. A payment that was sent after the export was dated 17 s before the period's end, so two conclusive folders of the same times differed.

**Cause.** The words were taken at the period's end, but a voter accepts a batch that is dated 30 s back. They also covered only what was attested, and a prepared batch keeps its date however late it is certified.

**Fix.** Both verifiers work out until when a period is closed: 30 s before its earliest word. Only a period that is closed until its end is `WHOLE`. `tally export` writes the parts, waits, and takes the words again. If a straggler has come, it writes the parts anew.
A word now covers the batches that its node backs, and one more height if it has let go of any since the last certificate.

| Option | Why it lost or won |
|---|---|
| End a period 30 s ago by default. | It needs no wait, but an export just after a publish would lack that message. |
| Wait first, and then export. | A topic with a retention of 20 s could no longer be exported. |
| Let the word be a promise to prepare nothing older. | It changes the votes, must survive a restart, and lets any reader shut out a leader whose clock is behind. |
| Make a follower wait too. | It would lose messages of short retentions. Its stragglers are in its next period, so the verifiers let that one close the period before. The newest is `WHOLE SO FAR`. |
| **Export, wait, and prove again.** | It won. An export that takes 30 s by itself does not wait at all. |

**What is left.** A node of the last release states only what it has attested, and a file does not show which release gave a word. After a restart, a node does not count a batch that it had prepared in an earlier view until it lets go of it.

**Tests.** The vectors `final` and `a-millisecond-from-final`, `HandoverTest.aPeriodWhoseWordsCameAtOnceIsFinalOnlyBesideItsSuccessor`, `HeightBackedTest`, and `QueryHandlerTest.theWordOnATopicsEndsAlsoCoversWhatIsOnlyPrepared`. `DisputeGuideTest` demands that real exports are final.

**Cost.** An export up to now takes at least 30 s. After a batch has been let go in an idle partition, its nodes' words count only once the checkpoint that makes it void has come, some 30 s later.

# CORE-305: a node whose cold store hung did not come back from an enactment

**Found by** a model that had not written the code, on real processes.

**How it showed.** One member's bucket stopped answering while a newcomer caught up. At the enactment that node closed its ports and stayed so, and SIGTERM did not end it.

**Cause.** A candidate's answers had a thread of their own, which read cold history, and was closed before the store's calls were cancelled. It is the mistake of [STORE-205](bug-store-205.md). That thread also made the candidate's surveys, so the member could not state that it had caught up.

**Fix.** `CandidateReads` has no thread. It reads the disk on the peers' threads, where a read never waits for the store, and passes a read that needs the store to the cold threads, which are closed after it. While one hangs there, a further one gets no batches, and all else is answered.
The other threads that are closed before the store read only the governance log, which never leaves the disk.

**Options.** To close the store first would have ended the wait, but left the member silent to the candidate. With another member down, no quorum would then have counted it.

**Cost.** A hung store holds one of the 32 cold threads for each approved candidate.

**Test.** `CandidateReadsTest`.

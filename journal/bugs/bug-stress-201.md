# STRESS-201: questions for one distant member piled up without bound

**Found by** a model that tested limits on real processes and had not written the code.

**How it showed.** A gateway held 126,000 questions for a member 200 ms away. When a near member stopped, commits waited behind those for minutes.

**Cause.** A link has 64 open questions. The rest stayed in its queue after their queries had been settled by others.

**Fix.** A question is withdrawn with its query: in `QuorumQuery`, `BatchLookup`, `MemberClocks` and `StartLocator`. A look-up no longer asks a member again that has yet to answer it. So a link's queue holds only what live queries have asked.

**What else was considered.** Closing a link whose queue passes a bound. That would punish an honest member for its distance.

**Tests.** `ManyQuestionsTest#aFarMemberIsNotAskedWhatTheOthersHaveSettled`.

**Cost.** None.

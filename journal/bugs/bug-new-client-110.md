# NEW-CLIENT-110: a question to all members waited minutes for one that was silent

**Found by.** Seed 32 of `SeedsTest`, after an unrelated change had shifted it.

**How it showed.** A restarted publisher's message of a megabyte had no outcome 120 s after five members were back.

**Cause.** Its proof waited for a question to all members. Six had been down or catching up when it was put. The seventh was the member in use, and dead. With a megabyte in flight it was allowed 138 s of silence, and the question ended only with its link.

**Fix.** A `QuorumQuery` that is still open after 20 s asks those members again that gave no usable answer. That never makes it last longer.

**Cost.** None in ordinary use.

**Test.** `QueryBehindASilentMemberTest`.

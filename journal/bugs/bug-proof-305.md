# PROOF-305, REV-311: `anchor` called true receipts expired or forged

**Found by** a model that had not written the code, on real processes.

**How it showed.** An app that may not read a topic was told so of a true receipt. So were 13 of 600 receipts while all nodes stood still for 15 s.

**Cause.** `AnchorFetcher.anchored` was empty alike for a refusal, a silence and a denial.

**Fix.** It returns an `Anchoring`, and the command has a sentence for each kind.

| Result | It takes |
|---|---|
| Anchored | One member's proof |
| Denied | A head that a quorum has confirmed. Either the batch lies above it, or a quorum shows checkpoints that trim the batch or have another in its place. |
| Refused | `FORBIDDEN` from so many members that no quorum is left |
| Unanswered | Anything else, such as a batch that no checkpoint covers yet |

A denial now names a recovery among its causes. The new stamp is fetched by a new `Auditor`, since one never asks a member again that has been silent, and the files that had been proved before an outage would have got none.

**Options.** Asking silent members again for each file would cost each of thousands of files a timeout in a long outage. A second run does the rest.

**Tests.** `AnchorFetcherTest`, and `UnprovenFilesTest.whatRestsOnRetiredKeysIsNeitherSoundNorCalledForged`.

**Cost.** None in questions.

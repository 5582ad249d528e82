# KN-4: a message that had failed with `OVER_QUOTA` was logged after all

Also found as CHK-4.

**How it showed.** The app was told "not published". A liar that had kept the slice, or an honest member whose room had just come back, then logged it. An app that sends it again doubles it.

**Cause.** The failure rested on members' refusals. But the slice is signed, has been shown to all, and stays valid for as long as its ID does.

**Fix.** A failure that denies a message needs a proof, or a message that never left the client. A slice that the members refuse for a budget now ends with `OUTCOME_UNKNOWN`, with the same advice, and `ClientException.isDueTo(OVER_QUOTA)` tells programs why.
A governance command is first checked against the app's share in the log, and fails with `OVER_QUOTA` without being sent.

Waiting for a proof was the other way. A named ID never gets one, and a default one only after 15 minutes, so an app over its budget would hang with no word of why.

**Siblings.** The text of `SEQUENCE_GAP` also said "not published" on members' word. It now says to send the message again under the same number, which cannot double it. That was not enough: see [NEW-CLIENT-32](bug-new-client-32.md). The gateway already answered this refusal as of unknown outcome.

**Tests.** `RefusedForQuotaTest`. Two tests in `PublishingAfterTrimmingTest` demanded the false failure, and now demand the true one at the same moments. The storms' jobs may have an unknown outcome for this reason alone.

**Cost.** An app that matched `OVER_QUOTA` on a publish must ask `isDueTo`. A governance command takes one more look at the log.

**Second reading.** By reading, no path tells an app that a sent slice is not published on members' word alone, and a refused slice is fenced by the later session or outlived before the ID is renewed.
The two changed tests in `PublishingAfterTrimmingTest` demand the failure at the same moments, and its cause too. `ExpiringLoad` allows an unknown outcome only where it allowed `OVER_QUOTA`.

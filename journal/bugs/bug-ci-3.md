# CI-3: one time in ten, a subscriber left a tampering member without naming it

**How it showed.** `LiarsTest#aSubscriberRejectsTamperedDataAndNamesTheLiar` failed in CI, because its subscriber had read everything and had accused nobody.

**Cause.** The test was wrong. A tampering member chooses each lie at random, and one of them is to withhold a delivery. If that hits the first delivery, which is the governance log, the
client fetches the log from another member and moves there. It reports the first member as `STALE`, and rightly, since silence proves nothing and only a proof may be reported as `LYING`.
The subscriber is then never shown a forgery. Of 400 new subscribers at a tampering member, 40 went that way, and the other 360 named it. Fetching the governance log from others came
with the fix for [LIB-8](bug-lib-8.md), which probably made this much more likely.

**Fix.** The subscriber that must name the liar now reads the governance log before the lies begin. Of 600 such subscribers, all named it. It could still miss only if none of 14 deliveries were
forged, which is about one chance in 25,000. The new subscriber stays in the test as well. It must leave the liar, read everything and accuse no honest member. No limit or workload changed.

**Cost.** None.

**Second reading.** The new test makes every check of the old one, and more. Of 500 subscribers that were held to a tampering member, none reported anything but `BAD_DATA`.
One chance was left, which showed in 8 of 24 runs while the liar's node was stopped again and again for 0.1 to 0.7 s. A subscriber rightly leaves a member that misses a ping as `FROZEN`,
and is then shown no forgery. Such a trial is now repeated in full, as in [CI-10](bug-ci-10.md). Any other trial must name the liar.

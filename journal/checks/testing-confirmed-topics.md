# A test of the last fixes of the client and the disks

A model that had not written them read them, and ran c04e0cbf7 with four members in each group, for about nine minutes between two runs of the CI. Every run was made once.

## The fixes

| Fix | What was done | Outcome |
|---|---|---|
| STORE-801, STORE-802 | All machines were lost. Two stores lacked different objects: the first or the last of the governance log, kept and expired segments, and the segment of the oldest kept message. One case flipped bits instead. | All four recoveries kept 850 of 850 messages. |
| CORE-701 | A store lost two segments in the middle, and its node restarted. The others were killed as soon as it was ready. | It served 3,000 of 3,000 alone. |
| CORE-702 | A backup was copied over one running node's folder, in place. | The node stopped, and noticed the restore at its next start. |
| OPS-701, OPS-406 | The home's store was moved away. | A subscriber and `receipt` succeeded. The live audit exited 1 and named no damage. A reader confined to that member failed after its timeout. |
| OPS-703, OPS-704 | Three of four nodes were killed. | Three lists and `proposal verify` exited 1, and the advice of `status` claimed nothing. Its column `CONDUCT` was not looked at. |
| CORE-409 | Group 1 was cut off as in the bug's script. Topics of group 0, of group 1 and of both grew into group 0. | 12 of 12 new clients placed the key rightly. The cut was not checked separately. |
| KC-8 | An app reached only its own member. No liar was tried. | Plain, keyed and named publishes and the lists worked. `topic describe` exited 1, since the end of a log takes a quorum. See LIB-901. |
| LIB-206, LIB-506, KC-26 | The members' clocks were to step back between two processes. | No result. The run failed before the step, as a first process gave no outcome in 60 s. It is not known whether that was the new library or the previous release's beside it, or why. The members' clocks were 20 s ahead. |
| KC-11, CORE-405 to CORE-407, OPS-501, CLIENT-601, KB-21 | Read. | Not tried. |
| CORE-204 | | No fix has landed. |

## LIB-901, seen once

While group 0 was down, an app that reached only its own member could not begin publishing to group 1 (C33, G31). It could before the outage, and an app that reached all members could during it. The previous release's client failed too, at its look-up. Commit b602542db is meant to mend it, and was not run.

## Second checks

- `SlowViewsTest`: the warm-up is set-up only. The fault and the limits are the same.
- `RestartTest`, `IdleWaitTest`, `SlowLookUpTest`, both cases of `LostProofsTest`, and `MemberClocksTest` are as strict about what they test.
- `ClientOneChangeBehindTest#proofsWithKeysInUseNeedNoOtherMember` no longer covers a new client, which the fix of KC-8 makes wait on purpose. It holds otherwise.
- `StartOfAClientTest` had become weaker, and `SlowFrameTest` did not cover the change in `ChannelDriver`. By reading, b602542db mends both.
- `MonthOfSilence` was wrong, since an outage ages no record at level 3. The new one checks the same, but after 35 days and not 31, to allow for slow monotonic clocks.
- `ColdHistoryContract` and `BackToTheEpochOfTheBackupsTest` are stricter.
- The last change of `ReportMarkTest`, b3ef4ba81, only passes an empty list of receipts. It is as strict.
- The arguments for OPS-405, STORE-213, CLIENT-601, NEW-CLIENT-91 and LIB-206 hold, by reading. NEW-CORE-16 is open, with no argument that it cannot be fixed.
- No line added to the guides is a caveat in place of a fix.

## Leads, from reading alone

- b602542db brings back part of KC-8 for topics outside group 0. A client that hears only a lying home takes a relayed quorum's standings, which say nothing of the topic, and then sends plain text. Group 0 need not be down, since the liar can withhold its answers. The known issues already say so.
- The first rule of `Seniority.isBefore` may let a dead predecessor fence the only process, if the members' clocks stepped back between the two starts.
- `GrowthWatch.readToTheEnd` takes `UNAVAILABLE` for the end of the log. So a lying home may still hide a growth from an app that reaches nobody else.
- Without a quorum, `proposal show` says "There is no proposal 1" with no word of doubt about it. That was seen, for a proposal that did not exist.
- In a recovery, other groups' copies of the governance log do not seem to bridge a gap in group 0's stores.

# KB-27: the planted bugs had not all been run since many changes

**Who found it.** A model that listed the known bugs and had not written the code.

**How it showed.** On f920ed1b4, with 300 seeds for each, a whole run caught 214 of the 220.

| Bugs | Why they got through | What catches them now |
|---|---|---|
| `abandoned-batches-kept`, `no-checkpoint-goes-unpunished`, `sequences-lost-at-a-trim-point`, `tags-in-a-checked-topic` | The seeds that caught them mean something else now. | A story that already existed, which each file names. |
| `accusation-taken-on-trust` | The same, and no story looked at what honest nodes repeat. | `ShunningTest#aDistantLeaderKeepsItsPartitionsThoughTwoLiarsAccuseIt`, which now does. |
| `survey-outlives-its-key` | Seed 88 failed without it too. That was NEW-CORE-91, and the seed passes with that fix alone. | Seed 340, with that fix. |

Each of the five stories was seen to fail on its bug.

## Tests that ageing by monotonic clocks had weakened

A model that had not written that change found these by reading. The product passed each stricter test unchanged.

| Test | What was wrong | Now |
|---|---|---|
| `WaryTrimsTest`, `WatchedTimeTest` | `stated-time-unchecked` and `voter-never-wary` got through. An honest replica with wrong clocks played the liar, and its own caution hid the voters' check. Letting those clocks gain smoothly did not help. | `HastyLeader` forges the checkpoint. `norDoesALeapThatTheLeaderStatesAsWatched` and `norOneOfUnderAMinute` each fail on one of the bugs. `WaryTrimsTest` runs at both levels. |
| Three cases of `MissedDecisionsTest`, one of `UncertifiedDecisionTest` | At level 3 they ended before any trim was due. | The decision is kept from the nodes for 90 s more. All four fail at level 3 without the guards against missed decisions. |
| `WithheldDecisionTest#nothingIsTrimmedIfAllMachinesAreSuspendedJustAfterIt` | The same. | It waits as long, but fails only if the rules of ageing are taken out too. `SuspendedBeforeATrimTest` fails on `suspension-goes-unnoticed` alone. |
| `LogSummaryTest#leapsThatPassForLateCheckpointsDoNotAddUp` | It subtracts the leaps itself, and never ran at level 2. | `WatchedTimeTest` has such leaps on whole replicas. At level 2 ten of them cut an hour to 2,761 s, which is [KB-9](bug-kb-9.md). A new case holds that level to one stride for each. |
| `BackupWithColdHistoryTest#expiredBackupsThatAreTheFloorNeedNoSupply` | It had been made to wait for the last uploads. Without the wait it had failed, because fewer than three stores had height 120, so the plan rightly asked for the supply that the test withholds. | `allThatAnyStoreHasTakenIsKept` has no wait, and also strikes amid the uploads. It supplies only where fewer than three stores have the last one. |

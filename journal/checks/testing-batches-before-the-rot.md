# The fixes of recoveries and disks at 096aa5fc6

A model that had not written these fixes read them and tried them on real processes. It found no loss, fork or wrong answer that a landed fix had caused.

## Finds

- **OPS-1503.** `rolling` with seven members and seed 140102 still exits 1. It gets past CORE-1403: both recoveries and the return to the old release work, and the record of 61,884 acknowledged messages breaks none of P1 to P10. But the scenario has the levels 2 and 3 written in, and this release founds at level 3. So its vote never happens, which explains all five violations. An earlier run, on a draft, was stopped.
- Two drafts had faults that never landed. By reading, that of OPS-1408 dropped the messages of a topic that exists (OPS-1501). In that of OPS-1404, `recover report` crashed (OPS-1502, withdrawn).

## What held

Each case ran once, with four members.

- **KB-4.** Eight recoveries had a flipped bit in the only copy of a message. Six of them ran on da9a5e34b. They included a changed node key, an earlier recovery with large messages, and a second rot that another member bridged. Seven needed a new certificate. Each kept all before the rot and rescued all behind it, with no doubles.
- **CORE-804 and KB-6.** After a change of an authority key, `sign` refused a plan without proof. The plan of `--without-earlier` kept every true message, and a node on the lost branch served none.
- The scripts of OPS-1401 to OPS-1405, OPS-1408 and OPS-1501 passed.
- A recovery ended rightly with a store that was lost for good, with an object that kept failing and was then deleted, and with a store that was away during `enact`. Rot in the objects `rescues` and `decisions` did not stop a rescue.

## The changed tests, by reading

| Test | Is it as strict as before? |
|---|---|
| `LostBranchTest`, the thieves' case | Yes. It had been weakened, and has its first demand back. |
| `LostBranchTest#alsoAfterASignerHasChangedItsKey` | Yes for safety. It now demands a refusal where it demanded a plan, which is a recorded cost in availability. |
| `LostBranchTest#aPlanGivesItUpThoughNoReportRemembersTheFirstRecovery` | Not alone, since it was handed the proof. A new case restores its inputs and its demand. |
| `LostBranchTest#liarsCannotPassItOffAsWhatTheFirstRecoveryKept` | Yes. Its old inputs have a case of their own, which demands the true account. |
| `RecoverCommandTest` | Yes. It now enacts the plan and reads it back, though it does not look for a lost message. |
| `RecoveryFromARottenDiskTest` | Nearly. The default retention is back in all cases but `aDamagedFolderReportsWhatItProves`. Its twin demands the same messages and `LOSS`, but ignores the exit code of `report` and always names the damaged member. |
| `RosterChangesTest` | It is stricter, since its mark is gone. |
| `LostMessagesTest`, `SigningAgainTest`, `BeforeTheRotTest`, `ColdFolderTest`, `BackupWithColdHistoryTest`, `LockAboveDamageTest`, `HeldUpLeaderTest` | Yes. In their existing cases only calls and helpers changed. |
| `CoreWallTest` | No. Its limit rose from 14,965 to 15,229 lines, and the page of KB-4 states 133 where its commit added 216. It is not a fault test. |
| `FollowerWithoutRoomTest` | No. It was marked, and is said to have passed without a fix. The story that replaced it shows the bug's second way, and not the first. The seed could have stayed without its mark. |
| `StartWatchTest` | Not wholly. The case of a stranger now demands the correction at the fetch. It lost its demand that a group gets no end after another connection has looked up the start, and the new case of a monitor demands the opposite for a like order of requests. That follows a deliberate change of design. |

## KC-10

Its page shows a real attempt. The change exists as a commit of 32 files, and the page has numbers for the stories that failed with it. They were not measured again. But it failed on speed, in one simulated run for each row. The collapse under `spam` was not traced, and the page names two fixes that were not tried. So it does not show that no fix is left.

## Not done

- OPS-1301 and OPS-1407 were only read. OPS-1406 is open, and no fix of STORE-213 had landed. The script of CORE-1403 and the scripts' controls were not run.
- Forged requests and votes for a new certificate were judged only by reading, which showed no way to fork or forge.
- No run had `--without-earlier` with trimmed logs, cold stores, old receipts or saved positions.
- The change of `LostTopicFromALyingHomeTest` was not checked.

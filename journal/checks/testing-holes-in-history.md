# A check of the fixes to recovery, `group add` and the registers' retention

The commit tested was caa4797b0. The fix of the one find was tested on 9245613a2. Every run had four members as separate processes, with folders as their cold stores. Each story ran once, unless a count is given.

## The find

**OPS-1701 was a regression of the fix of OPS-1406.** Every store had lost only its oldest segment, and two members had lost their disks but kept their stores. `recover sign` refused, and said that the partition would stay halted. That was false, since the emptied nodes go on from their stores' resume points. It showed in two runs of two.

| Run | `sign` refuses | The partition goes on | Readable of the last 600 messages |
|---|---|---|---|
| The previous release | No | Yes | 600 |
| caa4797b0, signed with `--without` | Yes | Yes | 600 |
| caa4797b0, following the printed advice | Yes | Yes | 0 |
| Control, in which the two have lost their stores too, on both commits | Yes | No | Not read |
| 9245613a2 | No | Yes | 600 |
| 9245613a2, with two old backups in place of empty folders | No | Yes | 600 |
| 9245613a2, with the two stores' resume points deleted too | No | No | Not read |

The last row is what remains of OPS-1406. `sign` prints the `LOSS`, but does not say that the partition will stay halted. The guide describes this.

## What held

- **No false refusal and no false `LOSS`.** Two, and then all four, members restored backups from before one topic was deleted and two others expired. Both recoveries went through, and all 1,100 messages of the kept topic were counted. Nor did `sign --check` find a hole after about 400 MB, a kill under load, and the loss of two disks with their stores.
- **OPS-1406.** With all stores and two disks lost, `sign` refused. After its advice, the topic took messages again, the other topic was whole, `rescue` saved the 100 messages behind the hole, and the governance log listed the loss.
- **OPS-1408.** In a second recovery, a backup that the first had kept caused no `LOSS`. The old folder of the member that had been left out caused one for each of its four lost logs, and `rescue` saved 40 messages.
- **CORE-804.** A third recovery, in which all reported from empty folders, could be signed with and without `--without-earlier`. The log then had exactly the kept messages. The case of over 100,000 partitions was only read.
- **OPS-1407.** `enact` gave the late member the new condition.
- **OPS-1660.** `group add` exited 0 with three or four new nodes, and 1 with none, with two, or with two and a frozen one. It could be repeated, and worked with `--only-member`. With a frozen node, `--timeout 4` took 14 s.
- **OPS-1601.** Proposals of 40 s, of 47 h, and of a size without a least age were refused, and one of two days was opened. No ordinary topic can have a name that the rule hits. Level 2 was not run.
- **CI-1601.** `tally cache` made its cache in 80 s, beside a build and two tests. The cache that is made in the background was only read.

## The second check of changed tests

These were judged by reading, unless a run is named.

| Test | Verdict |
|---|---|
| `WaitingConsumerTest` | It was less strict. It demanded a hold for seconds in place of three minutes, and another client warmed the gateway first. Since 6baed99cf the waiting client asks first, and waits for 60 s. That outlasts a lease, and is accepted. |
| `TopicWithoutAKeyTest` | The old case was wrong, as its author says. The new one had dropped the limits of 10 s and 15 s. They are back since ab064d6f8, after a first send to another topic. It is accepted. |
| `BusyRegistersTest`, which now creates its registers | It is as strict. With the pace switched off, the reader's case was stuck, and a step of the gateway's case took 167 s. Both passed with the pace, the second on 2fd5eb01c. |
| `BusyRegistersTest`, which no longer counts the link's delay | The old test was wrong, since its own link holds a request for up to 6 s and the limit is 3 s. Only that delay is taken off. The gateway's case passed, and failed with 175 s once the pace was switched off. It is as strict towards the system. |
| `HedgingTest`, for the planted bug | Both new cases failed with the bug, and passed without it. |
| `BackupWithColdHistoryTest`, the case of OPS-1406 | It keeps its last demand, and adds two. But it now accepts that the intact messages behind the hole leave the log, so it does not show that they are kept. |
| `BackupWithColdHistoryTest` and `ColdFolderTest`, after OPS-1661 | The first is stricter. The second lost only the lines about an object that no longer exists. |
| `RecoveryFromARottenDiskTest` | It is stricter, and the old workload is still there. |
| The four tests that add a group without its nodes | They are as strict, since the demanded text appears only once the charter is in the log. They demand any exit code but 0. |
| `ManyGroupsTest`, `PermissionsTest`, `StartWatchTest`, `StartCacheTest`, `ReaderWithoutALeaseTest` | They only gain demands. |
| `LostBranchTest`, `HeldUpLeaderTest` | They lost their marks, and their bodies are the same. |
| `RecoveredTopicTest`, `RecoveryGateTest`, `LockAboveDamageTest`, `LostDecisionsTest`, `ResumedOffsetsTest` | No demand has changed. |
| `RefusedRecordsTest` | It follows GW-1802. The retry is now demanded of an idempotent producer, and a refusal of any other. |
| `CoreWallTest` | Its limit rose from 15,229 to 15,456 lines, so it is looser. It is no fault test. The first rise was 182 lines, of which the journal names 169. |

## Leads

- If the members follow the advice of `sign` but leave out the supply from their old folders, `sign --check` exits 0 with no partitions and no `LOSS`. That was seen once. The guide and the refusal warn of it, but nothing enforces it.
- That advice can remove the floor of every partition. The supplies must then hold the whole history of all topics, which may not fit a disk. This was not run at any size.
- `RecoveryReview.addEnds` stops at a supply's first proof that fails, so later ones show no `LOSS`. Old folders with retired keys were not tried.
- Seven members, S3 stores, stores that hang during `report`, and recoveries of several groups were not tried.

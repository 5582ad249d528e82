# The core at a7631cffa

A model that had not written the code tested the nodes, the library and the commands. No run lost, doubled, altered or forked an acknowledged message. Nine new bugs showed, all in the client, the commands or the transport. Each has a page and a script, was repeated, and passed its control.

| ID | What happens | It takes |
|---|---|---|
| CORE-401 | A replaced process overwrites its successor's confirmed register, and fences it. | `write` and then `close` |
| CORE-404 | A quiet publisher sends keys to the wrong partitions, long after a growth. | A restart of the nodes |
| CORE-409 | New clients misplace keys, and deny a partition that exists. | Another group that is cut off from group 0 |
| CORE-403 | `topic` gives old readers, an old retention and deleted topics. | Plain use |
| CORE-402 | `subscribe --idle` exits 0 in the middle of a backlog. | A line of 1 Mbit/s or less |
| CORE-408 | `publish` fails after 30 s, and leaves a file logged with holes. | An agreed rate |
| CORE-405 | A publisher with a megabyte to send makes no progress. | A line of 256 kbit/s |
| CORE-406 | The receipt of a large message cannot be fetched. | A line of 500 kbit/s |
| CORE-407 | A subscriber never gets past a large batch. | A line of 128 kbit/s |

## The recorded runs

All had seven members. The rig and the checker are an earlier tester's, which share no code with the product, with these additions: proxies that delay and slow the links, libfaketime, bursts, a twin exchange under retired keys, `sendTogether`, flushes and closes, handlers, pauses and seeks of single partitions, floods of questions, and `tally subscribe`. The checker caught 26 of 26 errors that were planted in the first record. No errors were planted for the added rules, which are those for C10, C15, C36, C48, G22 and O16. Liars are the project's faulty node, and so are all nodes in the run with power cuts.

| Seed | Exchange | Faults | Sent | Acknowledged | Delivered | Longest wait | Verdict |
|---|---|---|---|---|---|---|---|
| 401001 | Two groups, round trips of 10 to 160 ms | Growth, one node's clock 40 minutes ahead and 2 days behind, apps' clocks 40 days ahead and 3 hours behind, a burst of 180 MB with a crash, a frozen group, a slow member, lost disks, a kill of all, a severed group | 32,976 | 32,537 | 328,049 | 17 s | G22 broke. See note 1. |
| 401002 | One group, two liars, 4 to 80 ms | Three changes of keys, growth, a freeze, the burst, a split, a kill of all | 38,548 | 37,772 | 401,628 | 21 s | It held. See note 2. |
| 401003 | The same, with power cuts | Three changes of keys, liars that serve the twin, growth, crashes, a kill of all | 19,055 | 18,694 | 212,078 | 6 s | It held. See note 3. |
| 401004 | Two groups, cold history, 4 to 80 ms | A revocation, old backups, a recovery, absent stores, group 0 down, growth, a lengthened retention, a leap of all clocks | 26,043 | 25,296 | 278,379 | 10 s | It held. |

1. It passed at first. A rule that was added afterwards found 258 keys that went by a count which had ended over 10 s before. The first and the last followed a growth that reported success while group 1 was frozen or severed, so this looks like HIST-205.
2. The twin never had a quorum, because the rig lacked its proxies there. So this run shows nothing about forgeries. The rig was mended for the next one.
3. Five unchanged nodes, with the liars' keys and three retired ones, logged 3,000 invented messages. The liars' addresses led to them for about 35 s, and no client accepted one. This is thin evidence: the record has only one rejection of a certificate for its retired keys, and the clients had the latest roster.

## What the record could judge

- **Judged, and held.** P1 to P4, P6, P8, P10, B2, B6, C1 to C3, C6, C10, C12 to C16, C18 to C22, C24, C26, C30 to C32, C37, C41, C42, E5 to E7, E10, G4, G13, G21, G31, G33, O1, O4, R2 and R3. CORE-401, 405, 407 and 409 break C19, C1, C6, C12 and C22 in ways that this load did not try.
- **Judged in part.** For P5, only that nothing is acknowledged without a quorum. For P7, B1, B3, B10 to B13, B15, C5, C25, G23 and H1, only their effect on the promises above. For C7 and C8, the numbers and resends, but no fencing or conflicts. For C9, the bytes and the key's hash. For C36, `flush` and `close`. For C48 and G14, see note 3. For G28, growth with all groups well. For O8, a burst and no lasting overload. For O9, R6 and O35, only that commands succeed. For O16, a reader without a group or a gap. For X2, the library alone.
- **Broken.** G22, as in note 1.
- **Not judged.** P9, B4, B5, B7 to B9, B14, B16 to B20, C4, C11, C17, C23, C27 to C29, C33 to C35, C38 to C40, C43 to C47, C49 to C52, all of K and U, and the rest of G, E, O, R, H and X. The record has no memory, disk use, speed or Kafka client. Of the faults behind known bugs, it lacks recoveries with a loss or of group 0, all members without their marks, a leap before a shorter retention, full disks, damaged blocks and upgrades.

## The other runs, with four members

- A first trial of slow lines used a proxy, which may itself have caused TCP's timeouts. So every find about them was shown again with the kernel's token bucket. The first script for CORE-402, with that proxy and messages of 1 MB, did not show the bug in the run that was read.
- In the trial with the token bucket, `--idle` stopped short in two of five readers. A message of 1 MB was read over 256 kbit/s, and 3 MB were published over 1 Mbit/s. The other seven commands failed or hung, as CORE-405 to 407 describe.
- Three million empty messages were published and read.
- A member at a rate of 200 KiB a second got about that, also with its own node killed. A light app and a group's subscriber went on beside the heavy app.
- Saving positions and closing at once undid no successor's save in eight tries.
- With 2 Mbit/s into each node, six messages of 1 MB took 93 s. With 1 Mbit/s, only three were logged in 300 s.
- 5,103 random values came back whole from each compression, in one process without an exchange.

## Leads

- In that last run at 1 Mbit/s, each node received about 35 MB for 6 MB of messages. Whether it would ever end is not known. It was not repeated.
- One `proveExtension` in run 401004 was unanswered for over 20 s.
- By the code, a subscriber to a whole topic hears of no growth while the only group that it reads from is down.
- `tally audit` and `tally export` may take the old layout of CORE-409.
- `Sequencer.requeueFrom` drops a message that has failed with `OUTCOME_UNKNOWN`, although C37 says that its delivery goes on.
- `Subscriber.resume` after `close` seems to take a route that nothing gives back.
- Forgeries for clients with old rosters, ten members and more than two groups were not tried.

# A test of the fixes of saved positions, and of seven commits of the client

A model that had not written these fixes read them, and tried them on four unchanged nodes with separate client processes.

## The known bugs' scripts

Each ran once, and each passed.

- On b1c1a779b: SPEC-1, OPS-201, OPS-202, LIB-209, LIB-211, LIB-215, OUT-1, REV-4, REV-5 and REV-6.
- On b3ef4ba81: PROOF-201 to PROOF-204, LIB-204, LIB-206, LIB-208, LIB-212, LIB-213, LIB-214, STRESS-206 and SPEC-5.

SAFE-202 and HIST-203 were only read. KC-5 was tried only after a recovery that lost no grant. A sealed resend got its offsets, and other bytes got a conflict.

## Finds

Each control passed.

| ID | Came with the fix of | Showed | On e5fc271fd | Later |
|---|---|---|---|---|
| LIB-501 | LIB-211 | in its one run | passes | passes on 7c0127a61 |
| LIB-502 | OUT-1, which was incomplete | in its one run | not run | passes on 7c0127a61 |
| LIB-503 | LIB-209 | in 4 of 4 restarts | passes | passes on 7c0127a61 |
| LIB-504 | the limit on a held-up `--idle` | in its one run | not run | passes on cb6e046ba |
| LIB-505 | LIB-209, which was incomplete | in its one run | not run | passes on 7c0127a61 |
| LIB-506 | LIB-206 | once in each form | the first form passes | the first form passes on cb6e046ba, and the second fails |
| LIB-507 | OUT-7 | once with the mended script | passes | open |
| LIB-508 | LIB-204 | in 3 of 25 and 5 of 20 runs | passes | open |

## Other runs

- Old and new readers, lone and shared, took turns with Kafka consumers through an old and then a new gateway, at level 2. All 400 messages came once and in order. Ten resets and deletions under a running reader each stopped it, and stood.
- Old and new readers shared a group while readers were killed and frozen, the quorum was frozen and the topic grew. Of 9,925 messages none was missed, 57 came again, and no position fell.
- A shorter run of that kind on 7c0127a61 missed none of 5,471 messages.
- A lone and a shared reader, and a gateway, ran through a recovery that lost nothing, and went on rightly.
- With 1,000 partitions, groups began at the end and at a time, and went on from Kafka's commits, also over a line of 150 ms.
- Three impossible names failed at once in the calls that take a topic. `resume` worked with six kinds of start, and for 30 topics at once. Groups worked on encrypted and trimmed topics, and failed aloud on a forbidden one. `--from-beginning` read without a quorum.

These runs failed through the harness. The first mixed group and the first relay ran old clients on an exchange of level 3, which they cannot use. That group still missed none of 10,523 messages. The first sealed resends named no partition. The first wide run committed offsets in empty partitions. Two calls of `verify` lacked the roster, and were not repeated. The first script of LIB-507 dropped the records that came during a join, so its control failed. It was mended, and all three of its runs were made again.

## Changed tests

The seven commits only add to their existing tests, or move code within them. Commit 79bd4ca95 changes what three tests expect.

- `GroupTableTest` names the same two reasons as before, in place of all.
- `OldFoldersTest` now expects the later key's own positions, and keeps the old figures for the earlier key.
- `LastingPositionsTest` now expects a revoked key's position to give way. Both follow from OPS-201 and OPS-202, and still compare exact values.

None is looser.

## Leads

These are from reading alone.

- `ReaderFence` checks no crossing if the group has never had a native save, so a slow reset beside a reader's very first start may be lost.
- A commit that the gateway refuses for a full table is already shown in the native reader's table.
- `tally lag` now asks group 0 about every topic, so it may show only `?` while that group is down.
- A lone reader now stays fenced after any other write to its group, even a job's on another topic.
- On SIGTERM, `tally subscribe --group` goes on printing during its last save, so those messages come again.
- Commits 59bd611b5, c3d715814 and f8b0e95e1 came late, and were read only in part. No recovery with a loss was tried.

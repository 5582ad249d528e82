# Tests that fail by chance

One test that fails now and then blocks every change. After [CI-3](../bugs/bug-ci-3.md) we looked for others.

**What was read.** Nearly every test class that runs nodes or a gateway, with its rig, most tests of the transport that use sockets, and the scripts that tests run side by side.
The tests of the scripts, of the deployment guide and of the second verifier were not read.

**How failures were provoked.** Two or three classes ran at once on five cores, where CI gives five to each. About once a second, one node or gateway of each was stopped
with SIGSTOP for 0.1 to 0.7 s.

| What ran | How often | Failures |
|---|---|---|
| 74 of the 85 acceptance classes, and the tests on real processes in `broker/node` and `testing/faults`, with those stops | once each, and the doubtful tests 3 to 16 times | [CI-10](../bugs/bug-ci-10.md), [CI-11](../bugs/bug-ci-11.md), and the rest of [CI-3](../bugs/bug-ci-3.md) |
| 40 classes of unit tests that mention threads, clocks or sockets, on overloaded cores | 354 runs | none |
| The properties of the store, which draw new seeds each time | `CrashTest` 33 times, and the other three classes 65 times | none |
| The nine decoders that `FuzzTest` fuzzes for 10 s in all | 100 s each | none |
| Twelve simulator seeds, and the stories `cut` and `spam`, in two JVMs with different identity hashes | once in each | none; the traces and tables were the same |
| `kcat` at a new gateway whose home tampers ([CI-1](../bugs/bug-ci-1.md)) | 15 times | none |

Of the eleven acceptance classes that were left out, `RecoverCommandTest`, `ManyPartitionsTest` and `LargeMessageTest` run nodes. `RunsTest` ran once, without stops.

**What was found.** In all three failures the test was wrong, and in the same way. It took a client to be still at its home, or a member to be still leading. But a client leaves a member
that misses a ping for a tenth of a second, and the members replace a leader after a few tenths. So a test of a lie must repeat a trial in which the liar was left for being late,
and must fail if the lie is never met.

**Margins that were measured.** The tests that count processor time used at most an eighth of their limits. In `RunsTest`, the rarest lie took effect 38 times. In four rebuilds like that
of `RebuildTest`, the liar's forgeries were rejected 9 to 28 times, and in two runs of the test itself at least 3 times. The test needs one.

**What is left.** Two tests have a window of that kind, in which no failure could be provoked, so they are unchanged.

- `tally demo` fails if first-bank's node is held up just while the bank's client reads the governance log. It passed 16 runs with stops, of which 6 stopped only that node.
- `LiesOnProcessesTest#signaturesAreCheckedOnlyWhereTagsAreAbusedAndThatStopsNothing` wants no signature checked in one round, but a slice that is late gets its signature checked.
  That round passed 18 times, 10 of them with stops.

## Two that failed in one run of CI

Both passed on the same code an hour before. CI keeps only the end of its output, so the second's message was lost.

| Test | Cause | How sure | Fix |
|---|---|---|---|
| `ExchangeOverviewTest`, a growth went to groups 1 and 2 in place of 0 and 2 | The least busy groups were chosen by the partitions that their nodes counted. Group 1 had not yet heard of the two that it was given a moment before. | The order of the groups shows it: had group 0 only been left out, group 2 would have come first. | The partitions are counted in the governance log. |
| `PublishAtItsRateTest`, after 28 s | A partition's second slice waits for the acknowledgement of its first. Another partition can fill the window meanwhile, which holds 20 s of that app's rate. The oldest line then waits behind later ones, and its timeout of 15 s ran all the while. | `TimeoutInTurnTest` fails so without the fix, and the time fits. But 19 runs on real processes beside a full check did not repeat it. | The timeout starts anew whenever a slice that was sent ahead of the oldest message is acknowledged. |

So both were bugs of the product, and neither test was changed.

## A race in a test's own preparation

`SleeperInATrimmedPartitionTest` failed once at a load of 450, while it prepared: the second gateway answered its first batch with `REQUEST_TIMED_OUT`. That gateway had to start and send before the first one's ID expired, after 30 s.
With three runnable threads for each core that took 7.8 s, and the failed run was 3.3 times as slow up to that point. An expired ID gives just that answer, by design. The logs cannot rule out that the request's own 20 s ran out instead.

The ID now lives for 90 s, and the test sleeps until 100 s after the last expiry, as before. No assertion changed, and it takes a minute longer. A model that had not written the change checked it.
The batch that must be late in its ID's life still is: the second gateway judges that by its own 600 s.

## A freeze that came too late

Two tests of `LateHeartbeatTest` failed in one run at a load of 280, since a heartbeat and an assignment were confirmed. Each sent its request behind a fetch that waits 4 s, made 500 round trips, and then froze the gateway.
Those round trips took 1.4 and 1.8 s at a load of 220. If they and the signal take over 4 s, the gateway rightly answers before it is frozen. That is the likely cause, but the old test could not tell it from the bug.

The tests were replaced. The fetch waits 30 s, the test asserts that no byte has come when the gateway is frozen, and it thaws the gateway only once the fetch's wait has ended, as before. The other assertions are the same.
A model that had not written them found them as strict. With the claim's last check taken out, the test of the heartbeat fails. That of the assignment passes then, in its old form as in its new one, so it does not test that check.

## A member that had stepped down

In the same run, a test of `LostRunsTest` failed in the rig's wait for every member to have trimmed. The log shows that the member had stepped down for want of CPU half a second before, and such a node answers no client.
The rig asked that member alone, and took its `UNAVAILABLE` for the end. It now goes on waiting, within the same limit and for the same condition.
Nodes stepped down in 81 jobs of that run. A node with almost no load gains nothing by turning clients away, but only one that the quorum needs keeps them. That rule was not changed.

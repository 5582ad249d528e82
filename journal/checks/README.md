# Checks and readings

Each page reports one round of testing, one run of the promise check, or one reading of the code. The [journal](../README.md) has the decisions.

| Page | What it records |
|---|---|
| [testing-kafkas-programs](testing-kafkas-programs.md) | MirrorMaker, Streams, Connect and the library at e5fc271fd, with nine finds. |
| [testing-the-operators-tools](testing-the-operators-tools.md) | Recoveries, lost stores and exit codes at e5fc271fd, with four finds. |
| [a-leader-that-was-slow-by-itself](a-leader-that-was-slow-by-itself.md) | The simulator objected to an accusation that was true |
| [a-new-users-trial](a-new-users-trial.md) | The README, the release archive and the small fixes, tried by a newcomer |
| [a-window-for-checkpoints](a-window-for-checkpoints.md) | Checkpoints that were refused for their date held up a leader's other partitions |
| [kafka-clients-through-faults](kafka-clients-through-faults.md) | Kafka's clients through outages, takeovers, recoveries and key changes |
| [simulating-recoveries](simulating-recoveries.md) | Simulating recoveries, expiring IDs and uneven links |
| [tests-that-fail-by-chance](tests-that-fail-by-chance.md) | Tests that fail by chance |
| [the-fifth-reading-of-the-core](the-fifth-reading-of-the-core.md) | The fifth reading of the safety core |
| [the-fourth-reading-of-the-core](the-fourth-reading-of-the-core.md) | The fourth reading of the safety core |
| [the-promise-check-after-the-fixes](the-promise-check-after-the-fixes.md) | The promise check, after the fixes |
| [the-second-promise-check](the-second-promise-check.md) | The second promise check |
| [the-tests-fail-without-their-fixes](the-tests-fail-without-their-fixes.md) | The tests fail without their fixes |
| [two-invariants-that-were-wrong](two-invariants-that-were-wrong.md) | Two of the simulator's checks objected to what the protocol allows |
| [a-proposal-that-raced-its-key](a-proposal-that-raced-its-key.md) | The simulator took a true refusal for a false one |
| [what-the-fixes-cost](what-the-fixes-cost.md) | What the fixes cost |
| [the-sixth-reading-of-the-core](the-sixth-reading-of-the-core.md) | The sixth reading of the safety core |
| [the-seventh-reading-of-the-core](the-seventh-reading-of-the-core.md) | The seventh reading of the safety core |
| [the-third-promise-check](the-third-promise-check.md) | The third promise check |
| [the-eighth-reading-of-the-core](the-eighth-reading-of-the-core.md) | The eighth reading of the safety core |
| [the-ninth-reading-of-the-core](the-ninth-reading-of-the-core.md) | The ninth reading of the safety core |
| [the-eleventh-reading-of-the-core](the-eleventh-reading-of-the-core.md) | The eleventh reading of the safety core |
| [the-twelfth-reading-of-the-core](the-twelfth-reading-of-the-core.md) | The twelfth reading of the safety core |
| [the-thirteenth-reading-of-the-core](the-thirteenth-reading-of-the-core.md) | The thirteenth reading of the safety core: the joint view change |
| [reading-cold-history](reading-cold-history.md) | A second reader of cold history, and eight bugs in recoveries from backups |
| [the-fourteenth-reading-of-the-core](the-fourteenth-reading-of-the-core.md) | The fourteenth reading of the safety core: cold history, writing ahead, unchecked COMMITs and growth |
| [the-fifteenth-reading-of-the-core](the-fifteenth-reading-of-the-core.md) | The fifteenth reading of the safety core: trim points from peers, and windows for checkpoints |
| [the-last-sweeps](the-last-sweeps.md) | The last sweeps of mixed seeds, and the planted bugs that had come to get through |
| [the-fourth-promise-check](the-fourth-promise-check.md) | The fourth promise check |
| [the-fifth-promise-check](the-fifth-promise-check.md) | The fifth promise check |
| [the-sixth-promise-check](the-sixth-promise-check.md) | The sixth promise check |
| [the-seventh-promise-check](the-seventh-promise-check.md) | The seventh promise check |
| [the-eighth-promise-check](the-eighth-promise-check.md) | The eighth promise check |
| [the-ninth-promise-check](the-ninth-promise-check.md) | The ninth promise check |
| [testing-the-fixes-of-positions](testing-the-fixes-of-positions.md) | The fixes of saved positions and of the client, with eight finds. |
| [testing-the-fixes-of-the-node](testing-the-fixes-of-the-node.md) | The fixes of the node and of its status, and the upgrade to level 3. |
| [testing-the-gateways-fixes](testing-the-gateways-fixes.md) | The fixes of the gateway and the library at a7631cffa, with three finds. |
| [testing-the-core-under-load](testing-the-core-under-load.md) | The nodes, the library and the commands at a7631cffa, with four recorded runs and nine finds. |
| [testing-recoveries-from-stores](testing-recoveries-from-stores.md) | Recoveries, upgrades and cold history at a7631cffa, with eight finds. |
| [testing-the-core-with-ten-members](testing-the-core-with-ten-members.md) | The core at 7e97db113, with recorded runs of up to ten members and two finds. |
| [testing-kafkas-clients-through-a-loss](testing-kafkas-clients-through-a-loss.md) | The gateway at 7e97db113 with two groups of nodes, with six finds. |
| [testing-both-upgrades-under-load](testing-both-upgrades-under-load.md) | The upgrades from both earlier releases to 7e97db113, with five finds. |
| [what-the-tools-answer-in-doubt](what-the-tools-answer-in-doubt.md) | What each command, metric and answer of the gateway said at 7e97db113 when it could not know. |
| [the-promise-check-with-seven-again](the-promise-check-with-seven-again.md) | The stories that had passed only with four members, and those that had been eased. |
| [testing-leader-epochs](testing-leader-epochs.md) | The fixes of the gateway and of positions at 17dabbfb3, with six finds. |
| [testing-monotonic-ageing](testing-monotonic-ageing.md) | The fixes of trims and cold history at 17dabbfb3, with two finds. |
| [testing-two-recoveries](testing-two-recoveries.md) | The fixes of recoveries and governance from 981ad6b39 on, with four finds. |
| [testing-confirmed-topics](testing-confirmed-topics.md) | The fixes of the client and of cold history at c04e0cbf7, with one find. |
| [testing-the-registers-room](testing-the-registers-room.md) | The fixes of registers and of the gateway at a5155cbe7, with two finds. |
| [showing-the-open-bugs](showing-the-open-bugs.md) | Tests for open bugs, of which most had only been read, and one that did not repeat. |
| [testing-the-core-at-a-distance](testing-the-core-at-a-distance.md) | The core at 44449001f, with four recorded runs, a verdict for each promise, and two finds. |
| [testing-positions-through-recoveries](testing-positions-through-recoveries.md) | The clients and connectors at 44449001f, with seven finds. |
| [testing-recoveries-after-rot](testing-recoveries-after-rot.md) | Upgrades, recoveries and the operator's answers at 44449001f, with nine finds. |
| [testing-groups-without-a-commit](testing-groups-without-a-commit.md) | The fixes of positions and of the commands up to 96e8ae488, with eight finds. |
| [testing-streams-secrets-and-stranded-gateways](testing-streams-secrets-and-stranded-gateways.md) | The fixes of the gateway and of encryption up to 3d3a36b6f, with six finds. |
| [testing-rot-in-a-journal](testing-rot-in-a-journal.md) | The fixes of recoveries and credentials up to 568c04aac, with three finds. |
| [testing-the-promises-with-seven](testing-the-promises-with-seven.md) | The core at 4b8dffdf1, with a verdict for each promise, and five finds. |
| [testing-moves-and-wrong-clocks](testing-moves-and-wrong-clocks.md) | The clients and connectors at 4b8dffdf1, with five finds. |
| [testing-rescues-and-advice](testing-rescues-and-advice.md) | Upgrades, second recoveries and printed advice at 4b8dffdf1, with eight finds. |
| [testing-leases-and-paced-registers](testing-leases-and-paced-registers.md) | The fixes of the client and of positions at da9a5e34b, with five finds. |
| [testing-listed-gateways-and-timestamps](testing-listed-gateways-and-timestamps.md) | The fixes of the gateway at da9a5e34b, with four finds. |
| [testing-batches-before-the-rot](testing-batches-before-the-rot.md) | The fixes of recoveries at 096aa5fc6, and second checks of changed tests. |
| [second-checks-of-changed-tests](second-checks-of-changed-tests.md) | Changed tests, arguments that no fix is possible, and the changelog, as read at 3d3a36b6f. |
| [the-store-scripts-on-the-fixed-code](the-store-scripts-on-the-fixed-code.md) | The first cases of the thirteen STORE bugs, run again at 4b8dffdf1. |
| [testing-overlapping-faults](testing-overlapping-faults.md) | The core at 391f78ea3, with 13 recorded runs, a verdict for the promises that they reach, and one find. |
| [testing-joins-and-long-outages](testing-joins-and-long-outages.md) | The clients and connectors at 391f78ea3, with eleven finds. |
| [testing-seals-and-retentions](testing-seals-and-retentions.md) | Upgrades and the operator's tools at 391f78ea3, partly on an older build, with three finds. |
| [testing-holes-in-history](testing-holes-in-history.md) | The fixes of recoveries and governance at caa4797b0, with one find, and second checks of changed tests. |
| [testing-copies-and-relays](testing-copies-and-relays.md) | The fixes of the client and of the gateway's producers up to 68a3be164, with three finds. |
| [testing-sessions-through-outages](testing-sessions-through-outages.md) | The fixes of groups and positions up to 9245613a2, with four finds. |
| [testing-marks-of-plain-records](testing-marks-of-plain-records.md) | A short test of two fixes of the gateway at a62d6847c, with one find. |
| [testing-errors-and-emptied-folders](testing-errors-and-emptied-folders.md) | The fixes of false errors and of recoveries from empty folders up to 29f6ad9fb, with six finds. |
| [testing-marks-and-turnout](testing-marks-and-turnout.md) | The fixes of the node, of level 4 and of the console at ffc199268, with three finds, and second checks of changed tests. |
| [testing-offsets-that-jump](testing-offsets-that-jump.md) | Kafka's offsets through three recoveries, and its clients through an upgrade of the gateways, with four finds. |
| [testing-starts-and-leases](testing-starts-and-leases.md) | Where groups go on, and the readers' lease, at 3006891f7, with five finds. |
| [testing-periods-and-archives](testing-periods-and-archives.md) | Exports of a period, a followed copy and anchors, with a member frozen. |
| [reading-the-growth](reading-the-growth.md) | A second reader of added seats at a075d88eb, with four finds and no fork. |
| [testing-groups-in-a-node](testing-groups-in-a-node.md) | Several groups in one process at bdbfdbb20: restarts, a recovery, a move and an upgrade, with six finds. |
| [reading-the-mirrors](reading-the-mirrors.md) | Mirrors and slim frames at 8dc39d5b4, read and run, with two finds. |
| [sweeps-with-seats-and-mirrors](sweeps-with-seats-and-mirrors.md) | 700 mixed seeds on the merged code, of which one failed. |
| [an-outsiders-trial](an-outsiders-trial.md) | Guests and disputes from the guides and the release of 0433b73d7, with eight finds, and a stricter audit of guests. A second trial on four cores, with the JavaScript package: all held, but `find` took 7.7 s. |
| [reading-the-leave](reading-the-leave.md) | A second reader of leaving at f45fd8532, with a fork and a period's proof that hid messages. Both are fixed. |
| [reading-a-periods-words](reading-a-periods-words.md) | A second reader of the rule for periods at 198c61b92. The verifiers held, but two kinds of honest word could hide messages. Both are fixed. |
| [reading-the-late-member](reading-the-late-member.md) | Stepping down and held votes: two liars could keep named publishers from starting |
| [reading-the-sources](reading-the-sources.md) | A second reader of the recovery's sources and the rules of resuming at c92fc8c7e, with seven finds. |
| [three-seeds-that-stood-still](three-seeds-that-stood-still.md) | Why three seeds with resizes made no progress, three invariants that leaves had emptied, and leavers that vouch for a base |
| [forking-the-leave](forking-the-leave.md) | The leaver's fork on real processes, without its cure and with it, and three further attempts that held. |
| [the-promise-check-with-resizes-and-mirrors](the-promise-check-with-resizes-and-mirrors.md) | The promise check with groups, distance, liars, resizes and mirrors at once, from 4 to 10 members and back, and across the upgrade from 073fec630. |
| [final-sweeps-with-resizes](final-sweeps-with-resizes.md) | 3,338 mixed seeds on 50f5c554c, of which six failed, and a run of all 323 planted bugs shortly before |
| [testing-the-core-at-level-4](testing-the-core-at-level-4.md) | Three runs under load and faults at 0f2f60535, with two finds. |
| [testing-the-clients-at-level-4](testing-the-clients-at-level-4.md) | The library, the commands and the gateway at 0f2f60535, with six finds. |
| [testing-the-tools-at-level-4](testing-the-tools-at-level-4.md) | The operator's tools at 0f2f60535, with seven finds. |
| [breaking-the-supplies](breaking-the-supplies.md) | An attempt on the fixes of recoveries, levels and guests, which found a silent loss. |
| [breaking-starts-mirrors-and-resizes](breaking-starts-mirrors-and-resizes.md) | An attempt on the fixes of Kafka groups' starts, mirrors and resizes, with two finds. |
| [breaking-the-hand-overs](breaking-the-hand-overs.md) | An attempt on the fixes of periods, followers and verdicts, with four finds, of which one is open. |
| [checking-the-first-fixes-of-level-5](checking-the-first-fixes-of-level-5.md) | The runs of the check and the benchmark on the merged fixes, the failures, and what was not run. |

# The core at 44449001f and 5a2c070e0

A model that had not written the code tested the nodes. No recorded run lost, doubled, altered, reordered or forked an acknowledged message. Two bugs showed in separate scripts.

| ID | What happens | It takes |
|---|---|---|
| CORE-1002 | Seven honest members logged neither of two messages of 1 MB in 247 s, while copying 203 MB among themselves. Another member's topic waited for over 30 s. | Lines of 1 Mbit/s. At 2 and 4 Mbit/s it only slows them, four to ten times. |
| CORE-1001 | `status` fails for a working group, `proposal list --open` and `lag` leave entries out, and a revocation expires at once. | A wrong clock on the command's machine |

## The recorded runs

The rig and the checker are earlier testers', and the checker shares no code with the product. No rule for the record was added. It caught all 29 errors that were planted in the first run's record.
The faults of lines, syncs and libfaketime are new. The kernel has no netem, so distance came from a proxy before each port, which does not delay TCP's own handshake.
Liars are the project's faulty node, and so are all nodes in runs that lose unsynced writes. Every run had cold history in folders. The last is of 5a2c070e0, and the others of 44449001f.

| Seed | Exchange | Faults | Sent | Acknowledged | Delivered | Longest wait | Verdict |
|---|---|---|---|---|---|---|---|
| 1001001 | Seven, round trips of 10 to 240 ms | Reset connections, one clock 29 s ahead and 2 hours behind, a burst on 16 Mbit/s, two lost disks, a freeze, new keys, a recovery from four backups, gateways' takeovers | 39,572 | 39,412 | 355,301 | 34 s | It held. |
| 1004001 | Four, 10 to 80 ms, no Kafka | One member's narrow line each way, lost large packets, 15% loss, a hung disk, syncs of 400 ms, failing syncs on all, clocks at three times and half the rate, a restore and a wipe with clocks 400 days off | 53,653 | 53,318 | 322,947 | 8 s | It held. |
| 1001002 | Seven, two groups, 10 to 160 ms, power cuts | Kills during starts, group 0 down, growth, a recovery from backups, a revocation, steps of the apps' clock | 42,267 | 40,987 | 373,532 | 20 s | It held. |
| 1001003 | Seven, two liars, 10 to 240 ms, power cuts | Crashes, reset connections, a leap of all clocks, a recovery, a kill of all | 16,505 | 16,063 | 118,021 | 19 s | It held. |

## The other runs

- The project's scenarios `rules` and `loss` ran once each, with four members and seed 1001, and had no violation. There was no time for `library`, `files` and `gateways`.
- In the run on limits, four members in two groups met a member's rate, an app's cap, a full share, a deletion and a least age. Its commands' answers were read by eye, and all were right.
- CORE-1001 showed in a first probe and in its script, and the control passed.
- CORE-1002's page has all its finished runs. "One message at a time" was meant as a control, and showed the bug too. One further control was stopped after seconds, as its settings had shown little. The script's verdict was changed after its control had run, and the control was not run again. Its figures pass the new verdict.

## Faults behind known bugs that were not tried

These were leaked retired keys, a second recovery, rot in the sole copy, recoveries from cold stores alone, failing or full stores, full registers, kafkajs and upgrades. The recorded loads were light, so they hardly reached the sorting and freeing of history files.

## Leads

- By the code, a reader dates the note that its positions were lost by its own clock (`PositionStore.lost`, `StartFinder`). A clock that is a month off may then let a later start skip in silence.
- By the code, `GivenUpSegments.rangeWith` takes the first segment at a height. If two recoveries have given up different branches there, `recover rescue` may write only one.
- By the code, `TestMessage` takes `FENCED` for success. A run with a clock that is ahead may let a later `tally status` pass without a new message.
- Small messages are copied too often as well: 87 MB went over the lines for 2 MB.
- Clients 400 to 800 ms away, 6,000 partitions at a distance, more than two groups, and syncs of over 5 s beside the new probe of the disk were not run.

## Promise by promise

| ID | Verdict |
|---|---|
| P1 | Held, as judged in the recorded runs. |
| P2 | Held, as judged in the recorded runs. |
| P3 | Held, as judged in the recorded runs. |
| P4 | Held, as judged in the recorded runs. |
| P5 | Held in part: nothing was acknowledged without a quorum. Reading from a lone member then was not judged. |
| P6 | Held, as judged in the recorded runs. |
| P7 | Held as far as its effect on the record shows. It has no rule of its own. |
| P8 | **Broken** by CORE-1002, on narrow lines. No recorded run had a wait of a minute. |
| P9 | Not checked, because it needs more cores and data than these runs had. |
| P10 | Held, as judged in the recorded runs. |
| B1 | Held as far as its effect on the record shows. It has no rule of its own. |
| B2 | Held, as judged in the recorded runs. |
| B3 | Held as far as its effect on the record shows. It has no rule of its own. |
| B4 | Not checked, because it needs more cores and data than these runs had. |
| B5 | Not checked, because it needs more cores and data than these runs had. |
| B6 | Held, as judged in the recorded runs. |
| B7 | Not checked, because it needs more cores and data than these runs had. |
| B8 | Not checked, because it needs more cores and data than these runs had. |
| B9 | Not checked, because the record has no rule for it, and there was no time for a script. |
| B10 | Held as far as its effect on the record shows. It has no rule of its own. |
| B11 | Held as far as its effect on the record shows. It has no rule of its own. |
| B12 | Held for four members and for two groups. Ten were not tried. |
| B13 | Held as far as its effect on the record shows. It has no rule of its own. |
| B14 | Not checked, because the record has no rule for it, and there was no time for a script. |
| B15 | Held as far as its effect on the record shows. It has no rule of its own. |
| B16 | Not checked, because it needs more cores and data than these runs had. |
| B17 | **Broken** by CORE-1002, on narrow lines. No recorded run had a wait of a minute. |
| B18 | Not checked, because the record has no rule for it, and there was no time for a script. |
| B19 | Not checked, because it needs more cores and data than these runs had. |
| B20 | Not checked, because the record has no rule for it, and there was no time for a script. |
| C1 | Held, as judged in the recorded runs. |
| C2 | Held, as judged in the recorded runs. |
| C3 | Held, as judged in the recorded runs. |
| C4 | Not checked, because the record has no rule for it, and another tester had the library. |
| C5 | Held as far as its effect on the record shows. It has no rule of its own. |
| C6 | Held, as judged in the recorded runs. |
| C7 | Held in part: numbers and resends were right. Fencing and conflicts were not judged. |
| C8 | Held in part: numbers and resends were right. Fencing and conflicts were not judged. |
| C9 | Held in part: the bytes and the key's partition were right. |
| C10 | Not checked, because the record has no rule for it, and another tester had the library. |
| C11 | Not checked, because the record has no rule for it, and another tester had the library. |
| C12 | Held, as judged in the recorded runs. |
| C13 | Held, as judged in the recorded runs. |
| C14 | Held, as judged in the recorded runs. |
| C15 | Held as far as its effect on the record shows. It has no rule of its own. |
| C16 | Held, as judged in the recorded runs. |
| C17 | Not checked, because the record has no rule for it, and another tester had the library. |
| C18 | Held, as judged in the recorded runs. |
| C19 | Held, as judged in the recorded runs. |
| C20 | Held, as judged in the recorded runs. |
| C21 | Held, as judged in the recorded runs. |
| C22 | Held, as judged in the recorded runs. |
| C23 | Not checked, because the record has no rule for it, and another tester had the library. |
| C24 | Held, as judged in the recorded runs. |
| C25 | Held as far as its effect on the record shows. It has no rule of its own. |
| C26 | Held in part: certified time never fell. |
| C27 | Not checked, because the record has no rule for it, and another tester had the library. |
| C28 | Not checked, because the record has no rule for it, and another tester had the library. |
| C29 | Not checked, because the record has no rule for it, and another tester had the library. |
| C30 | Held, as judged in the recorded runs. |
| C31 | Held, as judged in the recorded runs. |
| C32 | **Broken** by CORE-1001, when the command's machine has a wrong clock. |
| C33 | Not checked, because the record has no rule for it, and another tester had the library. |
| C34 | Not checked, because the record has no rule for it, and another tester had the library. |
| C35 | Held as far as its effect on the record shows. It has no rule of its own. |
| C36 | Not checked, because the record has no rule for it, and another tester had the library. |
| C37 | Held, as judged in the recorded runs. |
| C38 | Not checked, because the record has no rule for it, and another tester had the library. |
| C39 | Not checked, because the record has no rule for it, and another tester had the library. |
| C40 | Not checked, because the record has no rule for it, and another tester had the library. |
| C41 | Held, as judged in the recorded runs. |
| C42 | Held, as judged in the recorded runs. |
| C43 | Not checked, because the record has no rule for it, and another tester had the library. |
| C44 | Not checked, because the record has no rule for it, and another tester had the library. |
| C45 | Not checked, because the record has no rule for it, and another tester had the library. |
| C46 | Not checked, because the record has no rule for it, and another tester had the library. |
| C47 | Not checked, because the record has no rule for it, and another tester had the library. |
| C48 | Not checked, because the record has no rule for it, and another tester had the library. |
| C49 | Not checked, because the record has no rule for it, and another tester had the library. |
| C50 | Not checked, because the record has no rule for it, and another tester had the library. |
| C51 | Not checked, because the record has no rule for it, and another tester had the library. |
| C52 | Not checked, because the record has no rule for it, and another tester had the library. |
| K1 | Not checked, because another tester had the gateway. |
| K2 | Held, as judged in the recorded runs. |
| K3 | Held, as judged in the recorded runs. |
| K4 | Held, as judged in the recorded runs. |
| K5 | Not checked, because another tester had the gateway. |
| K6 | Held, as judged in the recorded runs. |
| K7 | Not checked, because another tester had the gateway. |
| K8 | Held, as judged in the recorded runs. |
| K9 | Not checked, because another tester had the gateway. |
| K10 | Not checked, because another tester had the gateway. |
| K11 | Not checked, because another tester had the gateway. |
| K12 | Not checked, because another tester had the gateway. |
| K13 | Not checked, because another tester had the gateway. |
| K14 | Not checked, because another tester had the gateway. |
| K15 | Not checked, because another tester had the gateway. |
| K16 | Not checked, because another tester had the gateway. |
| K17 | Not checked, because another tester had the gateway. |
| K18 | Not checked, because another tester had the gateway. |
| K19 | Not checked, because another tester had the gateway. |
| K20 | Held in part: two takeovers lost and doubled nothing. Their times were not judged. |
| K21 | Held in part: two takeovers lost and doubled nothing. Their times were not judged. |
| K22 | Held, as judged in the recorded runs. |
| K23 | Not checked, because another tester had the gateway. |
| K24 | Not checked, because another tester had the gateway. |
| K25 | Not checked, because another tester had the gateway. |
| K26 | Not checked, because another tester had the gateway. |
| K27 | Not checked, because another tester had the gateway. |
| K28 | Not checked, because another tester had the gateway. |
| K29 | Held, as judged in the recorded runs. |
| K30 | Not checked, because another tester had the gateway. |
| K31 | Not checked, because another tester had the gateway. |
| K32 | Not checked, because another tester had the gateway. |
| K33 | Not checked, because another tester had the gateway. |
| K34 | Not checked, because another tester had the gateway. |
| K35 | Not checked, because another tester had the gateway. |
| K36 | Not checked, because another tester had the gateway. |
| K37 | Not checked, because another tester had the gateway. |
| K38 | Not checked, because another tester had the gateway. |
| K39 | Not checked, because another tester had the gateway. |
| K40 | Not checked, because another tester had the gateway. |
| K41 | Not checked, because another tester had the gateway. |
| K42 | Not checked, because another tester had the gateway. |
| K43 | Not checked, because another tester had the gateway. |
| K44 | Not checked, because another tester had the gateway. |
| G1 | Held in the project's scenario `rules`, and in the run on limits. |
| G2 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G3 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G4 | Held, as judged in the recorded runs. |
| G5 | Held in the project's scenario `rules`, with four members. |
| G6 | Held in the project's scenario `rules`, with four members. |
| G7 | Held in the project's scenario `rules`, and in the run on limits. |
| G8 | Held in one case each, in the run on limits. The disks' own space was not measured. |
| G9 | Held in one case each, in the run on limits. The disks' own space was not measured. |
| G10 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G11 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G12 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G13 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| G14 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G15 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G16 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| G17 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G18 | Held in the project's scenario `rules`, and in the run on limits. |
| G19 | Held in the project's scenario `rules`, and in the run on limits. |
| G20 | Held in the project's scenario `rules`, and in the run on limits. |
| G21 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| G22 | Held as far as its effect on the record shows. It has no rule of its own. |
| G23 | Held as far as its effect on the record shows. It has no rule of its own. |
| G24 | Held in one case each, in the run on limits. The disks' own space was not measured. |
| G25 | Held in one case each, in the run on limits. The disks' own space was not measured. |
| G26 | **Broken** by CORE-1001, when the command's machine has a wrong clock. |
| G27 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G28 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| G29 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G30 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G31 | Held in part: a new client published in group 1 while group 0 was down. |
| G32 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G33 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| G34 | Held as far as its effect on the record shows. It has no rule of its own. |
| G35 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G36 | Held in one case each, in the run on limits. The disks' own space was not measured. |
| G37 | Not checked, because the record has no rule for it, and there was no time for a script. |
| G38 | Not checked, because the record has no rule for it, and there was no time for a script. |
| E1 | Not checked, because no false file or fork was made. |
| E2 | Not checked, because no false file or fork was made. |
| E3 | Not checked, because no false file or fork was made. |
| E4 | Not checked, because no false file or fork was made. |
| E5 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| E6 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| E7 | Held, as judged in the recorded runs. |
| E8 | Not checked, because no false file or fork was made. |
| E9 | Not checked, because no false file or fork was made. |
| E10 | Held, as judged in the recorded runs. |
| E11 | Held in the project's scenario `loss`, with four members. |
| E12 | Not checked, because no false file or fork was made. |
| E13 | Not checked, because no false file or fork was made. |
| E14 | Not checked, because no false file or fork was made. |
| E15 | Not checked, because no false file or fork was made. |
| E16 | Not checked, because no false file or fork was made. |
| E17 | Not checked, because no false file or fork was made. |
| E18 | Not checked, because no false file or fork was made. |
| E19 | Not checked, because no false file or fork was made. |
| O1 | Held, as judged in the recorded runs. |
| O2 | Held as far as its effect on the record shows. It has no rule of its own. |
| O3 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O4 | Held, as judged in the recorded runs. |
| O5 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O6 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O7 | Held: when all syncs failed, every node exited with 1 and nothing was acknowledged. |
| O8 | **Broken** by CORE-1002, on narrow lines. No recorded run had a wait of a minute. |
| O9 | **Broken** by CORE-1001, when the command's machine has a wrong clock. |
| O10 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O11 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O12 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O13 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O14 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O15 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O16 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O17 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O18 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O19 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O20 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O21 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O22 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O23 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O24 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O25 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O26 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O27 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O28 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O29 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O30 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O31 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O32 | Not checked, because it needs more cores and data than these runs had. |
| O33 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O34 | Not checked, because the record has no rule for it, and another tester had the operator's tools. |
| O35 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| R1 | Held in part: nothing was acknowledged without a quorum. Reading from a lone member then was not judged. |
| R2 | Held in three recoveries without a loss, two of them from backups, and in the project's scenario `loss`. |
| R3 | Held in three recoveries without a loss, two of them from backups, and in the project's scenario `loss`. |
| R4 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R5 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R6 | Held in three recoveries without a loss, two of them from backups, and in the project's scenario `loss`. |
| R7 | Held in the project's scenario `loss`, with four members. |
| R8 | Held as far as its effect on the record shows. It has no rule of its own. |
| R9 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R10 | Held in the project's scenario `loss`, with four members. |
| R11 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R12 | Held as far as its effect on the record shows. It has no rule of its own. |
| R13 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R14 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R15 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R16 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R17 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R18 | Not checked, because the record has no rule for it, and there was no time for a script. |
| R19 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H1 | Held as far as its effect on the record shows. It has no rule of its own. |
| H2 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H3 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H4 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H5 | Held as far as its effect on the record shows. It has no rule of its own. |
| H6 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H7 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H8 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H9 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H10 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H11 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H12 | Not checked, because the record has no rule for it, and there was no time for a script. |
| H13 | Not checked, because the record has no rule for it, and there was no time for a script. |
| X1 | Not checked, because the runs only published to and read an encrypted topic. |
| X2 | Held as far as its effect on the record shows. It has no rule of its own. |
| X3 | Not checked, because the runs only published to and read an encrypted topic. |
| X4 | Not checked, because the runs only published to and read an encrypted topic. |
| X5 | Not checked, because the runs only published to and read an encrypted topic. |
| X6 | Held in part: the commands succeeded on a sound exchange. Their refusals were not tried. |
| X7 | Not checked, because the runs only published to and read an encrypted topic. |
| X8 | Not checked, because the runs only published to and read an encrypted topic. |
| X9 | Not checked, because the runs only published to and read an encrypted topic. |
| X10 | Not checked, because the runs only published to and read an encrypted topic. |
| X11 | Not checked, because the runs only published to and read an encrypted topic. |
| X12 | Not checked, because the runs only published to and read an encrypted topic. |
| X13 | Not checked, because the runs only published to and read an encrypted topic. |
| X14 | Not checked, because the runs only published to and read an encrypted topic. |
| X15 | Not checked, because the runs only published to and read an encrypted topic. |
| X16 | Not checked, because the runs only published to and read an encrypted topic. |
| U1 | Not checked, because no old release was run, and another tester had the upgrades. |
| U2 | Not checked, because no old release was run, and another tester had the upgrades. |
| U3 | Not checked, because no old release was run, and another tester had the upgrades. |
| U4 | Not checked, because no old release was run, and another tester had the upgrades. |
| U5 | Not checked, because no old release was run, and another tester had the upgrades. |
| U6 | Not checked, because no old release was run, and another tester had the upgrades. |
| U7 | Not checked, because no old release was run, and another tester had the upgrades. |
| U8 | Not checked, because no old release was run, and another tester had the upgrades. |
| U9 | Not checked, because no old release was run, and another tester had the upgrades. |
| U10 | Not checked, because no old release was run, and another tester had the upgrades. |
| U11 | Not checked, because no old release was run, and another tester had the upgrades. |

# Trying to break the fixes of CONN-1702 and CI-1603

The commit tested was a62d6847c. Every run used four real nodes and one gateway on one machine. The test lasted about seven minutes.

## Find

GW-1901 is minor, and leaks nothing. A Connect sink of a plain topic drops its dead letters if their plain topic is called `NAME-dlt` and `NAME` is encrypted. The task stays `RUNNING`. An ordinary plain record gets no `tallystick.plain`, so its letter is judged by the target's name. It showed in two runs of two, and the control, with `NAME` plain, passed in one. By the diff it came with the fix of CONN-1702, but the commit before was not run. The fix's page describes the rule, and no guide does.

## What held

Each row is one run.

| Fix | What was tried | Result |
|---|---|---|
| CONN-1702 | Two encrypted records, one with a forged `tallystick.plain` and a false origin, were copied as dead letters into two plain topics. The copies kept all of the gateway's headers, only the chain hash, or none. | All 12 copies were refused. The forged mark was not served, and the disk of a member that is no reader held no plain text. |
| CONN-1702 | Plain records that named an encrypted origin, or had an origin without a value, were copied with all headers. | Both had the mark and were taken. |
| CONN-1702 | Real Connect sinks read a plain and an encrypted topic, with and without context headers. | All six plain letters were logged, and no encrypted one. |
| CONN-1702 | The scripts of CONN-1603 and GW-1801 were run again. | Both passed. |
| CI-1603 | Twelve producers with undated IDs and timestamps three days old each sent three pipelined batches, on two overlapping connections and then on a third. Two nodes were paused for 3, 4.8 and 8 s, or killed and restarted. Two rounds had no fault. | All 36 records were logged once, in order, at their acknowledged offsets. No answer was an error. |

The producers of the last row were a script that speaks Kafka's protocol. Its first version had records without keys and asked for no metadata, so the gateway refused its repeats and told it to ask for the partitions. That run was stopped, and the script was given keys and a metadata request.

## Not tested

- Nothing confirms that the runs entered the new retry loop of `ForgottenRuns`. The pause of 8 s gave no error, so its limit of five seconds was apparently not reached.
- No first try was really forgotten, so the search never had a record to find. No gateway was replaced during the wait.
- Real Spring and Streams jobs, and gateways of the previous release, were not run.
- A job that joins a marked plain record with encrypted data may keep `tallystick.plain`, which excuses every origin. That is a lead from the code.

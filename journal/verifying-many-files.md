# Verifying many files

`tally verify` checked 260 receipts a second, and took no folder. Each receipt was verified three times, each time with a new cache of signatures, on one core and without the optimizing compiler, which alone has the intrinsics for SHA-256.

These are single runs over a folder of 30,000 receipts from one `tally publish` to seven members, on a machine that was busy with other work. Such receipts share many signatures. Receipts that share none were not timed, and need six checks each.

| Step | Cores | Seconds | CPU-seconds |
|---|---|---|---|
| One cache for the process, and files side by side | 32 | 4.2 | 20.8 |
| Each receipt verified once | 2 | 8.3 | 10.8 |
| The optimizing compiler for `verify`, `audit` and `export` | 2 | 4.2 | 6.5 |

The cache is static. An entry is the hash of a key, a message and a signature that passed, so sharing it can change no verdict, and the public methods of `Receipt` gain without a further parameter.

## An export on all cores

An export was checked on one thread, and nearly all of that is its publishers' signatures. `ChainAudit` now checks those of a range side by side, and reads the results in the log's order, so its complaints are the same.
An export of 60,000 messages, each with its own signature, took 4.2 s before and 2.3 s after, in single runs on 20 busy cores. Its CPU time rose from 5.3 to 7.5 s. What is left is the JVM's start and the reading thread's hashes.
`tally audit` uses the same class.

A folder of 20,000 receipts that share no publisher's signature took 2.2 to 2.5 s, and 16 to 19 s of CPU. Of that the compiler took 38% and signatures 7%. Most of the rest was code that the compiler had yet to reach,
so it was left alone.

## Receipts that share nothing, and old rosters

These are single runs over 30,000 receipts of 1 KiB, each with six signatures of its own, on four processors of a busy machine. They include the JVM's start.

| Receipts | Roster | Seconds | CPU-seconds |
|---|---|---|---|
| Of epoch 0, on four pinned cores | The same | 6.9 | 23 |
| The same, not pinned | The same | 4.5 | 18 |
| With seven changes, on four pinned cores | The founding one | 26.2 | 93 |
| The same, not pinned, once the result of those changes is kept | The founding one | 5.7 | 23 |

Each receipt had its changes' approvals verified again. The last results are now kept by the hash of the changes. Of the remaining 0.6 ms a receipt, about half are its six signatures.

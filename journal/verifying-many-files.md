# Verifying many files

`tally verify` checked 260 receipts a second, and took no folder. Each receipt was verified three times, each time with a new cache of signatures, on one core and without the optimizing compiler, which alone has the intrinsics for SHA-256.

These are single runs over a folder of 30,000 receipts from one `tally publish` to seven members, on a machine that was busy with other work. Such receipts share many signatures. Receipts that share none were not timed, and need six checks each.

| Step | Cores | Seconds | CPU-seconds |
|---|---|---|---|
| One cache for the process, and files side by side | 32 | 4.2 | 20.8 |
| Each receipt verified once | 2 | 8.3 | 10.8 |
| The optimizing compiler for `verify`, `audit` and `export` | 2 | 4.2 | 6.5 |

The cache is static. An entry is the hash of a key, a message and a signature that passed, so sharing it can change no verdict, and the public methods of `Receipt` gain without a further parameter.

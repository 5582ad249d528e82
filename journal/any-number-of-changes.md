# Any number of changes

## The problem

A roster could change 1,000 times. Each look-up of a key went through all the changes, also for every envelope that a node checks. And a receipt with [the latest eight](level-2-fields.md) was neither small, at 16 KB, nor did it stand alone after the ninth.

## The limit

It came from the counters: a key of epoch e signed from e × 2^52 on, and a counter has 62 bits.

| Option | Why it lost or won |
|---|---|
| Wider counters | They are in every envelope, the journal, the store's image and a recovery's files. |
| Narrower ranges after epoch 1,000 | A range must hold the time in microseconds, and 42 bits of starts. |
| A key's range is the one after its node's last key's | Chosen. No byte moves, and keys of level 1 keep their ranges. |

So the exchange can have 2^24 epochs, and each node 1,024 keys, which is 19 years of weekly changes. That is still a limit. A proposal for a further key is refused.

## Receipts

A receipt now has all changes, as at level 1, or none and the number of the last. The epoch in its headers would not do for that number: a successor's key may certify an older batch, and an old roster would then call a sound file altered.
Above 16 MiB of changes, files become small by themselves, since a verifier takes no more than 32.

These are single runs with seven members, a message of 1 KiB, and 5,000 changes of one node key each, on a machine that was busy with other work. Times are CPU time, with the roster loaded. Each receipt has six signatures of its own.

| | Java | The second verifier, in Node |
|---|---|---|
| A small receipt | 3,380 bytes | |
| One that stands alone | 8.7 MB | |
| Checking a small one, as the mean of 1,000 and of 300 | 0.31 ms | 4.5 ms |
| Loading the roster of 17.5 MB | 7 s, or 4.7 s on four cores | 23 s |

The second verifier tried every key that a node had had since the batch's epoch, and now stops at the first that fits. It then took 32 ms. Node's OpenSSL brought that to 18 ms. The guess that signatures were all the rest
was wrong: it worked out a node's 714 tenures again for each vote, and keeping them gave the 4.5 ms. The first receipt takes 20 ms. A browser has no OpenSSL that answers at once, and was not timed.

## What is left

Each command verifies its roster file anew, at about 1 ms a change. A mark that the file had been verified would spare that, but then the fingerprint alone would no longer vouch for a copy. Seven members that each change all
their nodes' keys every month make 84 changes a year, so it was left. No real exchange has been run with thousands of changes.

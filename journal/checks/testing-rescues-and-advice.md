# Rescues, second recoveries and printed advice, tested at 4b8dffdf1

All runs used real processes and four members, on crowded cores. The stores were folders, or MinIO behind a proxy.

## Finds

Each showed at least twice, and each control ran once and passed. All of them take a recovery.

| ID | What happens |
|---|---|
| OPS-1402 | A bucket answers 503 for one partition's objects, and a recovery drops that topic with no `LOSS`. `rescue` then finds nothing, and marks the segments as rescued. |
| OPS-1408 | A second recovery keeps the batches of a topic that does not exist. There is no `LOSS`, nobody can read them, and `rescue` leaves them out. |
| OPS-1401 | `rescue` writes nothing of a lost branch that is shorter than the kept one. |
| OPS-1406 | Both holders of a log have lost their stores. The plan shows no `LOSS`, and the topic stays halted. |
| OPS-1403 | `supply` and `sign` call a store that is away damaged, and the advice for that leads to a plan which loses the topic. |
| OPS-1404 | The advice of `report` to try a copy makes the original count as restored, so the group stays halted. |
| OPS-1405 | A second `rescue` repeats the first recovery's messages, so sending its lines again doubles them. |
| OPS-1407 | `enact` says that a second recovery saves a late member's messages. It does not save a newer topic once the other nodes have started. |

## What held

- **The upgrade from e5fc271fd ran once, under load and with buckets.** The nodes were upgraded one at a time, and one went back and forth. One app kept an old gateway, while another's was killed and changed its release at each step. Old and new publishers ran together, and old and new readers took turns in one group. Level 3 and a wiped node followed.
  All 107,635 messages were logged once and in order, and 80,279 Kafka acknowledgements had no wrong offset. No group missed a message or went back before a confirmed save.
- **The upgrade from fd4d0370 ran once, under the same load.** The nodes were killed, and came back with both later releases side by side. The same held for 27,608 messages and 22,288 acknowledgements. A native position of level 1 was carried over exactly.
- **Three runs each made three recoveries in a row,** from a random mix of kept, restored and empty disks, and of kept and rolled-back stores. In one, e5fc271fd made the first recovery. All that a reporter held of the current branch was kept, and all audits passed. They showed OPS-1405.
- **No command gave a wrong answer while all stores refused reads, or hung.** Each state was tried once. `audit`, `export`, `receipt`, `anchor`, `doctor` and three kinds of `subscribe` exited 1, and `lag` and `topic describe` were right. kcat waited or failed, and skipped nothing.
- **A second recovery saved a late member's messages in an older topic,** after the other nodes had run for some seconds.
- **The README's commands for an exchange and its Java sample worked,** with four members and another reader in place of `first-bank`.

## Runs that failed for the harness's sake

One run of OPS-1402 found a port taken. The first run of the README named `first-bank`, which is not among four members.

## Leads

- While no member can reach its store, readers are told to check `tally status`. That exits 0 and says nothing of the stores, and `/ready` answers 200.
- In the upgrade from e5fc271fd, one old reader exited 1 because too few members answered. The cores were starved, and the cause was not sought.
- By reading, `audit --node` does not look at objects whose batches are still on the disk, so it passes a backup with a wrong seal.
- By reading, `rescue` never says how much it could not read.
- By reading, `lag` counts messages that have expired.
- OPS-1408 leaves a partition without a topic on the nodes. Whether that ever expires was not checked.
- Full stores, several groups, a group that is down, seven members, liars and `tally demo` were not tried. Neither was a rescue of compressed or encrypted messages.

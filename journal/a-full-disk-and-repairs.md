# A full disk, and repairs from peers

## A real small file system

The tests give a node a disk whose room they set. Once, by hand, four real nodes each got a 3 GiB tmpfs instead, with
1 MiB messages published as fast as they were acknowledged, and 60 s of retention.

| Second | What happened |
|---|---|
| 27 | Publishes were refused as "disk full", after 1,039 MiB. |
| 80 | Trimming had made room, and publishing went on with nobody's help. The same again at 86 and 87.5. |
| 88 to 95 | `dd` filled one node's disk completely. That node stopped storing batches and stayed up; the others logged 50 more. |
| 103 | Restarted on the full disk, it exited with the index's "No space left on device". |
| 108 | With the filler gone it started, caught up, and acknowledged offset 1,343, as expected. |

So the reserve protects a node from its own data, but not from another program: with no room at all it cannot start, even
to serve reads.

## Whom to ask for a repair

Waiting for one peer's answer before asking the next would let each dead or lying peer cost a timeout. Asking all at once
would fetch six copies of everything. So a node asks the next peer every half second, whether or not the last has
answered, and at once after a useful answer. The alternatives were not built.

## Catch-up behind live work

Lowering the reading threads' priority was rejected unbuilt: a starved thread can hold a lock of the store, or delay a
collector's pause, and then live work waits for it. Instead a peer rests after each answer for as long as the answer took.
What this does to live latency during a rebuild has not been measured.

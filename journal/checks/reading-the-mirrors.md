# Reading the mirrors

A model that had not written the code had a quarter of an hour for [mirrors](../mirrors.md) and slim frames, at 8dc39d5b4. It looked only for what is grave, and found two bugs. Both are fixed.

## A running mirror never learnt of a change of the roster

The mirror took its roster from the catalog. But the catalog's changes have no proofs, and `Roster.mergedWith` passes over such changes in silence. An app that had heard of a change sent the proof, and that was longer than the 1 KiB which the mirror allowed a frame. On real processes:

| After | The mirror | The nodes |
|---|---|---|
| `propose authority --void-credentials` | **Served all three partitions to a void credential** | Refused it |
| That change, or a fifth seat | Closed the connection of an app that knew of the change | Served it |
| A fifth seat | Refused the newcomer's app | Served it |

By reading, a replaced member's apps would have been served too. Subscribers lost nothing, since they went to the members.

The mirror now takes the proven roster from its own client each second, and allows a frame as long as a proof. `MirrorTest` voids a member's credentials under a running mirror, and then reads from it.
That test was not run without the fix. The table above is the failure that was seen.

*A wrong guess.* The reader had first read `rosters.learn(catalog.roster())` as sound, and had suspected only a request that is open while a seat changes hands. The transport closes that connection before it sends. The bug showed when the growth run's mirror had sent no byte, although every subscriber had read everything. A fallback hides a dead mechanism, so check the mirror's counter too.

## A lying mirror could fill a paused subscriber's heap

A request was charged for its batches, but not for their certificates, and nothing is verified during a pause. An anchor may hold 256 headers, so thousands of one-byte messages could each bring tens of kilobytes. By arithmetic that comes to gigabytes.
The first and the last range of each of 16 requests could also have 16 MiB each.

A link now holds at most 96 MiB, proofs included, and a mirror that sends more is left. `MirrorReaderTest` has it, and failed without the bound. An honest mirror with very long blocks could meet the bound too, which costs only time.

## What was run

All used `tally dev --members 4 --cold`, a folder as the store, and 30,000 messages of 1 KB in three partitions. Each subscriber's output was compared with the input.

| Case | Result |
|---|---|
| A backlog | All came from the mirror. |
| An app without the right, and a revoked one | The library stopped first. Bare requests to the mirror got `FORBIDDEN`. |
| A frozen mirror | It was left, and all was read within 9 s. |
| Two of four nodes frozen | `/ready` failed between 50 and 60 s, and passed 2 s after they woke. The mirror then served again. |
| Another member's store, no folder, no profile, a `seal` in the section, a bad file of credentials | Each said why, and exited 1. |
| `httpListen` is taken | It warns, and serves. |
| From four members to five, with the fix | A mirror that ran throughout served an app with the founding roster, and the newcomer's app. The newcomer's own mirror served apps with either roster. |

## What was only read

- `Mirror`, `MirrorSession`, `ReadRights`, `BucketReader`, `MirrorLink`, `MirrorReader`, `Fetcher` and `Cursor.onMirrored`. No way showed for a mirror to cause a wrong delivery, a gap, `DIVERGED`, blame of a member or an endless wait.
- A deleted topic is unknown to the mirror, and so is the governance log's partition.
- A slim frame cannot unfold into more than a range and one batch.
- The queue of reads is bounded for each connection only. An app that connects again and again while the store hangs can lengthen it. It has since been bounded for the whole mirror.

## Not reached

A bucket over S3, a replaced member, a deleted topic, a recovery, several groups, encrypted topics, a gateway, a lying mirror on real processes, and the mirror's memory under a crowd. No seeds were swept after the fixes.

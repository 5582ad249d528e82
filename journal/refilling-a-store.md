# Refilling a store, and the buckets that banks have

**The problem.** A lost object store was refilled at 3.7 MB/s, which the smallest exchange nearly outruns. A bucket with Object Lock took no upload (OUT-20), temporary credentials could not be given,
and all but five readers made a new connection for each request. Nobody had seen on real processes that a refill cannot fill the disk (STORE-206).

## The refill

Four real nodes hold 0.8 to 2.4 GB in 8 partitions. One has it all in cold history, loses that, and gets an empty bucket in MinIO, behind a relay that holds each request for 30 ms.
The rate is that of `cold_uploaded_bytes_total`. Each row is one run, on 16 cores and a disk that others were using too.

| Change | MB/s |
|---|---|
| None, as measured earlier in the same way | 3.7 |
| All peers are asked at once, replies share one file and its syncs, and the store is asked whether the hole goes on only after 1, 4, 16 and then every 64 ranges | 12 |
| No two peers are asked for the same place | 28 |
| The state after the last range is remembered, and not read back. This run's disk was an image file, so its gain is not known | 22 |

**The target of 100 MB/s is missed.** In the last run, 13 of 14 samples found the thread at the disk: writing, resting as bulk writes do for the sake of the votes' syncs, or waiting for files to be freed.

*Wrong guess:* that the first change had removed the listings. There was still one for each range. A peer counted as idle as soon as its reply had arrived, so while that waited its places were dealt out again.
Each duplicate cost a listing, which made the replies wait longer. Stack samples of the thread showed it at once, after the counters had not.

A path from the peers straight to the store was rejected again, as in [cold-history](cold-history.md): it would be a second copy of the rules about lost branches.
Remembering a hole's end would save the last listings, but a store may show its objects again. Asking at growing intervals fetches at most three times more than was lost.

**A second round.** A profile by the wall clock had 60% of that thread in bulk writes. Each rests twice as long as its thread took to gather the bytes, up to 50 ms, and that time was counted from the thread's last write.
So every repair of 2 to 6 MB began with a rest of 50 ms for having been idle. A file's first write no longer rests. A repair also read back from the disk the block that it had just written, which was 5%, and no longer does.

| On a calm machine of 32 cores, with 1.6 GB and `uploadSeconds` 20. One run each | Uploaded | Fetched from the peers |
|---|---|---|
| Before | 43 MB/s | Not done after 25 s |
| With both changes | 87 MB/s over the first 16 s, and 180 in the last 4 of them | All 1.6 GB within 12 s |

The host took cores away during the first run, so the pair overstates the gain. The second run's audit passed. **Over the whole run the target is still missed**, by its slow start. Probably that is the lanes, which rest seven times as long as they work until they find themselves behind.
*A false alarm:* with the default `uploadSeconds` nothing at all was uploaded in the first 28 s. That is the rest which cold history gives any node after its start.

*Wrong guess:* that a longer refill would outgrow its slow start. On the calm machine 2.6 GB took 34 s from the first upload, which is 78 MB/s. The first 100 MB took about 7 s, and later steps of 4 s brought from 110 to 595 MB.

**What is left.** One thread checks and writes all repairs. A reply has at most 2 MiB, and a peer that reads it from its own distant store makes one request after another. A partition has one range under way.
Four lanes upload, and each reads back what it has written.

## STORE-206

The node had 1,700 MiB free on a volume of its own, and 2.4 GB to refill. With a working bucket its free space never fell below 1,330 MiB in two runs of about a minute, since what it fetched left again.
With a store that was full after 245 MB, it went on fetching until 830 MiB were free, which is its reserve of 832. It then stopped asking, and was still running half a minute later.

A later run was followed to its end, on two busy cores. With 1,700 MiB free, the node refilled 2,364 MB into MinIO in 74 s, and its free space never fell below 1,582 MiB. A subscriber then verified all of it through a mirror on that bucket.

## Buckets

| What | Change | Test |
|---|---|---|
| Object Lock | Every upload has `Content-MD5`. The newer checksums were left off, because some servers refuse them. | `UnrulyStoreTest` has AWS's rule, which MinIO lacks. `ColdMinioTest` uses a bucket that locks every version for a day. |
| Temporary credentials | `sessionToken` in the file that is read for each request. | `ColdMinioTest` gets them from MinIO's own STS. |
| Kept connections | The JDK's limit of five is raised to 128, by its only setting. Apache's client would have been two more libraries. | `UnrulyStoreTest` counts the connections of 32 readers. |

Nothing was run against AWS itself, and no node ran for long on a locked bucket. There a delete only hides an object, so the reserve that lets a full store expire anything frees no room.

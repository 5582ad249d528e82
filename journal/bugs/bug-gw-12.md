# GW-12: 89 bytes used up the gateway's heap, and one request stopped it for minutes

**How it showed.** A snappy chunk that claimed 1 GiB, or 3 KB of zstd that held a record with 16 million headers, ran the gateway out of memory. One request of 12,000 batches that each unpack to too much kept it from all other clients.

**Cause.** The libraries allocate what a batch claims. Headers were neither counted nor charged. Only the single batch had a limit, and it is unpacked on a thread that serves everyone.

**Fix.** `ClaimedSizes` reads snappy's lengths and the number of headers before anything is allocated. A batch may have 400,000 headers, and its user is charged for them. `UnpackingAllowance` lets a user's compressed batches unpack to 128 MiB a second,
over all its requests and connections. Beyond that they are not unpacked, and get an error that clients retry.

**Siblings.** Snappy without framing, and a chunk whose own length is false, are checked too. LZ4's buffers of up to 4 MiB are now used again, where each tiny batch could ask for a new one.

**Tests.** `UnpackingBombsTest` and `LongUnpackingTest`, on real processes.

**Cost.** One user's compressed traffic is limited to 128 MiB a second, with 256 bytes added for each record.

**Second reading.** By reading only: snappy's lengths and the headers are counted before anything is allocated for them. Nothing was found.

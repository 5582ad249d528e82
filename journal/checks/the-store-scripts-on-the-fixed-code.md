# The scripts of STORE-201 to STORE-213 on the fixed code

The scripts that first showed these bugs were run once each at 4b8dffdf1, on real processes and crowded cores. Their controls were not run.

Ten found the product right, and none showed its bug. Three could not judge, because their harnesses are older than the fixes.

| Script | Why it could not judge | With the harness adapted |
|---|---|---|
| STORE-206 | It waits for `scrub_repaired_total`, which a refill no longer raises. | It was not run, so that fix is still unconfirmed on real processes. |
| STORE-211 | The same. | By `cold_uploaded_bytes_total`, the refill ran at up to 3.7 MB a second. The script demands 3. |
| STORE-212 | Its listings lack `IsTruncated`, so the node refuses the first and never asks for the bad one. | The node kept running after both starts. |

STORE-213's script restarts no node, so it does not reach [what remains](../bugs/bug-store-213.md) of that bug.

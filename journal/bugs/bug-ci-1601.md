# CI-1601: `tally cache` took minutes on a busy machine

**Found by** the full checks, on 24b0ea64c. `StartCacheTest` failed after 283 s, with 13 s of CPU. In two earlier runs it had passed in 153 s and 180 s, though it needs about 70 s of CPU.

**Cause.** The cache was always made under `nice`. That suits the first command after a build, which does not wait for it. But `tally cache` waits, and beside busy processes it got about a tenth of their share. The test gives a command four minutes.

The failed run's own message is lost, so this is a cause that fits it and repeats.

**Fix.** Only the cache that is made in the background gives way.

| The unchanged test, on two cores beside four busy loops | Result | Time | CPU |
|---|---|---|---|
| Before | Fails, with `tally cache` still running | 282 s | 17 s |
| After | Passes | 175 s | 75 s |

**Cost.** For about half a minute, `tally cache` competes evenly with a node that runs on the same machine.

**Tests.** `StartCacheTest#whoeverAsksForItDoesNotWaitBehindAllElseOnTheMachine` fails without the fix. The test that found the bug is unchanged.

The same run failed in `FormatHashesTest`, since a new request had been added at level 3 and its hash had not been listed. No bytes of an older format had changed.

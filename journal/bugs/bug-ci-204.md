# CI-204: a node that a test had started again never came up (open)

**How it showed.** In one of three full checks, `DevAndDemoTest#devStopsOnSigtermRestartsWithItsDataAndOutlivesItsNodes` killed two of four nodes and started one again. No quorum formed within 120 s. The test passed when it was run alone.

**Cause.** It is not known, because the test dropped that node's output. One guess is that another test took one of its ports: `FreePorts` holds them only while the founding process lives, and here that has ended.

**What changed.** The test now waits for that node to listen, and so shows what it printed if it does not. It also claims the ports once the founding process has ended, which closes the one way to that failure that is known.
Before that change it passed 17 times in a row on crowded cores.

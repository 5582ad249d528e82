# How long the check takes

`./check` should be quick enough to run before every push, and must pass on 2 cores. Nearly all its time goes to tests that
start seven real nodes.

It runs one module and one test class for every 8 cores, up to 4 of each. Each figure is from one run, includes the static
analysis, and was taken on a 32-core machine that other work shared. The 2-core run was pinned to two of those cores, and began with
an empty Maven repository. Both runs passed.

| Module | 32 cores, 264d650 | 2 cores, a85a84c |
|---|---|---|
| ledger | 14 s | 14 s |
| transport | 13 s | 15 s |
| client | 16 s | 16 s |
| consensus | 18 s | 16 s |
| storage | 36 s | 42 s |
| serving | 13 s | 8 s |
| node | 71 s | 132 s |
| cli | 11 s | 7 s |
| simulator | 51 s | 38 s |
| adversary | 73 s | 207 s |
| checker | 14 s | 13 s |
| bench | 178 s | 342 s |
| acceptance | 171 s | 938 s |
| fuzz | 60 s | 30 s |
| **From start to end** | **9 min 33 s** | **30 min 41 s** |

Exchanges that run side by side could take each other's ports while a node is down. So `FreePorts` holds the UDP port of the
same number as a claim that other processes can see.

**Not tried.** Maven starts a module only after the tests of those that it depends on, so `node`, `faults`, `bench` and
`acceptance` run in a row. Building first and then testing them all at once should save several minutes on 32 cores, and nothing on 2.
There, only fewer starts of an exchange would help.

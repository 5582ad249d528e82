# How long the check takes, and what it needs

A newcomer should get from a fresh machine to a passing check with one command, and a developer should be able to run a check before
every commit. On 32 cores the aims are 3 minutes for `./check` and 13 for `./check --full`.
[Warm JVMs and one queue](warm-jvms-and-one-queue.md) has since replaced the two stages described here.

## The problem

There used to be one command, which let Maven run the tests: one module and one class for every 8 cores, up to 4 of each. Each figure
is from one run that passed, on a 32-core machine that other work shared.

| Commit | Cores | Acceptance tests | From start to end |
|---|---|---|---|
| 264d650 | 32 | 2 min 51 s | 9 min 33 s |
| a85a84c | 2, with an empty Maven repository | 15 min 38 s | 30 min 41 s |
| The last before the split | 32 | 14 min 35 s | 21 min 21 s |

Maven starts a module only after the tests of those that it depends on. So the acceptance tests began after six minutes, and were skipped
altogether if one earlier test failed. The last run kept only 7 of its 32 cores busy on average.

## The decision

Maven builds everything once, with the static analysis. `tools/run-tests` then starts JUnit's console launcher for each class, with the folder,
class path and options that Surefire gives it. No test's code, limits or timing changed, apart from a tag on some classes.

1. The first stage is all of `./check`: the unit tests, the simulator, the fuzzer's short campaign and a few classes on real processes. It runs one class for every 4 cores.
2. The second stage belongs to `--full`. It runs one class for every 5 cores, and at most 6. The classes tagged `slow` start first,
   so that none is left to run alone at the end. We stopped at 6 because they then keep about 20 cores busy, and their tests have time limits.
   The model's check and the check that the planted bugs still apply each take one of those places.

The stages do not overlap, because the simulator and the fuzzer take many cores, and real nodes have time limits.

We considered several Maven runs side by side, and did not try it. They could not share one limit on the number of exchanges, and each would
need the other modules' jars installed in a repository. A plain `mvn test` still works, for one class or for all.

Picking tests by file name can miss one in silence. So `TestSelectionTest` reads the compiled classes and fails for any test that `--full` would not run.
Exchanges that run side by side could take each other's ports while a node is down. So `FreePorts` holds the UDP port of the
same number as a claim that other processes can see.

## Measurements

Other work shared the machine during each of these runs, so none of them says whether the aims are met.

| Command | Cores | Load average | From start to end | Processor time |
|---|---|---|---|---|
| `./check` | 32 | 30 to 60 | 5 min 1 s | 46 min |
| `./check`, before the change under "A wrong guess" | 2, with nothing downloaded yet | 20 to 30 | 17 min 29 s | 30 min |
| `./check --full`, without the model, and before the change under "The longest class" | 32 | 35 to 98 | 19 min 4 s | 187 min |

No test missed a time limit in them. Two tests failed in the second run and three in the third, on names and a path that a renaming had missed.

On an idle machine of 32 cores, `./check --full` took 13 min 30 s at `d167918e`. One of its 1,401 tests failed, because a restarted gateway found its port taken. The gateway's rig
chose ports without claiming them, so a test in another process could choose one while its gateway was down. It now takes them from `FreePorts`, as the nodes do.
At `b0264446` it then passed in 13 min 45 s, and `./check` passed in 3 min 30 s. Both ran in a clone, with the libraries already downloaded. The time on 2 cores has not been measured again.

**The longest class.** `RecoverCommandTest` had grown from five tests to nine, and took 15 of those 19 minutes by itself. Each of its tests starts
its own exchange, so it is now tagged `split`, and each is a job of its own.

**A wrong guess.** We first gave each class a JVM of its own on every machine. On 2 cores the check then took 17 min 29 s and 30 minutes of
processor time, since each JVM compiles the same code again. The client's tests took 52 s that way and 21 s in one JVM, those of consensus 119 and 63 s, and
the simulator's 303 and 124 s. The machine was less busy for the second figures, so they overstate the gain. Now, where only one class runs at a time, a module's
classes share a JVM in the first stage. We also moved two classes of real processes, of 83 and 84 s on 2 cores, to `--full`.

## Fetching the JDK and Maven

The scripts use the machine's own JDK 25 and Maven if it has them, so that a machine behind a mirror or without a network works as before. Otherwise
`tools/setup/download` fetches them into `.tools/`, where the other test tools already were. Maven's own wrapper would not have fetched a JDK,
so we would have had two mechanisms. An archive is checked before it is opened, and is unpacked beside its folder and then renamed. Concurrent and killed
downloads therefore need no lock. One that is killed with SIGKILL leaves a `partial.*` folder, which nothing reads.

The checksums are pinned in the repository, because one that is fetched beside its archive proves only that the transfer was whole.

| Archive | Where its SHA-256 came from | Fetched from its real address? |
|---|---|---|
| Maven 3.9.16 | Computed from the archive, whose SHA-512 matched the one published beside it | Yes |
| Temurin 25.0.3+9, Linux, x64 and ARM | Adoptium's own `adoptium/containers`, `25/jdk/ubuntu/noble/Dockerfile` at f39414c9 | No |
| The same, macOS on ARM | Second hand: five other projects' scripts and notes pin this value | No |
| The same, macOS on x64 | Second hand: one other project, whose other three values match the above | No |

**Not tested.** We could not reach the JDK's site, and had no Mac or ARM machine. `DownloadTest` uses a server on loopback. We also ran `./check`
with the machine's JDKs, Maven, Node.js and `apt-get` hidden, a real JDK on a loopback server, and an empty Maven repository. If a pinned value is wrong, the
download is refused, and the message says how to install a JDK by hand.

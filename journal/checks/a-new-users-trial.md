# A new user's trial

A model that had written none of the project followed the README on commit 45cf493e, and then tried to break the small fixes that only their authors had tested. Each step ran once, on a busy machine.
**All of them held.** Reading the documents against the code found one open bug that was not listed, and two gaps in what operators are told.

## The README and the archive

The clone was fresh, but the JDK, Maven and the libraries were already on the machine. Only the exchange's folder differed from the README's, and heaps were limited. The line with `kcat` and `./check` were not run.

| Step | Outcome |
|---|---|
| `./tally demo` | It built the project, told all eight parts of its story, and exited 0 after 50 s. |
| `./tally dev` | Seven nodes were ready after 18 s. |
| Creating a topic, publishing, subscribing and verifying | The message came back, and its receipt was valid. |
| The Java sample | It logged a message and read one. Warnings of the JVM and of SLF4J come first. |
| `tools/release` | The archive has 158 MB, and its checksum was right. |
| `dev` and the same four commands, from the archive outside the checkout | The same outcome. |

## Attempts on the small fixes

These ran from the archive, against four nodes.

| Fix | What was tried | Outcome |
|---|---|---|
| Text from Windows | Byte order marks and line ends that are cut between reads, two joined files, a mark alone, UTF-16, and lines of 1 MiB and one byte more | The messages were those of a clean file, and each error named its line. |
| zstd without native code | A record of 1 MiB, read with no temporary folder | It came whole. No `noexec` mount was used. |
| The exit code after a gap | Starts from an offset, a time and a shared group | Each exited 1, and the group's next run exited 0. |
| A cap on an app's bytes | New keys for the app, and another member's node | Both were refused at the cap, and another app went on. |
| Private topics and names | A rival reads, asks for a receipt or the offsets, and takes three look-alike names | All were refused. |
| Synced proofs | `strace` on receipts in new folders, a publish that fails half way, an export, a history and a vote | Each file and folder was synced. When syncs were made to fail, `publish` exited 1. Evidence was not tried. |
| Unsigned receipts | One beside a valid receipt, and one with a bit flipped in each of its 2,357 bytes in turn | The command exited 1, and every altered file was invalid. Only the Java verifier was used. |
| Frozen readers | Three subscribers are stopped while 24 MB are published | The kernel held 30 KB for each, and each got all 24 MB when it woke. |
| `status` at a full share | Plain, with `--json` and with `--summary`, after a quorum had lowered the limit | Each exited 1, and another member's exited 0. A group could still save. |
| Alerts | The rules were read against a node's metrics | The open proposal, the full cap and the full share showed. Prometheus was not run. Each rule waits five minutes, so a share that fills faster gives no warning. |

## What the reading found

- A lying leader and a leap of the clocks can cut a brief retention short. That now has a test, as [NEW-CORE-101](../bugs/bug-new-core-101.md).
- The changelog did not mention a node's mark, which changes how data folders are backed up and moved.
- The recovery guide said that any copy without its mark counts as restored. By `RollbackMark.settle`, a snapshot of a volume does not, since its files keep their dates of birth. Nor does a backup of level 1, which has no count.
  If all members restore such backups on new machines, nothing halts. The threat model excepts that, and the guide now does too. It was not run.

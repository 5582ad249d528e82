# Auditing without touching

**A data folder.** An auditor must see what the node would serve, and must leave the folder as it was. But opening a store writes: it cuts a torn tail, sets damaged files aside, and RocksDB rewrites its own.

| Considered | Why not |
|---|---|
| A second, read-only reader of the journal and history files | It would have to repeat recovery, and could come to differ from it unnoticed. |
| Copying the folder | It may be terabytes. |
| Hard links in a scratch folder | A write to a linked file reaches the original, and a link changes its count. |

The store already runs on a `Disk` interface, for the simulator. `OverlayDisk` opens the real files for reading only, keeps renames and cuts in memory, and copies a file before its first write. The index is rebuilt in
a scratch folder, so the folder's own index is not audited; it holds nothing of its own. The store's checksums only say where to look: an attacker can recompute them, so every certificate is verified too.

**Live members.** Comparing head hashes would be cheap, and would show a fork. It would not show a member whose old data is damaged or who serves something else than it signed, so the audit reads every copy in full.
The hindmost copy is always read next, which bounds the memory to a range or two for each member, and the copies share one cache of checked signatures.

**An honest member was once reported as silent.** A client of several groups leaves group 0 five seconds after its last look-up. It used to close every link then, so an audit that was still running lost its open
questions and blamed whoever had been asked. Only a busy machine made the tests' audits last that long. A link that waits for an answer is now spared.

**A fork needs no doctored software.** The test for it uses the shipped node: three members restore a backup and carry on with the other two honest ones. The demo's liar does need such software, and shipped code has none, so
`./tally demo` starts that one node from the `faults` module. A release's demo leaves the step out.

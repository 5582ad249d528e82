# NEW-COMMANDS-2: small faults of the commands and the node's process

These were noted beside the OPS and SEC bugs, some only from reading the code.

| What happened | Fix | Test |
|---|---|---|
| `status --only-member` called a sound exchange HALTED. | It shows that member alone, and fails saying that one member cannot tell. | `StatusOfOneMemberTest` |
| A command whose output went to a full disk exited 0. | It exits 1. `publish` does not, since its messages would be sent again. | The same |
| `roster update` accepted another exchange's founding roster. | It compares the fingerprints. | The same |
| `publish </sys/...` said "tally: null." | It reads a file to its end, whatever size that claims. | The same |
| A group's name of 70,000 characters printed "This is a bug". | It is refused in words. | `GroupGoesOnTest` |
| `topic create` ignored `--spread` when the topic existed. | It compares the number of groups. | `GovernanceCommandsTest` |
| With `ulimit -n 1024`, outsiders' sockets could take every file. | The node refuses a limit that `doctor` calls a problem. | `PreflightTest` |
| `TALLY_JAVA_OPTS=-Xmx1g` failed beside the node's `-Xms`. | The launchers lower that for a small heap. | `NameNotYetKnownTest` |
| The data folder was open to other users. | One that the node makes is its owner's alone. | The same |
| No alert warned that apps would be turned away. | `TallystickConnectionsRunningOut` | `AlertRulesTest` |
| A vanished idle client kept its share for two hours. | With epoll, accepted sockets are probed after two minutes. | `BacklogBudgetsTest` checks the option only |
| A liar's 200 open proposals hid all others in the console. | Each member has 200 places, and so have the settled ones. | `GovernanceViewTest` |
| Evidence that a command found was saved with the profile's roster. | It is saved with the client's latest. | `MemberNoticesTest` |
| Two pages gave 17 MiB as the largest frame. | They say 32 MiB. | |

**Not a fault on a heap that a node accepts.** A revoked app draws on its member's budget for unfinished frames. A member's revoked apps have
32 connections, for 10 s each, and a frame has at most 4 MiB. That is 128 MiB, of a budget of at least 250 MB.

**Cost.** A node needs a limit of about 2,500 open files to start. `topic create --spread` fails for an existing topic if groups that have been added since would spread it further.

**Second reading.** Each small finding of the reviews of the commands, of security and of recovery was matched with a row above, or with OPS-12, SEC-12 or REC-10. A data folder that `tally recover` made was
still open to other users: see [NEW-OPERATOR-1](bug-new-operator-1.md).

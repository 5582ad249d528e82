# SPEC-2: a removed user stayed connected, and all others were locked out

**Who found it.** A model that compared the code with outside specifications and had not written it.

**How it showed.** The gateway read its file of users through the file's group. After `remove-user`, the removed user went on publishing, and nobody else could log in.

**Cause.** There were two. Every change wrote the file anew with mode 600, so the gateway could no longer read it. And a gateway that could not read the file kept every login.

**Fix.** The new file begins as a copy of the old one with its attributes, so its mode, owner and access list stay. A gateway that fails to read the file twice in a row, a second apart, closes all logins.
The other files that are written with mode 600 are secrets, whose readers demand that mode, so they need no change.

Two commands that ran together could also undo a removal, since each read the file and then replaced it. That was found by reading. A change now takes a lock file, and a second one is refused aloud.
A lock on the file itself would not do: POSIX drops it when any descriptor of that file is closed, and the file is replaced.

The first fix copied a read-only mode before it wrote the copy, so only root could change a file of mode 440. A model that read the change noticed that. The mode is now set last.

**Cost.** A file that stays unreadable now stops connected users too. A command that is killed in mid-change leaves the lock file, which the next command names.

**Tests.** `UsersTest#aNewFileIsPrivateAndAChangeKeepsWhoMayReadIt`, `#aChangeIsRefusedWhileAnotherIsUnderWay` and `GatewayLoginTest#nobodyStaysConnectedWhileTheUsersCannotBeRead`.

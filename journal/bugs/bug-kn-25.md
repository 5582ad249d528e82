# KN-25: a removed user logged in by a users file that was mounted by itself

**Who found it.** A model that read the journal and the code. It is what stayed of [OUT-13](bug-out-13.md).

**How it showed.** The host turns a symbolic link to a new users file. The container's mount keeps the old one, and its mount table does not change.

**Cause.** The gateway noticed a mounted file only once it had been deleted or renamed outside, and otherwise just warned.

**Fix.** No fact shows a link that is turned, so the gateway refuses a users file that is mounted by itself, at its start and at each read. The guide has always said to mount the folder. Certificates keep the milder rule, since an old one grants nothing.

**Tests.** `UsersTest#nobodyLogsInByAFileThatIsMountedByItself` and `#aGatewayDoesNotStartOnAFileThatIsMountedByItself`. They replace two that allowed such a file until it was replaced.

**Cost.** A container that mounts the file alone, as Kubernetes does with `subPath`, must mount its folder.

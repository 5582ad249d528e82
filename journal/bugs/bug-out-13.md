# OUT-13: a removed user still logged in, if the users file was mounted by itself

**Found by** a model that tried other systems' bug reports on the product and had not written it.

**How it showed.** `remove-user` on the host said that the user could no longer log in. Ten seconds later the user did, at a gateway that had the file mounted as `docker run -v` does. Certificates were followed in the same way.

**Cause.** The command renames a new file into place, and the mount keeps the old one.

**Fix.** `FollowedFile` notes the mount's source in the kernel's table, and fails once that has been deleted or renamed. Nobody then logs in, all are disconnected, `/ready` fails, and the log says to mount the folder. A replaced certificate is reported, and the earlier one stays in use. The gateway warns of such a mount when it starts.

**What was weighed.** The count of links misses an editor that keeps the old file as its backup. To write in place would help only our own commands, and a crash would leave half a file. To refuse the mount would stop gateways whose file never changes.

**A failure to read is no removal.** A gateway that ran out of descriptors used to disconnect everybody. `LastKnownUsers` compares the file's key, time and size with those of the last read, which takes no descriptor. Users are disconnected only if the file is gone or has changed.

**Limits.** If the host turns a symbolic link to another file and keeps the old one, nothing inside the container shows it. Only the warning at the start covers that.

**Tests.** `UsersTest#nobodyLogsInByAMountedFileThatHasBeenReplacedOutside`, `#aGatewayDoesNotStartOnAMountedFileThatWasReplacedBefore` and `#aFailureToReadRemovesNobodyUnlessTheFileHasChanged`.

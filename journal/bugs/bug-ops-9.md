# OPS-9: a node that booted before its name resolved stayed down

**How it showed.** It logged "Cannot listen for peers on HOST:PORT: null" and exited with 2, which the service file does not restart.

**Cause.** Every failure to listen counted as a wrong configuration.

**Fix.** Before it opens its data, the node waits until both of its addresses are this machine's. It tries each second, and says why each minute.

**Siblings.** An address that is not yet assigned is waited for in the same way.

**Test.** `NameNotYetKnownTest` gives the name to a waiting node, and sees it listen. systemd itself was not run.

**Cost.** A node with an address that will never be its own waits and warns, where it used to exit. `tally node --check` still fails at once.

**Second reading.** By reading, the wait comes before the data is opened, and again after a change of keys. Nothing was found.

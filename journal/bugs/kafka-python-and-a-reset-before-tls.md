# kafka-python stops if a connection is reset just before TLS

**How it showed.** `LibrariesThroughFaultsTest#whenGatewaysWithLoginsAreKilled` failed once on a busy machine. The other four libraries went on with the standby. kafka-python's producer logged one uncaught `ConnectionResetError`,
9 ms after it had lost the killed gateway, and from then on only let its records expire.

**Cause.** It is in kafka-python 2.3.0, by its traceback and its source. The dying process's port still took the next connection, and the kernel then reset it. `_wrap_ssl` catches only `SSLError`, so the connection is never closed, and stays in its handshake.

**Not fixed.** A process that is being killed can do nothing about it. The gateway's reference names it. The test is unchanged, so it can fail so again. It was not reproduced.

# kafka-python stops if a connection is reset just before TLS

**How it showed.** `LibrariesThroughFaultsTest#whenGatewaysWithLoginsAreKilled` failed once on a busy machine. The other four libraries went on with the standby. kafka-python's producer logged one uncaught `ConnectionResetError`,
9 ms after it had lost the killed gateway, and from then on only let its records expire.

**Cause.** It is in kafka-python 2.3.0, by its traceback and its source. The dying process's port still took the next connection, and the kernel then reset it. `_wrap_ssl` catches only `SSLError`, so the connection is never closed, and stays in its handshake.

**A wrong guess.** It was first thought that a process which is being killed can do nothing about this. It can, beforehand.

| Option | Outcome |
|---|---|
| Another release of kafka-python | 2.3.0 was the newest that conda-forge offered here. |
| Catch the error in the test's script | That would test another client than the one that users have. |
| Netty's epoll sockets, which have `TCP_DEFER_ACCEPT` | By their source, they read on and close as soon as the client does, even while reading is paused. That would drop requests with `acks=0` that wait in the socket. Not built. |
| **`TCP_DEFER_ACCEPT` on the JDK's socket** | Chosen. The JDK has no such option, so `DeferredAccept` finds the descriptor in `/proc/self/fd`. |

With that option Linux keeps a connection half open until its first byte, and forgets it in silence when the port closes. The client's first TLS record then draws the reset, inside `_try_handshake`, which catches it.
A probe's empty connection still gets through at once, by its FIN. Only a gateway with TLS sets the option.

kafka-python's own connection class showed both, against a bare socket that was closed at that very moment. Without the option it threw the `ConnectionResetError` and stayed in its handshake. With it, it was disconnected in the ordinary way.

**What is left.** If the port closes between the client's SYN and its ACK, that ACK draws a reset. On loopback both pass within one system call. Across a network it is one round trip, and the reset must then also arrive between two of the client's system calls.
A proxy in front of the gateway, or another system than Linux, is as before.

**Test.** `GatewayLoginTest#aKilledGatewayResetsNoConnectionThatHasYetToSendAByte`, which fails without the option. `whenGatewaysWithLoginsAreKilled` is unchanged.

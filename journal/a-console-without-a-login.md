# A console without a login

**The problem.** The console must respect the access lists, and its reader has no credential. A node holds every payload. Its HTTP port is often
opened to a Prometheus server, on the promise that it shows no message.

| Option | Why not |
|---|---|
| The browser is a client, with a credential | It cannot speak our mutual TLS. It would take a second client protocol, and a secret key in a page. |
| A token in the node's configuration | One more secret to make, hand out and rotate, sent without TLS. An operator who is remote has ssh already. |
| A port of its own | One more port for each node. Whoever bound it widely would still expose everything. |
| **The same port, for callers on this machine** | Chosen. |

None of the others was built. The choice has three parts, so that no one mistake shows a message.

1. The caller's address must be loopback, and so must its `Host`. The first keeps out whoever can reach `/metrics`. The second keeps out a web
   site that points its own name at 127.0.0.1.
2. The console reads as the app `console` of its own member. So the members' lists bind it with no new rule, and a topic that names
   only `customs/release-desk` is closed to the console of customs. Headers count as reading, as they do for clients.
3. Contents are off unless the configuration turns them on. A machine has other users, and a sidecar makes every caller look local.

It replays the governance log from the store for itself, before each read, and shares no catalog with the replica. A node that is catching up may
hold a topic's creation and not yet the decision that closed it, so it shows no chain.

`tally dev` forwards port 8080 to the first node that is up, where it could have given that port to one node. People kill nodes there to see what happens, and
the console should not be the first thing to go.

# GW-1655: a kafkajs producer with `acks=0` lost its records at a standby

**Found by** a model that read the fix of [GW-1504](bug-gw-1504.md). Another model reproduced it on real processes.

**How it showed.** The holder was restarted between two sends, and stood by. No later record was logged, and every send succeeded. That lasts until the producer's metadata expires, by default after five minutes.

**Cause.** A closed connection is all that a broker can tell such a producer. The other clients then ask for the leader. kafkajs does so only if a request was waiting, and none with `acks=0` waits. So it connects to the same address again and sends its next batch.

**Fix.** Without logins, `HolderRelay` passes the batches on to the holder, in order, and the producer's next question for the leader waits for them.
With logins the standby has no right to act as that user at the holder. There it resets the producer's next connection before the login, once for each dropped batch. That makes kafkajs ask for the leader.

**What else was tried or weighed.**

| Way | Outcome |
|---|---|
| Close the connection in place of the answer to the password | The test still failed. kafkajs takes that for a wrong password. |
| Reset it at the handshake, through TLS | The test still failed. TLS first says farewell, and kafkajs sees an ordinary end. |
| Reset it without logins too | kafkajs sends nothing there for which it waits. It was not built. |
| Let the standby publish the batches itself | Nothing would fence them against the holder's. It was not built. |

**Cost.** Without logins, such a producer takes a connection between the gateways until it asks again. With logins it still loses what it sends before it sees its connection close, as any client with `acks=0` does.

**Test.** Both tests of `UnansweredSendsTest` fail without the fix.

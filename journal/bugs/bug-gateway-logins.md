# A replaced gateway called a password wrong, and a removed user stayed connected

**How it showed.** After a failover between gateways with users, a kafkajs consumer came back to the first and stopped for good. A removed user still published after 65 s, and a renewed certificate was not shown. aiokafka could not log in.

**Cause.** "Served elsewhere" was sent as an authentication error, because clients show its text. They also take it for final. The users were read only at a login, and the certificate only at the start. Version 0 of the handshake was advertised, and refused.

**Fix.** Any failure of a login but a wrong password closes the connection, and is logged. `LoginFiles` reads the files every second. Kafka's session lifetime was weighed for that, but older clients do not log in again, and it would leave the user in until the session ends.

**Tests.** `GatewayLoginTest`, and `SecondGatewayTest#withPasswordsOnlyTheUsersOfAnAppThatIsServedElsewhereAreTurnedAway`.

**Cost.** A client that knows only a gateway which cannot serve it now tries on until its own timeout, and each try questions the holder's claim.

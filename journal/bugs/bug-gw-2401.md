# GW-2401 and GW-2403: a gateway never gave up an app that had no user left

**Who found it.** A model that tested the gateway on real processes and had not written it.

**How it showed.** After a user had been given new keys, a standby took the claim over with the old ones, and 47 records of a later producer failed. And a removed user's app could not move to a gateway of its own until the shared one was restarted.

**Cause.** Nothing took an app out of `ServedApps`, so its claim went on being renewed, or contended for.

**Fix.** The rule of [GW-2402](bug-gw-2402.md): an app whose profile no user has is given up, with its claim and its client.

**Test.** `GatewayLoginTest#anAppWhoseLastUserIsRemovedIsLeftToAnotherGateway`. The failover has no test of its own.

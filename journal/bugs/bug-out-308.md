# OUT-308: a guest that was renewed in time was cut off at its gateway

**Who found it.** A model that tried other projects' bug reports on real processes.

**How it showed.** The renewed profile was put in the old one's place. From the first credential's expiry on, the running producer got `TOPIC_AUTHORIZATION_FAILED`, while a new one was served.

**Cause.** A profile was read only at the login.

**Fix.** The gateway looks at its users' profiles every second, as it does at its other files. It closes a connection whose profile has changed, and the client logs in again under the new one. A profile that cannot be read counts as it was last read, so a copy that is half written disconnects nobody. [GW-2402](bug-gw-2402.md) has the other half of this rule.

**Test.** `GatewayLoginTest#aUserWhoseProfileGetsANewCredentialIsDisconnectedSoThatItGoesOnUnderThat`.

**Cost and limit.** One look at each user's file a second. A gateway without users reads its `--profile` only at its start.

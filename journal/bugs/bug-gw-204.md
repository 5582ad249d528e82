# GW-204: with logins, nobody took over from a holder that was cut off

**Found.** A model that tested the gateway and had not written it found it. Clients stood for as long as the cut lasted.

**Cause.** A standby acted only for apps that had logged in there, and the holder sends clients only to a peer that serves.

**Fix.** When a peer reports that it is cut off, a standby reads the claims of all apps in its file of users, and asks for those that a peer holds. To connect every app at the start was rejected, as it would take claims for apps that nobody uses.

**Cost.** One read for each such app when a peer is cut off.

**Test.** `AppsOfAGatewayTest.aStandbyAtWhichNobodyHasLoggedInTakesOverFromAHolderThatIsCutOff`.

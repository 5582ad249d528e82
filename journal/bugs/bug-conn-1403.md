# CONN-1403: a gateway with a wrong date refused every record, or took timestamps that readers did not get

**Found by** a model that tested the gateway and had not written it, on 4b8dffdf1.

**How it showed.** A gateway that was two hours behind gave records with the true time `INVALID_TIMESTAMP`. One that was two hours ahead acknowledged its own machine's time, for which consumers were shown the certified time.

**Cause.** `BatchIntake` went by the machine's clock alone.

**Fix.** It now goes by the later of that and the certified time, and by the certified time alone if the claim's last write showed the machine to be ahead.
The clock by which producers are forgotten would not do. It distrusts a machine that has woken from a suspension until the next write, and every record would be refused meanwhile.

**Cost.** A clock that leaps forward is believed until the claim's next write, and so is a certified time that has run ahead in the claim's partition. A record that is further ahead than the lead allows can be taken then, and is shown as a native publisher's would be.

**Test.** Two cases of `WrongDateTest` fail without the fix, and the tester's script now passes.

# NEW-SIM-7: a client that had read lost decisions called honest members liars

**How it showed.** In about one of 200 seeds of `./tally simulate --losses`. A client had read the governance log's lost branch, and had yet to hear what the recovery kept. An honest member sent it the new log's next batch, and the client reported that member as lying.

**Cause.** Any certified batch that did not continue what had been read was taken for a lie.

**Fix.** If its certificate is valid and of another recovery, the member is only taken for stale, as one that serves a lost branch already was (`GovernanceLog.append`). The client starts again once it has heard what was kept, as before.

**Test.** `GovernanceLogTest`, which fails without the fix.

**Cost.** None.

**Second reading.** By reading only: the milder verdict needs a valid certificate, and the range is refused either way. Nothing was found.

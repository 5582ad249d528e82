# STRESS-204: paused consumers kept the gateway's memory, and starved the app's other clients

**Who found it.** A model that tested this part and had not written it.

**How it showed.** Beside 450 paused consumers, a new producer had 1 of 20 records acknowledged in 45 s.

**Cause.** Only a connection's next fetch dropped what had been read ahead, and a paused consumer sends none.

**Fix.** While the user has no memory to spare, a timer drops what has not been asked for in 3 s.

**Tests.** `SlowReadersTest#whatWasReadAheadForAPausedConsumerMakesWayForItsAppsOtherClients`.

**Cost.** Those records are fetched from the members again.

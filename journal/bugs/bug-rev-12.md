# REV-12: the gateway's lag fell to 0 when it could not find an end

**Who found it.** A model that reviewed the design.

**How it showed.** By reading: an app that lost the right to read had a lag of 0.

**Cause.** Any failure counted as an end of 0.

**Fix.** `LagMeter` calls that unknown, and the group then has no sample.

**Tests.** `ResumedOffsetsTest#aLagThatIsNotKnownIsNotShownAsZero`.

**Cost.** None.

**The same mistake in probes.** A probe took the end of its stream for an idle gateway, so a dead one behind a proxy passed for running. It now counts as silent, which `PeerProbesTest` shows.

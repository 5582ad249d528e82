# LIB-10: one liar made `Start.end()` start at offset 0

**How it showed.** A member said that the partition was empty, while the others were catching up or took 2 s longer. The app got the whole history as news.

**Cause.** `SubscriberEngine.findLandmark` took any one answer, and the liar's own answer started the 2 s that the others were given.

**Fix.** The end and the latest checkpoint are fixed only on a quorum of answers, of which none is [marked](bug-kn-1.md). The question is put again until then, and no answer shortens the others' time.

**Test.** `EndWithoutAQuorumTest`.

**Cost.** Without a quorum, a subscription from one of these two starts waits. Every other start still reads from any one member (P5), and so do these for a client that has chosen to trust its home alone.

**Second reading.** By reading, only unmarked answers count, each round has fresh witnesses, and closing the subscriber ends the asking. Nothing was found.

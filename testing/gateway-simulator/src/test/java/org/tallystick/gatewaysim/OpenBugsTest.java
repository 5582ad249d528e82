package org.tallystick.gatewaysim;

import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;

/** A mark cannot stand in a story's own class, whose tests {@link InTheSimulator} takes over first. */
class OpenBugsTest {
    @KnownBug("LIB-202")
    @Test
    void sixteenSubscribersSoonHaveTheirPartitionsWithMembersFarApart() throws Exception {
        InTheSimulator.run(DistantGroupTest.class, "shareAmongSixteenWithMembersFarApart");
    }

    @KnownBug("GW-207")
    @Test
    void shortLivedProducersDoNotEachLeaveALastingWrite() throws Exception {
        InTheSimulator.run(ManyProducersTest.class, "letShortLivedProducersComeAndGo");
    }

    @KnownBug("GW-1101")
    @Test
    void anAiokafkaProducerThatStartsWhileTheStandbyIsDownLearnsOfIt() throws Exception {
        InTheSimulator.run(TopicsAsToldTest.class, "startAiokafkaWhileTheStandbyIsDown");
    }
}

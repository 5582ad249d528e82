package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.groups.StartWatch.Beginning;
import org.tallystick.knownbugs.KnownBug;

class StartWatchTest {
    private static final ClientName CLIENT = new ClientName("desk", "rdkafka");
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);

    private final StartWatch watch = new StartWatch();

    private void tell(String group) {
        watch.onToldOfNone(group, 1, CLIENT, List.of(ORDERS), 0);
    }

    private List<Beginning> beginAtTheEnd(long connection, long end) {
        assertThat(watch.onEndLookedUp(CLIENT, connection, ORDERS, end, 0)).isEmpty();
        return watch.onFetch(CLIENT, connection, ORDERS, end);
    }

    @Test
    void aConsumerThatLooksUpTheEndAndReadsFromTheStartHasNotBegunAtTheEnd() {
        tell("billing");
        watch.onEndLookedUp(CLIENT, 1, ORDERS, 7, 0);
        watch.onOtherLookedUp(CLIENT, 1, ORDERS, 0);

        assertThat(watch.onFetch(CLIENT, 1, ORDERS, 0)).containsExactly(new Beginning("billing", ORDERS, 0, false));
        tell("billing");
        assertThat(beginAtTheEnd(1, 7)).as("once it has caught up").isEmpty();
    }

    @Test
    void groupsOfOneClientNameTakeTurns() {
        tell("billing");

        assertThat(watch.isTurnOf("audit", CLIENT, List.of(ORDERS), 1)).isFalse();
        assertThat(beginAtTheEnd(1, 7)).containsExactly(new Beginning("billing", ORDERS, 7, true));
        assertThat(watch.isTurnOf("audit", CLIENT, List.of(ORDERS), 1)).isTrue();
    }

    @Test
    void thoseThatWereToldTogetherGetTheLowestEndOnceAllHaveBegun() {
        tell("billing");
        tell("audit");

        assertThat(beginAtTheEnd(1, 7)).isEmpty();
        assertThat(beginAtTheEnd(2, 9)).map(Beginning::offset).containsExactly(7L, 7L);
    }

    @Test
    void aStrangerThatBeginsAtTheEndIsNotTakenForAGroupThatBeginsAtTheStart() {
        tell("billing");
        beginAtTheEnd(1, 7);

        watch.onTime(20_000);
        watch.onOtherLookedUp(CLIENT, 2, ORDERS, 0);

        assertThat(watch.onFetch(CLIENT, 2, ORDERS, 0)).containsExactly(new Beginning("billing", ORDERS, 0, true));
    }

    @Test
    void norIsItWhileAnotherConnectionHasLookedUpTheStartAndHasYetToFetch() {
        tell("audit");
        watch.onOtherLookedUp(CLIENT, 3, ORDERS, 0);

        assertThat(beginAtTheEnd(4, 7)).isEmpty();
        assertThat(watch.onFetch(CLIENT, 3, ORDERS, 0)).containsExactly(new Beginning("audit", ORDERS, 0, true));
    }

    @Test
    void aGroupIsNotedOnceThatConnectionProvesToBeAMonitor() {
        tell("billing");
        watch.onOtherLookedUp(CLIENT, 2, ORDERS, 0);
        beginAtTheEnd(1, 7);

        assertThat(watch.onEndLookedUp(CLIENT, 2, ORDERS, 9, 0))
                .containsExactly(new Beginning("billing", ORDERS, 7, true));
    }

    @Test
    void orOnceItHasHadItsTurnToFetch() {
        tell("billing");
        watch.onOtherLookedUp(CLIENT, 2, ORDERS, 0);
        beginAtTheEnd(1, 7);

        assertThat(watch.onTime(1000)).isEmpty();
        assertThat(watch.onTime(1000 + StartWatch.TURN_MILLIS))
                .containsExactly(new Beginning("billing", ORDERS, 7, true));
        assertThat(watch.onFetch(CLIENT, 2, ORDERS, 0)).containsExactly(new Beginning("billing", ORDERS, 0, true));
    }

    @Test
    void orToBeReadingAlready() {
        tell("billing");
        watch.onOtherLookedUp(CLIENT, 2, ORDERS, 0);
        beginAtTheEnd(1, 7);

        assertThat(watch.onFetch(CLIENT, 2, ORDERS, 3)).containsExactly(new Beginning("billing", ORDERS, 7, true));
    }

    @Test
    void aClientMayFetchOnAnotherConnection() {
        tell("billing");
        watch.onEndLookedUp(CLIENT, 1, ORDERS, 7, 0);

        assertThat(watch.onFetchOnAnyConnection(CLIENT, ORDERS, 3)).isEmpty();
        assertThat(watch.onFetchOnAnyConnection(CLIENT, ORDERS, 7))
                .containsExactly(new Beginning("billing", ORDERS, 7, true));
    }

    @Test
    @KnownBug("GW-805")
    void aGroupIsNotedThoughAnotherOfItsClientNameNeverFetches() {
        tell("paused");
        tell("billing");

        assertThat(beginAtTheEnd(1, 7)).map(Beginning::group).containsExactly("billing");
    }

    @Test
    @KnownBug("CONN-1116")
    void aLateStrangerThatReadsFromTheStartSetsNoGroupBack() {
        tell("billing");
        beginAtTheEnd(1, 7);
        watch.onFetch(CLIENT, 1, ORDERS, 8);
        watch.onOtherLookedUp(CLIENT, 2, ORDERS, 0);

        assertThat(watch.onFetch(CLIENT, 2, ORDERS, 0)).isEmpty();
    }

    @Test
    void aMonitorThatLooksUpBothEndsChangesNothing() {
        tell("billing");
        watch.onOtherLookedUp(CLIENT, 2, ORDERS, 0);
        watch.onEndLookedUp(CLIENT, 2, ORDERS, 7, 0);

        assertThat(beginAtTheEnd(1, 7)).containsExactly(new Beginning("billing", ORDERS, 7, true));
    }
}

package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

class MaintenanceTextTest {
    @Test
    void aNodeThatIsFarBehindIsNotShownAsCurrent() {
        NodeStatus behind = status(Standing.CURRENT, 3);

        assertThat(MaintenanceText.standing(behind)).isEqualTo("catching up");
        assertThat(MaintenanceText.remarks(behind, 0, 0))
                .singleElement()
                .asString()
                .contains("seconds behind the others in 3");
    }

    @Test
    void anyOtherIsShownAsItSays() {
        assertThat(MaintenanceText.standing(status(Standing.CURRENT, 0))).isEqualTo("current");
        assertThat(MaintenanceText.remarks(status(Standing.CURRENT, 0), 0, 0)).isEmpty();
        assertThat(MaintenanceText.standing(status(Standing.CUT_OFF, 3))).isEqualTo("cut off");
    }

    @Test
    void oneThatIsNotReadyForWantOfItsStoreIsNamed() {
        assertThat(MaintenanceText.remarks(status(Standing.CURRENT, 0, Map.of("scrub.seeking-holes", 1L)), 0, 0))
                .singleElement()
                .asString()
                .contains("object store");
    }

    @Test
    void oneOnALostBranchIsNotSaidToBeRebuilding() {
        NodeStatus lost = status(Standing.CURRENT, 2, Map.of("partitions.on-lost-branch", 2L));

        assertThat(MaintenanceText.remarks(lost, 0, 1))
                .singleElement()
                .asString()
                .contains("a recovery gave up", "empty one")
                .doesNotContain("rebuilding");
    }

    @Test
    void oneThatHasYetToEnactARecoveryIsToldTo() {
        assertThat(MaintenanceText.remarks(status(Standing.CUT_OFF, 0, Map.of("recovery.awaited", 3L)), 3, 3))
                .singleElement()
                .asString()
                .contains("recovery 3", "tally recover enact");
    }

    @Test
    void aRecoveryThatOnlyLiarsNameIsNotMentioned() {
        NodeStatus honest = status(Standing.CURRENT, 0);
        NodeStatus liar = status(
                Standing.CURRENT,
                0,
                Map.of("recovery.enacted", 3L, "recovery.awaited", 3L, "partitions.on-lost-branch", 1L));

        assertThat(MaintenanceText.vouchedRecovery(List.of(honest, liar, liar, honest), 2))
                .isZero();
        assertThat(MaintenanceText.vouchedRecovery(List.of(honest, liar, liar, liar), 2))
                .isEqualTo(3);
        assertThat(MaintenanceText.remarks(liar, 0, 0)).isEmpty();
    }

    private static NodeStatus status(Standing standing, long farBehind) {
        return status(standing, 0, Map.of("partitions.far-behind", farBehind));
    }

    private static NodeStatus status(Standing standing, int abstaining, Map<String, Long> counters) {
        return new NodeStatus(standing, 9, abstaining, 0, 7, 0, 0, 0, 0, List.of(), List.of(), counters, Map.of());
    }
}

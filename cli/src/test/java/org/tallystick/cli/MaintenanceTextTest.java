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
        assertThat(MaintenanceText.remarks(behind))
                .singleElement()
                .asString()
                .contains("seconds behind the others in 3");
    }

    @Test
    void anyOtherIsShownAsItSays() {
        assertThat(MaintenanceText.standing(status(Standing.CURRENT, 0))).isEqualTo("current");
        assertThat(MaintenanceText.remarks(status(Standing.CURRENT, 0))).isEmpty();
        assertThat(MaintenanceText.standing(status(Standing.CUT_OFF, 3))).isEqualTo("cut off");
    }

    private static NodeStatus status(Standing standing, long farBehind) {
        return new NodeStatus(
                standing,
                9,
                0,
                0,
                7,
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                Map.of("partitions.far-behind", farBehind),
                Map.of());
    }
}

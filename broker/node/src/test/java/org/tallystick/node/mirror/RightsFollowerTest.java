package org.tallystick.node.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.node.local.Founding;

class RightsFollowerTest {
    private long nanos;
    private boolean hasQuorum = true;

    @Test
    void rightsThatNoQuorumHasConfirmedForAMinuteAreNotUsed(@TempDir Path folder) {
        Roster roster = Founding.onLoopback(folder, 4).roster();
        var follower = new RightsFollower(
                reader -> CompletableFuture.completedFuture(
                        Optional.of(reader.apply(new Catalog(roster))).filter(_ -> hasQuorum)),
                () -> roster,
                new LatestRoster(roster),
                () -> nanos);
        assertThat(follower.current()).isNull();
        assertThat(follower.renew()).isNull();

        hasQuorum = false;
        nanos += TimeUnit.SECONDS.toNanos(59);
        assertThat(follower.renew()).contains("Too few members");
        assertThat(follower.current()).isNotNull();
        nanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(follower.current()).isNull();

        hasQuorum = true;
        assertThat(follower.renew()).isNull();
        assertThat(follower.current()).isNotNull();
    }
}

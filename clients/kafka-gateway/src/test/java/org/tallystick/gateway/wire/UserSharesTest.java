package org.tallystick.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.config.ClientProfile;

/** Thousands of real logins would take minutes, so these connections skip the password. */
class UserSharesTest implements RequestHandler.Source {
    private final UserShares shares = new UserShares(65_536);

    private List<Channel> connect(String user, int count) {
        var loginPolicy = new LoginPolicy.ByPassword(Path.of(""), Path.of(""), new Users(Path.of("")));
        return Stream.<Channel>generate(EmbeddedChannel::new)
                .limit(count)
                .peek(channel -> shares.addUser(
                        user, new KafkaConnection(channel, new Login(loginPolicy, Runnable::run, this), shares, this)))
                .toList();
    }

    @Test
    void aUserThatKeepsConnectingPushesOutOnlyItsOwnQuietestConnections() {
        List<Channel> earlier = connect("ana", 100);
        List<Channel> flood = connect("mallory", 9_000);
        List<Channel> later = connect("ben", 1_000);

        assertThat(earlier).allMatch(Channel::isOpen);
        assertThat(later).allMatch(Channel::isOpen);
        assertThat(flood.stream().filter(Channel::isOpen)).hasSizeBetween(4_000, 4_096);
        assertThat(flood.getLast().isOpen()).isTrue();
    }

    @Override
    public ProbeReport report() {
        return new ProbeReport(GatewayStanding.IDLE, 0);
    }

    @Override
    public CompletableFuture<Void> admit(ClientProfile profile) {
        throw new UnsupportedOperationException();
    }

    @Override
    public RequestHandler open(
            ClientProfile profile,
            MemoryShare memory,
            ScheduledExecutorService thread,
            String clientHost,
            ConnectionHandle connection,
            Inflow inflow) {
        throw new UnsupportedOperationException();
    }
}

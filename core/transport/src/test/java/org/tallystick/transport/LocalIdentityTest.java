package org.tallystick.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.transport.TestExchange.NODE;
import static org.tallystick.transport.TestExchange.next;

import java.io.IOException;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.UnknownVersionException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.transport.TestExchange.End;
import org.tallystick.transport.TestExchange.Server;
import org.tallystick.transport.TransportException.Reason;

/** Who gets in and what each end is told, with the native libraries and without. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class LocalIdentityTest {
    private final TestExchange exchange = new TestExchange(1);
    private final Roster roster = exchange.roster;
    private final Transport transport;
    private final Server server;

    LocalIdentityTest(boolean prefersNative) throws IOException {
        transport = new Transport("test", 3, prefersNative);
        server = new Server(transport, exchange.node(0), LinkLimits.CLIENT, 100);
    }

    @AfterEach
    void close() {
        transport.close();
    }

    @Test
    void nodesLearnWhoIsAtTheOtherEnd() throws Exception {
        End caller = connect(exchange.node(2), server);

        assertThat(caller.connection().peer()).isEqualTo(NODE);
        Connection accepted = next(server.accepted).connection();
        assertThat(accepted.peer()).isEqualTo(new RemoteIdentity.Node(0, 2));
        assertThat(accepted.lane()).isEqualTo(3);
        assertThat(accepted.loop()).isSameAs(server.home);
    }

    @Test
    void appsThatConnectAtOnceFromOneProcessKeepTheirOwnIdentities() throws Exception {
        List<End> callers = IntStream.range(0, 30)
                .mapToObj(i -> connect(LocalIdentity.of(exchange.app("app-" + i)), server))
                .toList();
        for (int i = 0; i < callers.size(); i++) {
            callers.get(i).connection().send(WireFrame.wrapping(new byte[] {(byte) i}));
        }

        for (int i = 0; i < callers.size(); i++) {
            End accepted = next(server.accepted);
            var app = (RemoteIdentity.App) accepted.connection().peer();
            assertThat(app.credential().app().name()).isEqualTo("app-" + next(accepted.frames)[0]);
        }
    }

    @Test
    void aMemberCannotPoseAsAnother() throws Exception {
        assertRefused(connect(LocalIdentity.ofNode(roster, 0, 2, exchange.nodeKey(3)), server), Reason.UNKNOWN_KEY);
    }

    @Test
    void aFutureNodeProvesItsOwnKeyAndNoOther() throws Exception {
        connect(LocalIdentity.ofFutureNode(new LatestRoster(roster), 0, exchange.authority(1)), server);
        assertThat(next(server.accepted).connection().peer())
                .isEqualTo(
                        new RemoteIdentity.FutureNode(0, exchange.authority(1).verifyingKey()));

        var another = new RemoteIdentity.FutureNode(0, exchange.authority(2).verifyingKey());
        var impostor = new LocalIdentity(LevelRange.OWN, new LatestRoster(roster), another, exchange.authority(1));
        assertRefused(connect(impostor, server), Reason.UNKNOWN_KEY);
    }

    @Test
    void aNodeThatTheRosterLacksIsRefused() throws Exception {
        assertRefused(connect(LocalIdentity.ofNode(roster, 5, 200, exchange.nodeKey(3)), server), Reason.UNKNOWN_KEY);
    }

    @Test
    void aCredentialIsUselessWithoutItsKeyEvenToItsIssuer() throws Exception {
        var thief = LocalIdentity.ofApp(roster, exchange.app("victim").credential(), exchange.authority(1));
        assertRefused(connect(thief, server), Reason.UNKNOWN_KEY);
    }

    @Test
    void aMemberCannotIssueCredentialsInAnothersName() throws Exception {
        LocalIdentity forged = LocalIdentity.of(ClientProfile.issue(roster, 1, exchange.authority(2), "forged"));
        assertRefused(connect(forged, server), Reason.INVALID_CREDENTIAL);
    }

    @Test
    void aClaimSeenInAnotherCertificateCannotBeReplayed() throws Exception {
        var victimsTlsKey = KeyPairGenerator.getInstance("EC").generateKeyPair().getPublic();
        IdentityClaim seen = IdentityClaim.sign(
                LevelRange.OWN, roster, new RemoteIdentity.Node(0, 2), exchange.nodeKey(2), victimsTlsKey);
        assertRefused(connectClaiming(seen), Reason.UNKNOWN_KEY);
    }

    @Test
    void aLaterReleaseWithNoLevelInCommonIsNamed() throws Exception {
        End caller = connectClaiming(new LevelRange(7, 8));
        assertRefused(caller, Reason.WRONG_VERSION);
        assertThat(caller.cause())
                .hasMessageContaining("older speaks format levels 4 to 5, and the newer format levels 7 to 8");
    }

    @Test
    void soIsTheReleaseOfLevelThree() throws Exception {
        End caller = connectClaiming(new LevelRange(2, 3));
        assertRefused(caller, Reason.WRONG_VERSION);
        assertThat(caller.cause())
                .hasMessageContaining("older speaks format levels 2 to 3, and the newer format levels 4 to 5");
    }

    @Test
    void soIsTheReleaseOfLevelOne() throws Exception {
        End caller = connectClaiming(out -> out.u16(1).put(roster.exchange()));
        assertRefused(caller, Reason.WRONG_VERSION);
        assertThat(caller.cause())
                .hasMessageContaining("older speaks format level 1, and the newer format levels 4 to 5");
    }

    @Test
    void aLaterReleaseSpeaksThisOnesLevelAndIsExcusedOnlyForLaterVersions() throws Exception {
        connectClaiming(claimOf(new LevelRange(2, 6)));
        Connection withLater = next(server.accepted).connection();
        connectClaiming(claimOf(LevelRange.OWN));
        Connection withSame = next(server.accepted).connection();

        assertThat(withLater.level()).isEqualTo(5);
        assertThat(withLater.excuses(new UnknownVersionException("level 6"))).isTrue();
        assertThat(withLater.excuses(new MalformedException("junk"))).isFalse();
        assertThat(withSame.excuses(new UnknownVersionException("level 6"))).isFalse();
    }

    @Test
    void theRangeOfLevelsCannotBeLoweredOnTheWay() throws Exception {
        IdentityClaim signed = claimOf(new LevelRange(2, 6));
        var lowered = new IdentityClaim(
                LevelRange.OWN, signed.exchange(), signed.peer(), signed.keyEpoch(), signed.signature());
        assertRefused(connectClaiming(lowered), Reason.UNKNOWN_KEY);
    }

    private IdentityClaim claimOf(LevelRange levels) {
        return IdentityClaim.sign(
                levels, roster, new RemoteIdentity.Node(0, 2), exchange.nodeKey(2), TlsKey.publicKey());
    }

    @Test
    void aMalformedClaimIsRefused() throws Exception {
        assertRefused(connectClaiming(out -> out.put(LevelRange.OWN).u8(1)), Reason.MALFORMED);
    }

    @Test
    void bothEndsLearnThatTheyBelongToDifferentExchanges() throws Exception {
        assertRefused(connect(LocalIdentity.of(new TestExchange(2).app("stranger")), server), Reason.WRONG_EXCHANGE);
    }

    @Test
    void aCallerAcceptsOnlyTheNodeThatItAskedFor() throws Exception {
        var other = new Server(transport, exchange.node(3), LinkLimits.CLIENT, 1);
        var impostor =
                new Server(transport, LocalIdentity.ofNode(roster, 0, 0, exchange.nodeKey(3)), LinkLimits.CLIENT, 1);

        assertThat(connect(exchange.node(1), other).cause().reason()).isEqualTo(Reason.WRONG_PEER);
        assertThat(connect(exchange.node(1), impostor).cause().reason()).isEqualTo(Reason.UNKNOWN_KEY);
    }

    private void assertRefused(End caller, Reason reason) throws Exception {
        assertThat(caller.cause().reason()).isEqualTo(reason);
        assertThat(caller.opened).isCompletedExceptionally();
        assertThat(next(server.refused).reason()).isEqualTo(reason);
        assertThat(server.accepted).isEmpty();
    }

    private End connect(LocalIdentity self, Server to) {
        var end = new End();
        transport.connect(transport.nextLoop(), self, NODE, to.address(), 3, LinkLimits.CLIENT, end);
        return end;
    }

    private End connectClaiming(Encodable claim) {
        var end = new End();
        transport.connect(
                transport.nextLoop(),
                TlsKey.certify(claim),
                server.address(),
                LinkLimits.CLIENT,
                new Greeting.Caller(new LatestRoster(roster), new ExpectedPeer.OfNode(NODE), 0, end));
        return end;
    }
}

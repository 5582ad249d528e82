package org.tallystick.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Members change their authority keys and their node keys after five of seven have approved a recovery of group 1. */
class SigningAgainTest {
    private static final int MEMBERS = 7;
    private static final int GROUP = 1;
    private static final Address NOWHERE = new Address("localhost", 1);

    private final Random random = new Random(1);
    private final List<SigningKey> authorities = new ArrayList<>(
            Stream.generate(() -> SigningKey.generate(random)).limit(MEMBERS).toList());
    private final List<PrivateKeys> nodeKeys = sevenNodeKeys();
    private final Path path;
    private final RecoveryPlan approved;
    private Roster roster = Roster.founding(
            "test",
            IntStream.range(0, MEMBERS).mapToObj(this::holderOf).toList(),
            Stream.of(sevenNodeKeys(), nodeKeys)
                    .map(keys -> new Group(
                            keys.stream().map(SigningAgainTest::entryOf).toList()))
                    .toList());

    SigningAgainTest(@TempDir Path path) throws IOException {
        this.path = path;
        for (int member = 0; member < MEMBERS; member++) {
            report(member, 1);
        }
        for (int member = 0; member < 5; member++) {
            review(member).sign(authorities.get(member));
        }
        approved = review(0).plan();
    }

    @Test
    void theyCanSignThatPlanAgain() throws IOException {
        changeKeysOf(2);

        for (int member = 0; member < 2; member++) {
            assertThat(review(member).shortcomings()).isEmpty();
            review(member).sign(authorities.get(member));
        }

        assertThat(folder().approved().approved().plan()).isEqualTo(approved);
    }

    /** OPS-203. The leaver's report is part of the plan, and its approval part of the quorum. */
    @Test
    void alsoAfterASignerHasBeenReplaced() throws IOException {
        var newcomer = new Member("newcomer", SigningKey.generate(random).verifyingKey());
        var node = new SeatChange.Node(GROUP, entryOf(PrivateKeys.generate(random)));
        roster = roster.with(new Amendment(new SeatChange(1, 4, newcomer, false, List.of(node)), 1, null));

        assertThat(review(0).plan()).isEqualTo(approved);
        assertThat(folder().approved().approved().plan()).isEqualTo(approved);
    }

    /** Nobody may have enacted it yet, so what they store must prove it to clients and rebuilt nodes. */
    @Test
    void afterASignerHasLeftTheOtherFourEnactItWithThatApproval() throws IOException {
        Path leavers = folder().file(4, RecoveryFolder.Kind.APPROVAL);
        roster = roster.with(new Amendment(SeatChange.leaving(1, 4), 1, null));

        assertThat(review(5).plan()).isEqualTo(approved);
        SignedRecovery found = folder().approved();
        assertThat(found.objectionToEnactingIn(roster, GROUP)).isNull();
        assertThat(found.isProvenIn(roster, GROUP)).isTrue();

        Files.delete(leavers);
        assertThat(folder().approved().objectionToEnactingIn(roster, GROUP)).contains("approval of 5");
    }

    /** Two liars and thieves of three retired keys could have made such a folder. */
    @Test
    void butNotIfOnlyTwoPresentKeysVouchForIt() throws IOException {
        changeKeysOf(3);

        assertThat(review(6).shortcomings()).containsOnlyKeys(0, 1, 2);
    }

    @Test
    void norIfNoQuorumHasSignedIt() throws IOException {
        changeKeysOf(1);
        Files.delete(folder().file(4, RecoveryFolder.Kind.APPROVAL));

        assertThat(review(6).shortcomings()).containsOnlyKeys(0);
    }

    @Test
    void andARetiredKeyCannotPutAnotherReportIn() throws IOException {
        changeKeysOf(1);
        report(0, 2);

        assertThatThrownBy(() -> review(6))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(approved.fingerprint().toString());
    }

    /** It is signed with the founding key. */
    private void report(int member, long counter) throws IOException {
        var signed = new NodeReport(GROUP, member, 1, counter, List.of(), RecoveryBases.NONE)
                .signedBy(nodeKeys.get(member).signing(), roster.exchange());
        folder().write(member, RecoveryFolder.Kind.REPORT, out -> out.accept(signed));
    }

    private void changeKeysOf(int members) {
        for (int member = 0; member < members; member++) {
            authorities.set(member, SigningKey.generate(random));
            var node = new SeatChange.Node(GROUP, entryOf(PrivateKeys.generate(random)));
            var change = new SeatChange(member + 1, member, holderOf(member), true, List.of(node));
            roster = roster.with(new Amendment(change, member + 1, null));
        }
    }

    private RecoveryReview review(int signer) throws IOException {
        return new RecoveryReview(path, _ -> roster, signer, Map.of(), List.of(), false);
    }

    private RecoveryFolder folder() {
        return new RecoveryFolder(path, roster);
    }

    private Member holderOf(int member) {
        return new Member("member-" + member, authorities.get(member).verifyingKey());
    }

    private List<PrivateKeys> sevenNodeKeys() {
        return Stream.generate(() -> PrivateKeys.generate(random))
                .limit(MEMBERS)
                .toList();
    }

    private static NodeEntry entryOf(PrivateKeys keys) {
        return new NodeEntry(keys.publicKeys(), NOWHERE, NOWHERE);
    }
}

package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;

/** Four members, of which three are a quorum. */
class EpochProofTest extends ScriptedRosters {
    private final PrivateKeys next = PrivateKeys.generate(random);
    private final SeatChange rotation = rekeying(1, 1, next);

    @Test
    void aChangeIsProvenAfterARoundTripAndOnlyOnce() throws InvalidProofException {
        EpochProof link = ByteReader.decode(link(founding, rotation).encode(), EpochProof::read);
        Roster changed = link.extend(founding);

        assertThat(changed.group(0).node(1).keys()).isEqualTo(next.publicKeys());
        assertThat(changed.exchange()).isEqualTo(founding.exchange());
        assertThat(changed.asFounded()).isEqualTo(founding);
        assertThat(link.extend(changed)).isSameAs(changed);
    }

    @Test
    void nodesAloneCannotChangeItAndNorCanAuthoritiesAlone() {
        Batch fewApprovals = batch(founding, 1_000, enactment(rotation, List.of(0, 1)));
        Batch oneApprovalTwice = batch(founding, 1_000, enactment(rotation, List.of(0, 1, 1)));
        Batch approved = batch(founding, 1_000, enactment(rotation, QUORUM));

        assertRefused(
                new EpochProof(1, fewApprovals, certificate(founding, fewApprovals, QUORUM)),
                founding,
                "approval of 3");
        assertRefused(
                new EpochProof(1, oneApprovalTwice, certificate(founding, oneApprovalTwice, QUORUM)),
                founding,
                "approval of 3");
        assertRefused(new EpochProof(1, approved, certificate(founding, approved, List.of(0, 1))), founding, "too few");
    }

    @Test
    void aLoggedEnactmentWithoutEffectProvesNothing() throws InvalidProofException {
        Batch late = batch(founding, EXPIRY_MILLIS + 1, enactment(rotation, QUORUM));
        Batch crowded = batch(founding, 1_000, enactment(rotation, QUORUM), enactment(rotation, QUORUM));
        Roster changed =
                link(founding, rekeying(1, 3, PrivateKeys.generate(random))).extend(founding);
        Batch loser = batch(changed, 1_000, enactment(rotation, QUORUM));

        assertRefused(new EpochProof(1, late, certificate(founding, late, QUORUM)), founding, "expired");
        assertRefused(new EpochProof(1, crowded, certificate(founding, crowded, QUORUM)), founding, "alone");
        assertRefused(new EpochProof(1, loser, certificate(changed, loser, QUORUM)), founding, "later epoch");
    }

    @Test
    void retiredKeysNeitherApproveNorCertifyNorComeBack() throws InvalidProofException {
        SigningKey authority = SigningKey.generate(random);
        var change = new SeatChange(1, 1, new Member("m1", authority.verifyingKey()), true, rotation.nodes());
        Roster changed = link(founding, change).extend(founding);
        SeatChange second = rekeying(2, 3, PrivateKeys.generate(random));
        PrivateKeys retired = nodes.get(1);

        Batch batch = batch(changed, 1_000, enactment(second, List.of(0, 2, 3)));
        assertRefused(new EpochProof(2, batch, certificate(founding, batch, QUORUM)), changed, "retired before");
        nodes.set(1, next);
        assertRefused(link(changed, second), changed, "approval of 3");
        authorities.set(1, authority);
        assertRefused(link(changed, rekeying(2, 1, retired)), changed, "not new");
        assertThat(link(changed, second).extend(changed).epoch()).isEqualTo(2);
    }

    @Test
    void aNewMemberCannotTakeAnothersNameOrTheLeaversCredentials() {
        VerifyingKey key = SigningKey.generate(random).verifyingKey();
        assertRefused(
                link(founding, new SeatChange(1, 1, new Member("m2", key), false, rotation.nodes())),
                founding,
                "named 'm2'");
        assertRefused(
                link(founding, new SeatChange(1, 1, new Member("new", key), true, rotation.nodes())),
                founding,
                "its own");
    }
}

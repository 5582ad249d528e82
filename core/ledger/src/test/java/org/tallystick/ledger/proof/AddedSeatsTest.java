package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Names;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;

/** An exchange that grows from four members, one seat at a time. */
class AddedSeatsTest extends ScriptedRosters {
    @Test
    void itGrowsToThirtyOneAndNeighbouringQuorumsShareAnHonestMember() throws InvalidProofException {
        Roster largest = grownTo(Group.MAX_SIZE);

        assertThat(EpochProof.extend(founding, EpochProof.chainOf(largest))).isEqualTo(largest);
        assertThat(largest.asOf(3).group(0).size()).isEqualTo(7);
        assertThat(largest.keyPeriods(0, 6))
                .singleElement()
                .extracting(KeyPeriod::from, KeyPeriod::number)
                .containsExactly(3, 0);
        List<Generation> all = largest.seatHistory().generations();
        for (int number = 1; number < all.size(); number++) {
            Generation before = all.get(number - 1);
            Generation after = all.get(number);
            assertThat(before.quorum() + after.quorum() - after.size()).isGreaterThan(before.maxFaulty());
            assertThat(after.firstView(2)).isGreaterThan(before.firstView(2)).isLessThan(before.firstView(3));
            assertThat(largest.seatHistory().generationOfView(after.firstView(2)))
                    .isEqualTo(after);
            assertThat(after.leader(40, after.firstView(2))).isEqualTo(40 % after.size());
        }
        assertRefused(link(largest, newSeat(largest)), largest, "no more than 31");
    }

    @Test
    void aNewSeatComesNextWithItsOwnNameKeysAndNodesAndOnlyAtLevelFour() {
        SeatChange good = newSeat(founding);
        VerifyingKey key = good.holder().authority();
        Map<String, SeatChange> bad = Map.of(
                "no such seat", new SeatChange(1, 5, good.holder(), false, good.nodes()),
                "named 'm2'", new SeatChange(1, 4, new Member("m2", key), false, good.nodes()),
                "authority key is not new",
                        new SeatChange(1, 4, new Member("m4", authorities.get(0).verifyingKey()), false, good.nodes()),
                "and credentials", new SeatChange(1, 4, good.holder(), true, good.nodes()),
                "in every group", new SeatChange(1, 4, good.holder(), false, List.of()),
                "group 0 is not new",
                        new SeatChange(
                                1, 4, good.holder(), false, List.of(new SeatChange.Node(0, entry(nodes.get(0))))));

        bad.forEach((why, change) -> assertRefused(link(founding, change), founding, why));
        assertThat(enactment(good, QUORUM).objectionIn(founding, FormatLevel.THIRD, 0))
                .contains("level 4");
        assertThat(enactment(good, QUORUM).objectionIn(founding, FormatLevel.FOURTH, 0))
                .isNull();
    }

    @Test
    void theOldQuorumNeitherApprovesNorCertifiesAnythingNew() throws InvalidProofException {
        Roster five = grownTo(5);
        SeatChange sixth = newSeat(five);
        Batch approved = batch(five, 1_000, enactment(sixth, quorumOf(five)));
        Batch byThree = batch(five, 1_000, enactment(sixth, QUORUM));

        assertRefused(new EpochProof(2, byThree, certificate(five, byThree, quorumOf(five))), five, "approval of 4");
        assertRefused(new EpochProof(2, approved, certificate(five, approved, QUORUM)), five, "too few");
        assertRefused(
                new EpochProof(2, approved, certificate(founding, approved, QUORUM)), five, "before the batch's epoch");
        assertThat(enactment(five.seatHistory().amendments().get(0).change(), QUORUM)
                        .isApprovedIn(five))
                .isTrue();
    }

    @Test
    void nobodyEnactsASeatThatItsMemberHasNotAccepted() {
        SeatChange fifth = newSeat(founding);
        Enactment whole = enactment(fifth, List.of(0, 1, 2, 3));
        var approved = new Enactment(whole.motion(), whole.approvals().subList(0, 4));
        var byTwo = new Enactment(whole.motion(), whole.approvals().subList(2, 5));

        assertThat(whole.objectionIn(founding, FormatLevel.FOURTH, 0)).isNull();
        assertThat(approved.objectionIn(founding, FormatLevel.FOURTH, 0)).contains("not accepted");
        assertThat(approved.with(Enactment.acceptance(founding.exchange(), authorities.get(0)))
                        .objectionIn(founding, FormatLevel.FOURTH, 0))
                .contains("not accepted");
        assertThat(byTwo.objectionIn(founding, FormatLevel.FOURTH, 0)).contains("approval of 3");
    }

    @Test
    void anOldCertificateKeepsItsQuorumUntilTodaysLiarsCouldHaveMadeIt() throws InvalidProofException {
        Batch old = batch(founding, 1_000, enactment(rekeying(9, 0, nodes.get(0)), QUORUM));
        var range = new CertifiedRange(List.of(old), certificate(founding, old, QUORUM));
        Roster ten = grownTo(10);
        Verifier ofNine = verifierOf(ten.asOf(5));

        ofNine.verify(range);
        assertThat(ofNine.verifyQuorum(0, range.certificate())).isZero();
        assertThat(InvalidProofException.isConclusive(() -> verifierOf(ten).verify(range)))
                .isFalse();
        assertThatThrownBy(() -> ofNine.verifyQuorum(0, votes(ten, Phase.ATTEST, Leaf.of(0, old), List.of(0, 1, 4))))
                .hasMessageContaining("not a member");
        assertThatThrownBy(() -> ofNine.verifyQuorum(0, certificate(ten, old, quorumOf(ten))))
                .hasMessageContaining("a later generation than the roster");
    }

    @Test
    void twoProposalsAreBlamedOnlyOnTheLeaderOfTheirOwnGeneration() throws InvalidProofException {
        Roster seven = grownTo(7);
        for (Generation generation : seven.seatHistory().generations()) {
            for (int partition = 1; partition < 12; partition++) {
                long view = generation.firstView(0) + partition % 3;
                for (int seat = 0; seat < 7; seat++) {
                    var evidence = new Evidence(
                            0,
                            votes(
                                    seven,
                                    Phase.PREPARE,
                                    new Leaf(partition, view, 1, Accumulator.EMPTY_ROOT),
                                    List.of(seat)),
                            votes(
                                    seven,
                                    Phase.ATTEST,
                                    new Leaf(partition, view, 1, founding.exchange()),
                                    List.of(seat)),
                            List.of());
                    boolean leads = seat == LeaderSchedule.leader(partition, view, 4 + generation.number());

                    assertThat(convicts(evidence, seven)).isEqualTo(leads);
                    // An accuser may leave the later changes out of the file.
                    assertThat(convicts(evidence, founding)).isEqualTo(leads && generation.number() == 0);
                }
            }
        }
    }

    @Test
    void aCharterIsSignedByAllOfItsOwnTimeAndItsGroupHasNoEarlierQuorum() throws InvalidProofException {
        Roster five = grownTo(5);
        Roster withGroup = five.with(charter(five));
        Charter ofFour = charter(founding);

        assertThat(ofFour.wasSignedByAllOf(five)).isTrue();
        assertThat(ofFour.isSignedByAllOf(five)).isFalse();
        assertThat(withGroup.charters().get(0).wasSignedByAllOf(founding)).isFalse();
        assertThat(withGroup.asOf(0).group(1).size()).isEqualTo(4);
        assertThat(five.with(ofFour).group(1).size()).isEqualTo(5);
        assertThat(withGroup.generationOfKeys(1, withGroup.keyEpoch(1))).isEqualTo(five.generation());
        assertThatThrownBy(() -> verifierOf(withGroup)
                        .verifyQuorum(1, votes(five, Phase.PREPARE, new Leaf(1, 0, 1, five.exchange()), QUORUM)))
                .hasMessageContaining("older than the group's charter");
    }

    @Test
    void aSeatThatIsYetToComeHasNoHolderAndNoIssuer() throws InvalidProofException {
        Roster five = grownTo(5);

        assertThat(Names.isValid(founding.memberName(4))).isFalse();
        assertThat(five.memberNameIn(0, 4)).isEqualTo(founding.memberName(4));
        assertThat(five.memberNameIn(1, 4)).isEqualTo("m4");
        assertThat(five.seatHistory().issuersIn(0, 4)).isEmpty();
        assertThat(five.seatHistory().issuersOf(4))
                .containsExactly(authorities.get(4).verifyingKey());
        assertThat(five.seatHistory().firstEpochsOfHolders()).startsWith(0, 0, 0, 0, 1, 0);
    }

    @Test
    void theProposalShowsTheSmallerSharesAndTheProofsThatALargerFOutweighs() throws InvalidProofException {
        var catalog = new Catalog(founding);
        Roster roster = founding;
        var warnings = new TreeMap<Integer, String>();
        while (roster.members().size() < 13) {
            SeatChange change = newSeat(roster);
            new ChangeSeat(change)
                    .effectOn(catalog).differences().stream()
                            .filter(line -> line.what().startsWith("receipts"))
                            .forEach(line -> warnings.put(change.member() + 1, line.what()));
            EpochProof link = link(roster, change, catalog.head());
            catalog.apply(link.batch());
            roster = link.extend(roster);
        }

        assertThat(catalog.roster()).isEqualTo(roster);
        assertThat(catalog.rules().limit(Limit.PARTITIONS, "m12")).isEqualTo(Catalog.MAX_PARTITIONS_PER_GROUP / 13);
        assertThat(warnings).containsOnlyKeys(10, 13);
        assertThat(warnings.get(10)).contains("before epoch 1 ");
        assertThat(warnings.get(13)).contains("before epoch 3 ");
    }
}

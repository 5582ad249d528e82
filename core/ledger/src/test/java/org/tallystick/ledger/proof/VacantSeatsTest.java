package org.tallystick.ledger.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.MotionEffect;
import org.tallystick.ledger.governance.SetLevel;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;

/** An exchange that members leave, one at a time. */
class VacantSeatsTest extends ScriptedRosters {
    @Test
    void itShrinksFromThirtyOneToFourAndNeighbouringQuorumsShareAnHonestMember() throws InvalidProofException {
        Roster roster = grownTo(Group.MAX_SIZE);
        while (roster.generation().size() > Group.MIN_SIZE) {
            Generation before = roster.generation();
            roster = without(roster, before.seatAt(random.nextInt(before.size())));
            Generation after = roster.generation();
            assertThat(before.quorum() - 1 + after.quorum() - after.size()).isGreaterThan(after.maxFaulty());
            assertThat(roster.group(0).quorum()).isEqualTo(after.quorum());
            assertThat(LongStream.range(0, after.size()).mapToInt(turn -> after.leader(40, after.firstView(0) + turn)))
                    .containsExactlyInAnyOrderElementsOf(after.seats().boxed().toList());
        }

        assertThat(EpochProof.extend(founding, EpochProof.chainOf(roster))).isEqualTo(roster);
        assertThat(roster.members()).hasSize(Group.MAX_SIZE);
        assertRefused(link(roster, leaving(roster, roster.generation().seatAt(0))), roster, "at least 4");
        assertRefused(link(roster, newSeat(roster)), roster, "vacant ones included");
    }

    @Test
    void theLeaverLosesItsKeysInEveryGroupItsCredentialsAndItsVote() throws InvalidProofException {
        Roster five = grownTo(5);
        Charter added = charter(five);
        Roster four = without(five, 1).with(added);
        var app = new AppId(1, "desk", PrivateKeys.generate(random).publicKeys());
        Credential credential = Credential.issue(five, authorities.get(1), app);

        for (int group = 0; group < 2; group++) {
            assertThat(four.keyEpoch(group)).isEqualTo(2);
            assertThat(four.keyPeriods(group, 1))
                    .extracting(KeyPeriod::from, KeyPeriod::isCurrent)
                    .containsExactly(tuple(2, true), tuple(0, false));
            assertThat(four.group(group).presentNodes())
                    .hasSize(4)
                    .doesNotContain(five.with(added).group(group).node(1));
        }
        assertThat(credential.isValidIn(five)).isTrue();
        assertThat(credential.isValidIn(four)).isFalse();
        assertThat(four.presentNames()).containsExactly("m0", "m2", "m3", "m4");
        assertThat(four.memberNameIn(1, 1)).isEqualTo(four.lastNameOf(1)).isEqualTo("m1");
        assertThat(enactment(newSeat(four), List.of(0, 1, 2)).isApprovedIn(four))
                .isFalse();
        assertThat(enactment(leaving(five, 1), List.of(0, 1, 2, 3)).isApprovedIn(four))
                .isTrue();
    }

    @Test
    void aSeatIsVacatedOnlyAtLevelFourAndNeitherItNorItsNameComesBack() throws InvalidProofException {
        Roster six = grownTo(6);
        Roster five = without(six, 1);
        SeatChange seventh = newSeat(five);
        var returning = new Member("m1", seventh.holder().authority());

        assertThat(enactment(leaving(six, 1), quorumOf(six)).objectionIn(six, FormatLevel.THIRD, 0))
                .contains("level 4");
        assertRefused(link(five, leaving(five, 1)), five, "has left");
        assertRefused(link(five, leaving(five, 6)), five, "no such seat");
        assertRefused(link(five, new SeatChange(4, 1, seventh.holder(), false, seventh.nodes())), five, "never filled");
        assertRefused(link(five, new SeatChange(4, 6, returning, false, seventh.nodes())), five, "named 'm1'");
        assertThat(link(five, seventh).extend(five).seats()).containsExactly(0, 2, 3, 4, 5, 6);
    }

    @Test
    void twoProposalsAreBlamedOnlyOnTheLeaderAmongTheMembersOfTheirView() throws InvalidProofException {
        Roster last = without(without(grownTo(6), 0), 3);
        List<List<Integer>> members = List.of(List.of(0, 1, 2, 3, 4, 5), List.of(1, 2, 3, 4, 5), List.of(1, 2, 4, 5));
        for (int step = 0; step < members.size(); step++) {
            long view = last.seatHistory().generations().get(2 + step).firstView(0);
            for (int partition = 1; partition < 8; partition++) {
                int leader = members.get(step).get(partition % members.get(step).size());
                for (int seat = 0; seat < 6; seat++) {
                    Roster signing = last.asOf(2);
                    var evidence = new Evidence(
                            0,
                            votes(
                                    signing,
                                    Phase.PREPARE,
                                    new Leaf(partition, view, 1, Accumulator.EMPTY_ROOT),
                                    List.of(seat)),
                            votes(
                                    signing,
                                    Phase.ATTEST,
                                    new Leaf(partition, view, 1, founding.exchange()),
                                    List.of(seat)),
                            List.of());
                    assertThat(convicts(evidence, last)).isEqualTo(seat == leader);
                }
            }
        }
    }

    @Test
    void aCharterStatesItsGenerationWhichItsSizeNoLongerTells() throws InvalidProofException {
        Roster four = without(grownTo(5), 4);
        Charter ofFounders = charter(founding);
        Charter present = charter(four);
        var relabelled = new Charter(1, 2, ofFounders.group(), ofFounders.signatures());

        assertThat(ByteReader.decode(present.encode(), Charter::read)).isEqualTo(present);
        assertThat(present.isSignedByAllOf(four)).isTrue();
        // The very same members have signed it, but a group by these terms would take the founders' views.
        assertThat(ofFounders.isSignedByAllOf(four)).isFalse();
        assertThat(relabelled.wasSignedByAllOf(four)).isFalse();
        assertThat(four.with(present).firstGenerationOf(1)).isEqualTo(four.generation());
        assertThat(four.with(ofFounders).firstGenerationOf(1)).isEqualTo(founding.generation());
        assertThat(four.with(present).keyEpoch(1)).isZero();
    }

    @Test
    void aQuorumsFreshWordsAreEnoughAtEverySizeAndTheProposalShowsWhoseCeaseToBe() throws InvalidProofException {
        var catalog = new Catalog(founding);
        Roster roster = founding;
        var weakenedBefore = new ArrayList<String>();
        for (int step = 0; step < 12; step++) {
            SeatChange change = step < 6 ? newSeat(roster) : leaving(roster, step - 2);
            weakenedBefore.add(new ChangeSeat(change)
                    .effectOn(catalog).differences().stream()
                            .filter(line -> line.what().startsWith("periods"))
                            .map(line -> line.what().replaceAll("[^0-9]", ""))
                            .findAny()
                            .orElse("-"));
            EpochProof link = link(roster, change, catalog.head());
            catalog.apply(link.batch());
            roster = link.extend(roster);
            assertThat(WordCount.needed(roster, roster.epoch()))
                    .isLessThanOrEqualTo(roster.generation().quorum());
        }

        // To 5, 6, 7, 8, 9 and 10 members, and then down to 4.
        assertThat(String.join(" ", weakenedBefore)).isEqualTo("- 1 3 - 4 6 - 8 9 - 11 12");
    }

    @Test
    void theProposalShowsWhichProofsLoseTheirForceAndNoShareRises() throws InvalidProofException {
        var catalog = new Catalog(founding);
        Roster roster = founding;
        var warnings = new TreeMap<Integer, String>();
        for (int step = 0; step < 12; step++) {
            SeatChange change = step < 6 ? newSeat(roster) : leaving(roster, step - 2);
            int members = roster.seatHistory().generationAfter(change).size();
            new ChangeSeat(change)
                    .effectOn(catalog).differences().stream()
                            .filter(line -> change.vacates() && line.what().startsWith("receipts"))
                            .forEach(line -> warnings.put(members, line.what()));
            EpochProof link = link(roster, change, catalog.head());
            catalog.apply(link.batch());
            roster = link.extend(roster);
        }

        assertThat(catalog.roster().presentNames()).containsExactly("m0", "m1", "m2", "m3");
        assertThat(catalog.rules().limit(Limit.PARTITIONS, "m0")).isEqualTo(Catalog.MAX_PARTITIONS_PER_GROUP / 10);
        assertThat(MotionEffect.of(List.of(new SetLevel(FormatLevel.LATEST + 1, false)), catalog)
                        .whoCanGrant())
                .isEqualTo("4 of the 4 members");
        assertThat(warnings).containsOnlyKeys(8, 7, 5, 4);
    }

    private static SeatChange leaving(Roster roster, int seat) {
        return SeatChange.leaving(roster.epoch() + 1, seat);
    }

    private Roster without(Roster roster, int seat) throws InvalidProofException {
        return link(roster, leaving(roster, seat)).extend(roster);
    }
}

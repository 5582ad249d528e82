package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * The proposal that brings a member in shows its name to the liars. The newcomer's apps keep their offsets in its registers, and readers
 * take any topic in its namespace for its own. So no topic there may be a liar's once it has joined.
 */
class NewcomersNamespaceTest {
    private static final List<String> NAMES = List.of("customs", "port", "bank", "line", "rail", "thief", "fence");
    private static final int CUSTOMS = 0;
    private static final int THIEF = 5;
    private static final int LEAVER = 6;
    private static final String REGISTERS = "insurer.registers";

    private final Random random = new Random(1);
    private final List<SigningKey> authorities =
            NAMES.stream().map(name -> SigningKey.generate(random)).toList();
    private final PrivateKeys appKeys = PrivateKeys.generate(random);
    private final Roster roster = Roster.founding(
            "test",
            IntStream.range(0, NAMES.size())
                    .mapToObj(i -> new Member(NAMES.get(i), authorities.get(i).verifyingKey()))
                    .toList(),
            List.of(new Group(NAMES.stream()
                    .map(name -> new NodeEntry(
                            PrivateKeys.generate(random).publicKeys(), new Address(name, 1), new Address(name, 2)))
                    .toList())));
    private final Catalog catalog = new Catalog(roster);
    private final SigningKey newcomer = SigningKey.generate(random);
    private int level = FormatLevel.LATEST;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLiarCannotTakeItsNamesBetweenTheApprovalAndTheEnactment(boolean doesALiarTry) {
        Motion motion = propose("insurer");
        for (int member = 1; member < 5; member++) {
            log(CUSTOMS, MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true));
        }
        if (doesALiarTry) {
            log(THIEF, new CreateTopic(REGISTERS, 1, Retention.SHORTEST));
        }

        Decision approved = catalog.decisions().on(motion.digest()).orElseThrow();
        assertThat(log(CUSTOMS, Enactment.of(approved, roster))).isEmpty();

        assertThat(catalog.roster().memberName(LEAVER)).isEqualTo("insurer");
        assertThat(catalog.topic(REGISTERS).filter(topic -> !topic.owner().equals("insurer")))
                .map(topic -> "owned by " + topic.owner() + ", and kept for "
                        + topic.retention().millis() + " ms")
                .isEmpty();
    }

    @Test
    void nobodyCanTakeItsRegistersBeforeItIsProposed() {
        assertThat(log(THIEF, new CreateTopic(REGISTERS, 1))).hasSize(1);
        assertThat(log(THIEF, new CreateTopic("thief.branch.registers", 1))).hasSize(1);
        assertThat(log(THIEF, TopicCreationRules.forRegisters("thief.registers", "thief")))
                .isEmpty();
    }

    @Test
    void itsWholeNamespaceIsClosedUntilTheProposalIsWithdrawn() {
        Motion motion = propose("insurer");
        assertThat(log(THIEF, new CreateTopic("insurer.claims", 1)))
                .singleElement()
                .asString()
                .contains("namespace of insurer");
        assertThat(log(THIEF, new CreateTopic("insurers.claims", 1))).isEmpty();

        log(CUSTOMS, MotionVote.sign(roster.exchange(), authorities.get(CUSTOMS), motion.digest(), CUSTOMS, false));

        assertThat(log(THIEF, new CreateTopic("insurer.claims", 1))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Customs.releases", "customs_releases", "CUSTOMS-releases", "Insurer_claims"})
    void nobodyTakesANameThatLooksLikeOneInANamespace(String name) {
        propose("insurer");

        for (int member : List.of(THIEF, CUSTOMS)) {
            assertThat(log(member, new CreateTopic(name, 1)))
                    .singleElement()
                    .asString()
                    .contains("in the namespace of");
        }
        assertThat(log(THIEF, new CreateTopic("customshouse.releases", 1))).isEmpty();
        assertThat(log(THIEF, new CreateTopic("customs-counts-changelog", 1))).hasSize(1);
        assertThat(log(CUSTOMS, new CreateTopic("customs-counts-changelog", 1))).isEmpty();
    }

    @Test
    void aMemberKeepsItsNamespaceThoughItsNameBeginsWithAnothers() {
        Motion motion = propose("port-north");
        approve(motion);
        log(CUSTOMS, Enactment.of(catalog.decisions().on(motion.digest()).orElseThrow(), roster));

        assertThat(log(LEAVER, new CreateTopic("port-north.cranes", 1))).isEmpty();
        assertThat(log(1, new CreateTopic("port.north.cranes", 1)))
                .singleElement()
                .asString()
                .contains("mistaken");
    }

    @Test
    void whatLevelOneAllowedStandsAndWhatItCouldNotReadHasNoEffectThere() {
        level = FormatLevel.FIRST;

        assertThat(log(THIEF, new CreateTopic("Customs.releases", 1, Retention.SHORTEST).with(Access.OPEN)))
                .isEmpty();
        assertThat(log(THIEF, new CreateTopic("least", 1, new Retention(2000, 2000, 1000))))
                .hasSize(1);
        assertThat(log(THIEF, new CreateTopic("table", 1, Retention.FOREVER, false, 1, null, null, true, false)))
                .hasSize(1);
        assertThat(catalog.topics()).map(Topic::name).containsExactly("Customs.releases");
    }

    @Test
    void aProposalClosesNoPartOfAMembersNamespace() {
        propose("thief.branch");

        assertThat(log(THIEF, new CreateTopic("thief.branch.news", 1))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"customs.registers", "customs.brief-registers"})
    void aPresentMembersRegistersCannotBeDeleted(String topic) {
        assertThat(log(CUSTOMS, TopicCreationRules.forRegisters(topic, "customs")))
                .isEmpty();

        voteToDelete(topic);

        assertThat(catalog.topic(topic)).isPresent();
    }

    @Test
    void thoseOfAMemberThatHasLeftCan() {
        assertThat(log(LEAVER, TopicCreationRules.forRegisters("fence.registers", "fence")))
                .isEmpty();
        Motion motion = propose("insurer");
        approve(motion);
        log(CUSTOMS, Enactment.of(catalog.decisions().on(motion.digest()).orElseThrow(), roster));

        voteToDelete("fence.registers");

        assertThat(catalog.topic("fence.registers")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatLevel.SECOND, FormatLevel.THIRD})
    void fromLevelThreeItCannotWithdrawWhatTheLeaverProposed(int atLevel) {
        level = atLevel;
        log(CUSTOMS, new CreateTopic("debts", 1));
        var leavers = new Motion(LEAVER, 1, 1000, "a reason", List.of(new DeleteTopic("debts")));
        log(CUSTOMS, OpenMotion.sign(roster.exchange(), authorities.get(LEAVER), leavers));
        Motion change = propose("insurer");
        approve(change);
        log(CUSTOMS, Enactment.of(catalog.decisions().on(change.digest()).orElseThrow(), roster));

        assertThat(log(CUSTOMS, MotionVote.sign(roster.exchange(), newcomer, leavers.digest(), LEAVER, false)))
                .isEmpty();

        assertThat(catalog.decisions().on(leavers.digest()).orElseThrow().state())
                .isEqualTo(atLevel < FormatLevel.THIRD ? Decision.State.REJECTED : Decision.State.OPEN);
    }

    private void voteToDelete(String topic) {
        var motion = new Motion(CUSTOMS, 2, 1000, "a reason", List.of(new DeleteTopic(topic)));
        log(CUSTOMS, OpenMotion.sign(roster.exchange(), authorities.get(CUSTOMS), motion));
        approve(motion);
    }

    private void approve(Motion motion) {
        for (int member = 1; member < 5; member++) {
            log(CUSTOMS, MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true));
        }
    }

    private Motion propose(String name) {
        var node = new NodeEntry(PrivateKeys.generate(random).publicKeys(), new Address(name, 1), new Address(name, 2));
        var holder = new Member(name, newcomer.verifyingKey());
        var change = new ChangeSeat(new SeatChange(1, LEAVER, holder, false, List.of(new SeatChange.Node(0, node))));
        var motion = new Motion(CUSTOMS, 1, 1000, "a reason", List.of(change));
        log(CUSTOMS, OpenMotion.sign(roster.exchange(), authorities.get(CUSTOMS), motion));
        return motion;
    }

    /** Returns the objection, if the record has no effect. */
    private List<String> log(int member, Encodable command) {
        var records = Records.of(List.of(command.encode()));
        var app = new AppId(member, "admin", appKeys.publicKeys());
        var header = new SliceHeader(new PublisherId(app, 0), Catalog.GOVERNANCE_PARTITION, 1, 0, 1, records.root());
        Credential credential = Credential.issue(roster.exchange(), authorities.get(member), app);
        Authorship authorship = Authorship.sign(roster.exchange(), credential, appKeys.signing(), List.of(header))
                .get(0);
        var objections = new ArrayList<String>();
        catalog.apply(
                Batch.after(catalog.head(), 0, 0, 0, 0, List.of(new Slice(header, authorship, records)))
                        .atLevel(level),
                (author, objection) -> objections.add(objection));
        return objections;
    }
}

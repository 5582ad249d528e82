package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Names;
import org.tallystick.ledger.roster.SeatChange;

class GuestRightsTest {
    private static final String OWN = "member0.advices";
    private static final String OTHERS = "member1.berths";
    private static final String REGISTERS = "member0.guests.forwarder.registers";

    private final ScriptedGovernance log = new ScriptedGovernance();
    private final Catalog catalog = log.catalog;
    private final AppId guest =
            new AppId(0, "forwarder", PrivateKeys.generate(log.random).publicKeys(), 5_000);
    private final AppId renewal = new AppId(0, guest.name(), guest.keys(), 9_000, guest.guestUntilMillis());

    GuestRightsTest() {
        log.log(0, new CreateTopic(OWN, 1).with(Access.OPEN));
        log.log(
                1,
                new CreateTopic(OTHERS, 1)
                        .with(new Access(AppSet.of("member1"), AppSet.of("member0/desk", "member1"))));
    }

    @Test
    void aGrantHoldsForOneRightAndNameBetweenItsHeights() {
        log.propose(0, grant(OWN, Right.READ, true));
        long granted = catalog.head().height();
        log.propose(0, grant(OWN, Right.READ, false));

        assertThat(LongStream.rangeClosed(1, granted + 1)
                        .filter(height -> allows("forwarder", OWN, Right.READ, height)))
                .containsExactly(granted);
        assertThat(allows("forwarder", OWN, Right.PUBLISH, granted)).isFalse();
        assertThat(allows("other", OWN, Right.READ, granted)).isFalse();
    }

    @Test
    void noOtherMemberGrantsOrAllowsAlone() {
        log.propose(1, grant(OWN, Right.READ, true));
        log.propose(0, new AllowGuests(OTHERS, true));

        assertThat(catalog.decisions().all()).allMatch(decision -> decision.state() == Decision.State.OPEN);
    }

    @Test
    void inAnothersTopicItCountsOnlyWhileTheOwnerAllowsGuestsAndItsMemberHasTheRight() {
        assertThat(objectionTo(grant(OTHERS, Right.READ, true))).contains("has not allowed");
        log.propose(1, new AllowGuests(OTHERS, true));
        assertThat(objectionTo(grant(OTHERS, Right.PUBLISH, true))).contains("may not publish to");
        log.propose(0, grant(OTHERS, Right.READ, true));
        assertThat(mayRead(OTHERS)).isTrue();

        log.propose(1, new AllowGuests(OTHERS, false));
        assertThat(mayRead(OTHERS)).isFalse();
        log.propose(1, new AllowGuests(OTHERS, true));
        assertThat(mayRead(OTHERS)).isTrue();
        log.propose(1, new SetAccess(OTHERS, Right.READ, AppSet.of("member1")));
        assertThat(mayRead(OTHERS)).isFalse();
    }

    @Test
    void aListCoversAMemberOnlyByItsWholeName() {
        AppSet list = AppSet.of("bank-b", "bank.c/desk", "bank0/desk", "port/desk");

        assertThat(Stream.of("bank", "bank-b", "bank.c", "por", "port", "zoo").filter(list::includesAnAppOf))
                .containsExactly("bank-b", "bank.c", "port");
    }

    @Test
    void itsRegistersAreItsOwnAndCountAgainstItsMember() {
        var created = new CreateTopic("member0.new", 3);
        var motion = new Motion(0, 1, 1000, "", List.of(grant(OWN, Right.READ, true), created));
        log.log(0, OpenMotion.sign(log.exchange, log.authorities.get(0), motion));

        assertThat(catalog.topics().stream()
                        .flatMap(topic -> topic.placements().stream())
                        .flatMapToInt(Placement::partitions))
                .hasSize(7)
                .doesNotHaveDuplicates();
        assertThat(mayRead(REGISTERS)).isTrue();
        assertThat(allows("other", REGISTERS, Right.READ, Long.MAX_VALUE)).isFalse();
        assertThat(objectionTo(new SetGuestRight("member0", "other", REGISTERS, Right.READ, true)))
                .contains("saved positions");
        assertThat(log.log(0, new CreateTopic("member0.guests.other.registers", 1)))
                .singleElement()
                .asString()
                .contains("is kept for");

        Motion limit = log.propose(0, new SetLimit(Limit.TOPICS, "member0", 5));
        log.log(1, log.vote(limit, 1, true));
        log.log(2, log.vote(limit, 2, true));
        assertThat(objectionTo(new SetGuestRight("member0", "other", OWN, Right.READ, true)))
                .contains("limit 'topics'");
        assertThat(objectionTo(grant(OWN, Right.PUBLISH, true))).isNull();
    }

    /** An earlier release reads an app's name as any other text of its length. */
    @Test
    void belowLevelFourThereAreNoGuests() {
        byte[] bytes = new PublisherId(guest, 1).encode();
        assertThat(ByteReader.decode(bytes, PublisherId::read).app()).isEqualTo(guest);
        assertThatThrownBy(() -> new ByteReader(bytes, 1, bytes.length - 1).string(Names.MAX_LENGTH))
                .hasMessageContaining("too long");

        Batch batch = Batch.after(ChainHead.genesis(log.exchange, 1), 0, 0, 0, 0, List.of(sliceOf(guest)));
        assertThatThrownBy(() -> batch.atLevel(FormatLevel.THIRD)).hasMessageContaining("no guests");

        var old = new ScriptedGovernance();
        old.level = FormatLevel.THIRD;
        old.log(0, new CreateTopic(OWN, 1));
        var motion = new Motion(0, 1, 1000, "", List.of(grant(OWN, Right.READ, true)));
        assertThat(old.log(0, OpenMotion.sign(old.exchange, old.authorities.get(0), motion)))
                .singleElement()
                .asString()
                .contains("level 3");
    }

    /** GUEST-301. */
    @ParameterizedTest
    @ValueSource(longs = {PublisherId.NO_EXPIRY, PublisherId.APP_WIDE, 4_000})
    void aRenewalGoesOnInTheRowsOfTheFirstCredential(long idExpiry) {
        var first = new PublisherId(guest, 7, idExpiry);
        var renewed = ByteReader.decode(new PublisherId(renewal, 7, idExpiry).encode(), PublisherId::read);

        assertThat(renewed.app()).isEqualTo(renewal);
        assertThat(renewed.rowKey()).isEqualTo(first.rowKey());
        assertThat(renewed.sharesRowWith(first)).isTrue();
        assertThat(renewed.sharesRowWith(new PublisherId(guest, 8, idExpiry))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatLevel.FOURTH, FormatLevel.FIFTH})
    void aRenewalsSliceIsLoggedOnlyFromLevelFive(int level) {
        log.level = level;
        log.propose(0, grant(OWN, Right.PUBLISH, true));
        long height = catalog.head().height();
        boolean isFifth = level == FormatLevel.FIFTH;
        Batch batch = Batch.after(ChainHead.genesis(log.exchange, 1), 0, 0, 0, 0, List.of(sliceOf(renewal)));

        assertThat(catalog.guests().mayLog(sliceOf(guest), "member0", height)).isTrue();
        assertThat(catalog.guests().mayLog(sliceOf(renewal), "member0", height)).isEqualTo(isFifth);
        assertThat(catchThrowable(() -> batch.atLevel(level)) == null).isEqualTo(isFifth);
    }

    /** REV-313. A log of level 4 is replayed as it was judged. */
    @ParameterizedTest
    @CsvSource({"5, true, false", "5, false, true", "4, true, true"})
    void passingATopicOnRevivesNoForbiddenGuest(int level, boolean isForbidden, boolean readsAfterwards) {
        log.level = level;
        log.propose(1, new AllowGuests(OTHERS, true));
        log.propose(0, grant(OTHERS, Right.READ, true));
        if (isForbidden) {
            log.propose(1, new AllowGuests(OTHERS, false));
        }
        var key = SigningKey.generate(log.random);
        var successor = new SeatChange(
                1,
                1,
                new Member("successor", key.verifyingKey()),
                false,
                List.of(new SeatChange.Node(0, log.newNode())));
        assertThat(log.log(0, log.enactmentOf(successor))).isEmpty();

        Motion passing = log.propose(0, new SetOwner(OTHERS, "member0"));
        log.log(2, log.vote(passing, 2, true));
        log.log(3, log.vote(passing, 3, true));

        assertThat(catalog.topicTable().named(OTHERS).orElseThrow().latest().owner())
                .isEqualTo("member0");
        assertThat(mayRead(OTHERS)).isEqualTo(readsAfterwards);
    }

    /** REV-310. The grants of one motion are judged apart, so a guest can come to have more than a further grant may add to. */
    @Test
    void aGrantThatIsInForceIsNotVoidBecauseTheGuestHasNoRoomForMore() {
        for (int first = 0; first < 240; first += 30) {
            List<String> topics = IntStream.range(first, first + 30)
                    .mapToObj(n -> "member0.t" + n)
                    .toList();
            topics.forEach(topic -> assertThat(log.log(0, new CreateTopic(topic, 1).with(Access.OPEN)))
                    .isEmpty());
            List<Change> grants = topics.stream()
                    .<Change>map(topic -> grant(topic, Right.READ, true))
                    .toList();
            assertThat(log.log(
                            0,
                            OpenMotion.sign(
                                    log.exchange, log.authorities.get(0), new Motion(0, first, 1000, "", grants))))
                    .isEmpty();
        }

        assertThat(objectionTo(grant(OWN, Right.READ, true))).contains("224 topics");
        assertThat(catalog.guests().grants()).hasSize(240).allMatch(grant -> grant.whyVoidIn(catalog) == null);
        assertThat(grant(OTHERS, Right.READ, true).whyVoidIn(catalog)).contains("has not allowed");
    }

    private Slice sliceOf(AppId app) {
        var records = Records.of(List.of(new byte[1]));
        var header = new SliceHeader(new PublisherId(app, 0), 1, 1, 0, 1, records.root());
        SigningKey key = log.authorities.get(0);
        return new Slice(
                header,
                Authorship.sign(log.exchange, Credential.issue(log.exchange, key, app), key, List.of(header))
                        .get(0),
                records);
    }

    private static SetGuestRight grant(String topic, Right right, boolean isGranted) {
        return new SetGuestRight("member0", "forwarder", topic, right, isGranted);
    }

    private @Nullable String objectionTo(Change change) {
        return change.effectOn(catalog).objection();
    }

    private boolean mayRead(String topic) {
        return allows("forwarder", topic, Right.READ, catalog.head().height());
    }

    private boolean allows(String app, String topic, Right right, long height) {
        return catalog.guests()
                .allows("member0", app, catalog.topicTable().named(topic).orElseThrow(), right, height);
    }
}

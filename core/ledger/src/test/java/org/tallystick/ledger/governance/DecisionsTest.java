package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Decision.State;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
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

class DecisionsTest {
    private static final List<String> NAMES =
            List.of("customs", "port", "port.north", "bank", "line", "rail", "insurer");
    private static final int CUSTOMS = 0;
    private static final int PORT = 1;
    private static final int BANK = 3;
    private static final String OWN = "customs.releases";
    private static final String COMMON = "releases";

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
    private Catalog catalog = new Catalog(roster);
    private long timeMillis;
    private int level = FormatLevel.SECOND;

    DecisionsTest() {
        var access = new Access(AppSet.of("customs", "port/cranes"), AppSet.of("customs", "bank"));
        log(CUSTOMS, new CreateTopic(OWN, 2, Retention.DEFAULT, false, 1, access));
        log(CUSTOMS, new CreateTopic(COMMON, 1));
    }

    @Test
    void whatCouldDestroyOrExposeTakesFiveApprovalsEvenFromTheOwner() {
        for (Change change : List.of(
                new SetAccess(OWN, Right.READ, AppSet.of("customs", "bank", "line/app")),
                new SetAccess(OWN, Right.PUBLISH, AppSet.of("port")),
                new SetAccess(OWN, Right.READ, AppSet.EVERYONE),
                new SetRetention(OWN, new Retention(Retention.UNLIMITED, Limits.MIB)),
                new SetRetention(OWN, new Retention(1000, Limits.MIB)),
                new SetAccess(COMMON, Right.PUBLISH, AppSet.of("customs")),
                new SetRetention(COMMON, Retention.FOREVER),
                new SetLimit(Limit.TOPICS, "customs", 9_999),
                new DeleteTopic(OWN))) {
            List<Topic> before = catalog.topics();
            Motion motion = propose(CUSTOMS, change);
            approve(motion, 1, 2, 3);
            assertThat(stateOf(motion)).as("%s", change).isEqualTo(State.OPEN);
            assertThat(catalog.topics()).isEqualTo(before);
            approve(motion, 6);
            assertThat(stateOf(motion)).as("%s", change).isEqualTo(State.ENACTED);
        }
    }

    @Test
    void aMembersOwnAffairsNeedItAloneAndNoOtherMemberWillDo() {
        for (Change change : List.of(
                new SetAccess(OWN, Right.PUBLISH, AppSet.of("customs/desk", "port/cranes")),
                new SetRetention(OWN, Retention.FOREVER),
                new SetAppRate("customs", "desk", Limits.MIB),
                new SetCreators("customs", AppSet.NOBODY),
                new Revoke("customs", "desk", null),
                new CreateTopic("customs.more", 1))) {
            Motion motion = propose(PORT, change);
            approve(motion, BANK);
            assertThat(stateOf(motion)).as("%s", change).isEqualTo(State.OPEN);
            approve(motion, CUSTOMS);
            assertThat(stateOf(motion)).as("%s", change).isEqualTo(State.ENACTED);
        }
    }

    @Test
    void anAppsRequestIsNoVoteAndPassesOnlyWithAQuorumThatIncludesItsMember() {
        Motion backed = requestDeletion(OWN);
        approve(backed, CUSTOMS, 1, 2, 3);
        assertThat(stateOf(backed)).isEqualTo(State.OPEN);
        approve(backed, 4);
        assertThat(catalog.topic(OWN)).isEmpty();

        Motion unbacked = requestDeletion(COMMON);
        Decision opened = catalog.decisions().on(unbacked.digest()).orElseThrow();
        assertThat(opened.proposer()).isEqualTo("customs/admin");
        assertThat(NAMES)
                .filteredOn(member -> opened.awaitsVoteOf(member, roster))
                .containsExactly("customs");
        approve(unbacked, 1, 2, 3, 4, 5, 6);
        assertThat(stateOf(unbacked)).isEqualTo(State.OPEN);
        approve(unbacked, CUSTOMS);
        assertThat(catalog.topic(COMMON)).isEmpty();
    }

    @Test
    void aTopicHasOneOpenRequestAtATime() {
        Motion first = requestDeletion(OWN);
        assertThat(log(CUSTOMS, new DeletionRequest(OWN))).containsExactly("the proposal is in the log already");
        reject(first, CUSTOMS);
        assertThat(stateOf(first)).isEqualTo(State.REJECTED);

        timeMillis = requestDeletion(OWN).expiresAtMillis() + 1;
        requestDeletion(OWN);
        assertThat(catalog.decisions().all()).hasSize(3);
    }

    @Test
    void onlyTheOwnersAppsThatMayCreateTopicsCanRequestADeletion() {
        assertThat(log(PORT, new DeletionRequest(COMMON)))
                .singleElement()
                .asString()
                .contains("belongs to customs");
        assertThat(log(CUSTOMS, new DeletionRequest("none")))
                .singleElement()
                .asString()
                .contains("no topic");
        propose(CUSTOMS, new SetCreators("customs", AppSet.NOBODY));
        assertThat(log(CUSTOMS, new DeletionRequest(OWN)))
                .singleElement()
                .asString()
                .contains("does not let its app");
        assertThat(catalog.decisions().all()).hasSize(1);
    }

    @Test
    void suchARecordInALogOfTheFirstLevelStaysWithoutEffect() {
        catalog = new Catalog(roster);
        level = FormatLevel.FIRST;
        assertThat(log(CUSTOMS, new CreateTopic(COMMON, 1))).isEmpty();

        assertThat(log(CUSTOMS, new DeletionRequest(COMMON))).containsExactly("it is no governance command");
    }

    private Motion requestDeletion(String topic) {
        var request = new DeletionRequest(topic);
        assertThat(log(CUSTOMS, request)).isEmpty();
        return catalog.decisions().openedBy(request, timeMillis).orElseThrow().motion();
    }

    @Test
    void anOwnAffairCarriesNothingElseWithIt() {
        assertThat(stateOf(propose(CUSTOMS, new Revoke("customs", "desk", null), new DeleteTopic(OWN))))
                .isEqualTo(State.OPEN);
        assertThat(stateOf(propose(CUSTOMS, new Revoke("customs", "desk", null), new Revoke("bank", "teller", null))))
                .isEqualTo(State.OPEN);
        assertThat(catalog.revisedAtHeight()).isZero();
    }

    @Test
    void twoMembersCannotMakeUpTheMissingVotes() {
        Motion motion = propose(PORT, new DeleteTopic(OWN));
        Motion harmless = propose(CUSTOMS, new SetLimit(Limit.TOPICS, "", 6_000));
        approve(motion, BANK);
        Digest digest = motion.digest();
        for (int member = 0; member < 9; member++) {
            SigningKey real = authorities.get(member % NAMES.size());
            for (MotionVote forged : List.of(
                    MotionVote.sign(roster.exchange(), authorities.get(PORT), digest, member, true),
                    MotionVote.sign(roster.exchange(), appKeys.signing(), digest, member, true),
                    MotionVote.sign(digest, real, digest, member, true),
                    new MotionVote(
                            digest,
                            member,
                            true,
                            MotionVote.sign(roster.exchange(), real, harmless.digest(), member, true)
                                    .signature()),
                    new MotionVote(
                            digest,
                            member,
                            true,
                            MotionVote.sign(roster.exchange(), real, digest, member, false)
                                    .signature()))) {
                assertThat(log(member % NAMES.size(), forged)).hasSize(1);
            }
        }
        assertThat(log(
                        PORT,
                        OpenMotion.sign(
                                roster.exchange(),
                                authorities.get(PORT),
                                motionOf(CUSTOMS, new Revoke("customs", "desk", null)))))
                .hasSize(1);

        assertThat(catalog.decisions().on(digest).orElseThrow().side(true, roster))
                .containsExactly("port", "bank");
        assertThat(catalog.revisedAtHeight()).isZero();
    }

    @Test
    void neitherAProposalNorAWithdrawnApprovalCanBeReplayed() {
        Motion first = propose(CUSTOMS, new SetCreators("customs", AppSet.of("customs")));
        propose(CUSTOMS, new SetCreators("customs", AppSet.NOBODY));
        log(PORT, OpenMotion.sign(roster.exchange(), authorities.get(CUSTOMS), first));
        assertThat(catalog.rules().creatorsOf("customs")).isEqualTo(AppSet.NOBODY);

        Motion motion = propose(PORT, new DeleteTopic(OWN));
        approve(motion, 2, 3, 4);
        reject(motion, 4);
        approve(motion, 4, 5);
        assertThat(stateOf(motion)).isEqualTo(State.OPEN);
    }

    @Test
    void aProposalEndsByThreeRejectionsByWithdrawalOrByAge() {
        Motion outvoted = propose(PORT, new DeleteTopic(OWN));
        reject(outvoted, 5, 6);
        assertThat(stateOf(outvoted)).isEqualTo(State.OPEN);
        reject(outvoted, 0);
        Motion withdrawn = propose(PORT, new DeleteTopic(OWN));
        reject(withdrawn, PORT);
        approve(withdrawn, 0, 2, 3, 4, 5);
        Motion old = propose(PORT, new DeleteTopic(OWN));
        approve(old, 2, 3, 4);
        timeMillis = old.expiresAtMillis() + 1;
        approve(old, 5);

        assertThat(Stream.of(outvoted, withdrawn, old).map(this::stateOf))
                .containsExactly(State.REJECTED, State.REJECTED, State.EXPIRED);
        assertThat(catalog.topic(OWN)).isPresent();
    }

    @Test
    void aProposalThatCannotBeCarriedOutInFullChangesNothing() {
        Motion motion = propose(PORT, new SetLimit(Limit.TOPICS, "", 1), new SetRetention(OWN, Retention.SHORTEST));
        approve(propose(CUSTOMS, new DeleteTopic(OWN)), 1, 2, 3, 4);
        approve(motion, 2, 3, 4, 5);

        assertThat(stateOf(motion)).isEqualTo(State.FAILED);
        assertThat(catalog.rules().limit(Limit.TOPICS, "port")).isEqualTo(Limit.TOPICS.atFounding());
    }

    @Test
    void aDeletedNameIsNeverUsedAgainEvenIfAllAgree() {
        approve(propose(CUSTOMS, new DeleteTopic(OWN), new SetAccess(OWN, Right.READ, AppSet.EVERYONE)), 1, 2, 3, 4);
        assertThat(log(CUSTOMS, new CreateTopic(OWN, 2)))
                .singleElement()
                .asString()
                .contains("can never be used again");
        approve(propose(CUSTOMS, new CreateTopic(OWN, 2)), 1, 2, 3, 4, 5, 6);

        assertThat(catalog.topic(OWN)).isEmpty();
        assertThat(catalog.everCreated(OWN).orElseThrow().access()).isEqualTo(Access.CLOSED);
    }

    @Test
    void aMemberWhoseTopicsAQuorumKeepsDeletingCannotTakeTheOthersRoom() {
        int share = Catalog.MAX_PARTITIONS_PER_GROUP / NAMES.size();
        approve(propose(CUSTOMS, new SetLimit(Limit.PARTITIONS, "", share)), 2, 3, 4, 5);
        for (int round = 0; round < NAMES.size(); round++) {
            String junk = "port.junk-" + round;
            if (log(PORT, new CreateTopic(junk, share)).isEmpty()) {
                approve(propose(CUSTOMS, new DeleteTopic(junk)), 2, 3, 4, 5);
                assertThat(catalog.topic(junk)).isEmpty();
            }
        }

        assertThat(log(BANK, new CreateTopic("bank.payments", share))).isEmpty();
        assertThat(log(PORT, new CreateTopic("port.more", 1)))
                .singleElement()
                .asString()
                .contains("'partitions'", "deleted topics");
        approve(propose(CUSTOMS, new SetLimit(Limit.PARTITIONS, "port", share + 1)), 2, 3, 4, 5);
        assertThat(log(PORT, new CreateTopic("port.more", 1))).isEmpty();
    }

    @Test
    void aSharedTopicWithASizeLimitNeedsALeastAgeWhichItsOwnerCannotTakeOffAlone() {
        var bySize = new Retention(Retention.UNLIMITED, 1 << 20);
        var heldBack = new Retention(Retention.UNLIMITED, 1 << 20, 60_000);
        for (AppSet publishers : List.of(AppSet.EVERYONE, AppSet.of("port", "customs/desk"))) {
            assertThat(log(PORT, new CreateTopic("port.inbox", 1, bySize).with(new Access(publishers, publishers))))
                    .singleElement()
                    .asString()
                    .contains("least age");
        }
        assertThat(log(
                        PORT,
                        new CreateTopic("port.news", 1, bySize)
                                .with(new Access(AppSet.of("port/press"), AppSet.EVERYONE))))
                .isEmpty();
        assertThat(log(PORT, new CreateTopic("port.inbox", 1, heldBack).with(Access.OPEN)))
                .isEmpty();

        propose(PORT, new SetRetention("port.inbox", bySize));

        assertThat(catalog.topic("port.inbox").orElseThrow().retention()).isEqualTo(heldBack);
    }

    @Test
    void aLoggedCommandThatNamesNoPublishersClosesANamespaceToThoseOfOtherMembers() {
        log(PORT, new CreateTopic("port.by-app", 1, Retention.DEFAULT, false, 1, null, AppSet.EVERYONE));
        propose(PORT, new CreateTopic("port.by-proposal", 1, Retention.DEFAULT, false, 1, null, AppSet.EVERYONE));
        log(PORT, new CreateTopic("port.inbox", 1, Retention.DEFAULT, false, 1, Access.OPEN));
        log(PORT, new CreateTopic("portal.common", 1, Retention.DEFAULT, false, 1, null, AppSet.EVERYONE));

        var closed = new Access(AppSet.of("port"), AppSet.EVERYONE);
        assertThat(List.of("port.by-app", "port.by-proposal", "port.inbox", "portal.common"))
                .map(name -> catalog.topic(name).orElseThrow().access())
                .containsExactly(closed, closed, Access.OPEN, Access.OPEN);
    }

    @Test
    void anAppCreatesTopicsOnlyForItsOwnMemberAndWithinItsLimits() {
        assertThat(log(PORT, new CreateTopic("customs.fake", 1)))
                .singleElement()
                .asString()
                .contains("namespace of customs");
        assertThat(log(PORT, new CreateTopic("port.north.fake", 1)))
                .singleElement()
                .asString()
                .contains("namespace of port.north");
        assertThat(log(PORT, new CreateTopic("port.a", 10_000))).isEmpty();
        assertThat(log(PORT, new CreateTopic("port.b", 2_501)))
                .singleElement()
                .asString()
                .contains("'partitions' of 12500", "5 of the 7 members");

        approve(
                propose(
                        BANK,
                        new SetLimit(Limit.COMMON_TOPICS, "", 0),
                        new SetLimit(Limit.RETENTION, "", Retention.DEFAULT.millis()),
                        new SetLimit(Limit.TOPICS, "bank", 1)),
                0,
                1,
                2,
                4);
        assertThat(log(BANK, new CreateTopic("common", 1)))
                .singleElement()
                .asString()
                .contains("common-topics");
        assertThat(log(BANK, new CreateTopic("bank.a", 1, Retention.FOREVER)))
                .singleElement()
                .asString()
                .contains("'retention' of 30d");
        assertThat(log(BANK, new CreateTopic("bank.a", 1))).isEmpty();
        assertThat(log(BANK, new CreateTopic("bank.b", 1)))
                .singleElement()
                .asString()
                .contains("'topics' of 1");
        assertThat(stateOf(propose(CUSTOMS, new SetRetention(OWN, Retention.FOREVER))))
                .isEqualTo(State.OPEN);

        propose(CUSTOMS, new SetCreators("customs", AppSet.of("customs/ops")));
        assertThat(log(CUSTOMS, new CreateTopic("customs.b", 1)))
                .singleElement()
                .asString()
                .contains("its authority can change");
        assertThat(catalog.topics()).extracting(Topic::name).containsExactly(OWN, COMMON, "port.a", "bank.a");
    }

    @Test
    void revokingOneKeyLeavesTheNameAndOtherMembersApps() {
        VerifyingKey key = appKeys.publicKeys().signing();
        propose(BANK, new Revoke("bank", "teller", key));

        Revocations revocations = catalog.revocations();
        assertThat(revocations.heightOf("bank", "teller", key))
                .isEqualTo(catalog.head().height());
        assertThat(revocations.heightOf("bank", "teller", authorities.get(0).verifyingKey()))
                .isEqualTo(Revocations.NEVER);
        assertThat(revocations.heightOf("port", "teller", key)).isEqualTo(Revocations.NEVER);
    }

    @Test
    void noDamagedRecordStopsTheReplayOrHasAnEffect() {
        byte[] good = OpenMotion.sign(
                        roster.exchange(),
                        authorities.get(CUSTOMS),
                        motionOf(
                                CUSTOMS,
                                new SetAccess(OWN, Right.READ, AppSet.NOBODY),
                                new Revoke(
                                        "customs", "desk", appKeys.publicKeys().signing())))
                .encode();
        for (int i = 0; i < good.length; i++) {
            byte[] flipped = good.clone();
            flipped[i] ^= (byte) (1 << random.nextInt(8));
            byte[] cut = Arrays.copyOf(good, i);
            assertThat(log(PORT, out -> out.raw(flipped))).hasSize(1);
            assertThat(log(PORT, out -> out.raw(cut))).hasSize(1);
        }
        assertThat(catalog.decisions().all()).isEmpty();
    }

    @Test
    void shortProposalsAboutALongListDoNotEachKeepACopyOfIt() {
        var many = AppSet.of(IntStream.range(0, AppSet.MAX_ENTRIES)
                .mapToObj(i -> "port/" + "a".repeat(240) + i)
                .toList());
        log(PORT, new CreateTopic("t", 1, Retention.DEFAULT, false, 1, new Access(many, many)));
        for (int i = 0; i < 100; i++) {
            propose(
                    PORT,
                    new SetAccess("t", Right.READ, AppSet.NOBODY),
                    new SetAccess("t", Right.PUBLISH, AppSet.NOBODY));
        }

        Set<String> kept = Collections.newSetFromMap(new IdentityHashMap<>());
        catalog.decisions().all().forEach(decision -> decision.differences().forEach(line -> kept.add(line.before())));
        assertThat(kept.stream().mapToInt(String::length).sum()).isLessThanOrEqualTo(2 * many.encode().length);
    }

    @Test
    void aListHoldsExactlyWhatItNamesThoughNamesBeginAlike() {
        List<String> all = List.of("port", "port.north", "port-x/a", "port/a", "port/ab", "port.north/a", "por/ta");
        for (int subset = 0; subset < 1 << all.size(); subset++) {
            int chosen = subset;
            List<String> entries = all.stream()
                    .filter(entry -> (chosen >> all.indexOf(entry) & 1) == 1)
                    .toList();
            var appSet = AppSet.of(entries);
            for (String member : List.of("por", "port", "port-x", "port.north")) {
                assertThat(AppSet.of(member).isWithin(appSet)).isEqualTo(entries.contains(member));
                for (String app : List.of("a", "ab", "ta")) {
                    boolean isListed = entries.contains(member) || entries.contains(member + "/" + app);
                    assertThat(appSet.includes(member, app)).isEqualTo(isListed);
                    assertThat(AppSet.of(member + "/" + app).isWithin(appSet)).isEqualTo(isListed);
                }
            }
            assertThat(AppSet.EVERYONE.isWithin(appSet)).isFalse();
        }
    }

    @Test
    void aChangeOfTheRosterIsEnactedOnlyOnceItsEpochHasBegun() {
        Motion motion = propose(PORT, newAuthorityForTheBank());
        Motion rival = propose(PORT, newAuthorityForTheBank());
        approve(motion, 0, 2, 4, 5);
        approve(rival, 0, 2, 4, 5);
        Decision approved = catalog.decisions().on(motion.digest()).orElseThrow();

        assertThat(approved.state()).isEqualTo(State.APPROVED);
        assertThat(approved.stateAt(motion.expiresAtMillis() + 1)).isEqualTo(State.EXPIRED);

        assertThat(log(PORT, Enactment.of(approved, roster))).isEmpty();
        Decision enacted = catalog.decisions().on(motion.digest()).orElseThrow();
        assertThat(enacted.stateAt(motion.expiresAtMillis() + 1)).isEqualTo(State.ENACTED);
        assertThat(enacted.height()).isEqualTo(catalog.head().height());
        assertThat(stateOf(rival)).isEqualTo(State.FAILED);
    }

    @Test
    void aNewLevelTakesEveryMemberAndHoldsFromTheEndOfThatBatch() {
        level = FormatLevel.FOURTH;
        Motion motion = propose(CUSTOMS, new SetLevel(5, false));
        approve(motion, 1, 2, 3, 4, 5);
        assertThat(catalog.level()).isEqualTo(4);

        approve(motion, 6);

        long height = catalog.head().height();
        assertThat(catalog.levelFor(1, height - 1)).isEqualTo(4);
        assertThat(catalog.levelFor(1, height)).isEqualTo(5);
        assertThat(catalog.levelFor(Catalog.GOVERNANCE_PARTITION, height - 1)).isEqualTo(5);
    }

    @Test
    void oneMemberCanRejectANewLevelUnlessAQuorumOverridesIt() {
        Motion ofAll = propose(CUSTOMS, new SetLevel(3, false));
        reject(ofAll, BANK);
        assertThat(stateOf(ofAll)).isEqualTo(State.REJECTED);

        Motion overriding = propose(CUSTOMS, new SetLevel(3, true));
        reject(overriding, BANK);
        approve(overriding, 1, 2, 4);
        assertThat(catalog.level()).isEqualTo(2);
        approve(overriding, 5);
        assertThat(catalog.level()).isEqualTo(3);
    }

    @Test
    void aLevelNeverFallsAndIsNeverSkipped() {
        for (int target : List.of(1, 2, 4)) {
            assertThat(stateOf(propose(CUSTOMS, new SetLevel(target, true)))).isEqualTo(State.FAILED);
        }
    }

    @Test
    void aChangeThatWasLoggedBeforeItsLevelHasNoEffectAndTakesNoNumber() {
        catalog = new Catalog(roster);
        level = FormatLevel.FIRST;
        Motion early = motionOf(CUSTOMS, new SetLevel(2, true));

        assertThat(log(CUSTOMS, OpenMotion.sign(roster.exchange(), authorities.get(CUSTOMS), early)))
                .hasSize(1);
        Motion next = propose(CUSTOMS, new SetAppRate("customs", "desk", Limits.MIB));
        level = FormatLevel.SECOND;
        approve(early, 1, 2, 3, 4, 5, 6);

        assertThat(catalog.decisions().all()).extracting(Decision::motion).containsExactly(next);
        assertThat(List.of(catalog.levelAt(2), catalog.levelAt(3))).containsExactly(1, 2);
    }

    private Change newAuthorityForTheBank() {
        var holder = new Member("bank", SigningKey.generate(random).verifyingKey());
        return new ChangeSeat(new SeatChange(1, BANK, holder, true, List.of()));
    }

    private Motion motionOf(int proposer, Change... changes) {
        return new Motion(proposer, random.nextLong(), timeMillis + 1000, "a reason", List.of(changes));
    }

    private Motion propose(int proposer, Change... changes) {
        Motion motion = motionOf(proposer, changes);
        assertThat(log(proposer, OpenMotion.sign(roster.exchange(), authorities.get(proposer), motion)))
                .isEmpty();
        return motion;
    }

    private void approve(Motion motion, int... members) {
        IntStream.of(members)
                .forEach(member -> log(
                        PORT,
                        MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true)));
    }

    private void reject(Motion motion, int... members) {
        IntStream.of(members)
                .forEach(member -> log(
                        PORT,
                        MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, false)));
    }

    private State stateOf(Motion motion) {
        return catalog.decisions().on(motion.digest()).orElseThrow().state();
    }

    /** Returns the objection, if the record has no effect. */
    private List<String> log(int member, Encodable command) {
        var records = Records.of(List.of(command.encode()));
        var header = new SliceHeader(
                new PublisherId(new AppId(member, "admin", appKeys.publicKeys()), 0),
                Catalog.GOVERNANCE_PARTITION,
                1,
                0,
                1,
                records.root());
        var slice = new Slice(
                header,
                Authorship.sign(
                                roster.exchange(),
                                Credential.issue(
                                        roster.exchange(),
                                        appKeys.signing(),
                                        header.publisher().app()),
                                appKeys.signing(),
                                List.of(header))
                        .get(0),
                records);
        var objections = new ArrayList<String>();
        catalog.apply(
                Batch.after(catalog.head(), 0, 0, timeMillis, 0, List.of(slice)).atLevel(level),
                (app, objection) -> objections.add(objection));
        return objections;
    }
}

package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.SeatChange;

/** Rules of the governance log that level 3 has mended. Each test also shows that a log of level 2 keeps its verdicts. */
@ParameterizedClass
@ValueSource(ints = {FormatLevel.SECOND, FormatLevel.THIRD})
class ThirdLevelTest {
    private final ScriptedGovernance log = new ScriptedGovernance();
    private final boolean isMended;

    ThirdLevelTest(int level) {
        log.level = level;
        isMended = level >= FormatLevel.THIRD;
    }

    /** OPS-210. */
    @Test
    void aCharterCannotBringARetiredKeyBack() {
        Group group = log.newGroup();
        for (NodeEntry node : List.of(group.node(0), log.newNode())) {
            assertThat(log.log(
                            0,
                            log.enactmentOf(changeOfSeatZero(
                                    log.catalog.roster().members().get(0), node))))
                    .isEmpty();
        }

        assertThat(hasEffect(charterOf(group))).isEqualTo(!isMended);
    }

    /** OPS-1005. */
    @Test
    void aChangeOfALaterLevelIsRefusedForThatReason() {
        var revoke = new Revoke(
                log.catalog.roster().memberName(0),
                "desk",
                SigningKey.generate(log.random).verifyingKey(),
                true);
        log.propose(0, new Revoke(revoke.member(), "other", null));

        assertThat(MotionEffect.of(List.of(revoke), log.catalog).objection())
                .isEqualTo(isMended ? null : "the exchange has yet to reach level 3 of the formats");
    }

    /** KB-10. */
    @Test
    void noGroupIsAddedWhileAMemberIsBeingReplaced() {
        var newcomer = new Member("newcomer", SigningKey.generate(log.random).verifyingKey());
        Motion motion = log.propose(1, new ChangeSeat(changeOfSeatZero(newcomer, log.newNode())));
        AddGroup added = charterOf(log.newGroup());
        assertThat(hasEffect(added)).isEqualTo(!isMended);

        assertThat(log.log(1, log.vote(motion, 1, false))).isEmpty();
        assertThat(hasEffect(added)).isEqualTo(isMended);
    }

    @Test
    void aReplacementThatWasApprovedAndThenRejectedByAllHoldsUpNoGroup() {
        var newcomer = new Member("newcomer", SigningKey.generate(log.random).verifyingKey());
        Motion motion = log.propose(1, new ChangeSeat(changeOfSeatZero(newcomer, log.newNode())));
        List.of(2, 3).forEach(member -> log.log(member, log.vote(motion, member, true)));
        List.of(0, 1, 2, 3).forEach(member -> log.log(member, log.vote(motion, member, false)));

        assertThat(hasEffect(charterOf(log.newGroup()))).isTrue();
    }

    @Test
    void anApprovedChangeIsOpenAgainOnlyOnceItHasLostItsQuorum() {
        Motion motion = log.propose(
                0,
                new ChangeSeat(changeOfSeatZero(log.catalog.roster().members().get(0), log.newNode())));
        List.of(1, 2).forEach(member -> log.log(member, log.vote(motion, member, true)));

        assertThat(stateAfter(motion, 2, false)).isEqualTo(isMended ? Decision.State.OPEN : Decision.State.APPROVED);
        assertThat(stateAfter(motion, 3, true)).isEqualTo(Decision.State.APPROVED);
    }

    private Decision.State stateAfter(Motion motion, int member, boolean approves) {
        log.log(member, log.vote(motion, member, approves));
        return log.catalog.decisions().on(motion.digest()).orElseThrow().state();
    }

    /** CORE-201. */
    @Test
    void aPendingChangeOfKeysLeavesTheMemberItsNames() {
        log.propose(
                1,
                new ChangeSeat(changeOfSeatZero(log.catalog.roster().members().get(0), log.newNode())));

        assertThat(hasEffect(new CreateTopic("member0-releases-0-changelog", 1)))
                .isEqualTo(isMended);
    }

    /** CORE-207. */
    @ParameterizedTest
    @CsvSource({"RETENTION, 604800000", "TOPICS, 0", "PARTITIONS, 0"})
    void noLimitKeepsAMemberFromItsRegisters(Limit limit, long value) {
        Motion motion = log.propose(0, new SetLimit(limit, "", value));
        List.of(1, 2)
                .forEach(member -> assertThat(log.log(member, log.vote(motion, member, true)))
                        .isEmpty());
        String name = TopicCreationRules.registersOf("member0");

        assertThat(hasEffect(new CreateTopic(name, 100, Retention.FOREVER))).isFalse();
        assertThat(hasEffect(TopicCreationRules.forRegisters(name, "member0"))).isEqualTo(isMended);
    }

    /** GW-209. */
    @Test
    void noAppChoosesTheTermsOfItsMembersRegisters() {
        CreateTopic usual = TopicCreationRules.forRegisters(TopicCreationRules.briefRegistersOf("member0"), "member0");
        AppSet itself = AppSet.of("member0/first");

        assertThat(hasEffect(usual.with(new Access(itself, itself)))).isEqualTo(!isMended);
        assertThat(hasEffect(new CreateTopic(TopicCreationRules.registersOf("member0"), 8, Retention.SHORTEST)
                        .ownedBy("member0")))
                .isEqualTo(!isMended);
    }

    /** OPS-1601. A size of 0 is no limit. */
    @ParameterizedTest
    @CsvSource({
        "registers, P2D, 0, PT0S, true",
        "registers, PT12H, 0, PT0S, false",
        "registers, P30D, 1048576, PT0S, false",
        "registers, P30D, 1048576, PT12H, false",
        "registers, P30D, 1048576, P2D, true",
        "brief-registers, PT1H, 0, PT0S, true",
        "brief-registers, PT1M, 0, PT0S, false",
        "orders, PT1M, 0, PT0S, true"
    })
    void noNewRetentionLetsRegistersExpireUnderRunningApps(
            String name, Duration age, long size, Duration leastAge, boolean isSafe) {
        String topic = "member0." + name;
        assertThat(hasEffect(TopicCreationRules.forRegisters(topic, "member0"))).isTrue();
        var retention = new Retention(age.toMillis(), size == 0 ? Retention.UNLIMITED : size, leastAge.toMillis());

        String objection = MotionEffect.of(List.of(new SetRetention(topic, retention)), log.catalog)
                .objection();

        if (isSafe || !isMended) {
            assertThat(objection).isNull();
        } else {
            assertThat(objection).contains("running apps would lose what they keep in '" + topic);
        }
    }

    private boolean hasEffect(Encodable command) {
        return log.log(0, command).isEmpty();
    }

    private SeatChange changeOfSeatZero(Member holder, NodeEntry node) {
        return new SeatChange(
                log.catalog.roster().epoch() + 1, 0, holder, false, List.of(new SeatChange.Node(0, node)));
    }

    private AddGroup charterOf(Group group) {
        byte[] message = new Charter(1, group, List.of()).message(log.exchange);
        return new AddGroup(new Charter(
                1, group, log.authorities.stream().map(key -> key.sign(message)).toList()));
    }
}

package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;

/** All the keys of an app's name share the numbers of an app-wide ID, and each number is logged once (P4). */
class AppWideIdsTest {
    private static final long SECOND = 1_000_000;
    private static final int BANK = 4;

    /** Member 1 leads it. */
    private static final int PARTITION = 1;

    private static final List<byte[]> TINY = List.of(new byte[1]);

    private final MemoryGroup group = new MemoryGroup(7);
    private final MemoryGroup.Host witness = group.hosts.get(2);
    private final MemoryGroup.Host bank = group.hosts.get(BANK);
    private final MemoryGroup.App old = group.newApp(BANK, "billing");
    private final MemoryGroup.App fresh = group.newApp(BANK, "billing");

    private boolean isLogged(Submission slice) {
        long before = logged();
        bank.submit(List.of(slice));
        group.runFor(SECOND);
        return logged() > before;
    }

    private long logged() {
        return witness.height(PARTITION) == 0
                ? 0
                : Objects.requireNonNull(witness.log.get(PARTITION))
                        .getLast()
                        .last()
                        .header()
                        .nextOffset();
    }

    @Test
    void ofTwoKeysThatRaceForEachNumberOneWinsAndNoLeaderIsBlamed() {
        group.createPartitions(7);
        for (int sequence = 0; sequence < 5; sequence++) {
            bank.submit(List.of(old.appWideSlice(PARTITION, sequence, TINY)));
            witness.submit(List.of(fresh.appWideSlice(PARTITION, sequence, TINY)));
            group.runFor(5 * SECOND);
        }

        assertThat(logged()).isEqualTo(5);
        assertThat(witness.replica.status().leaderChanges()).isZero();
    }

    @Test
    void otherAppsAndMembersHaveNumbersOfTheirOwn() {
        group.createPartitions(7);

        assertThat(isLogged(old.appWideSlice(PARTITION, 0, TINY))).isTrue();
        assertThat(isLogged(old.slice(PARTITION, 0, TINY))).isTrue();
        assertThat(isLogged(group.newApp(BANK, "other").appWideSlice(PARTITION, 0, TINY)))
                .isTrue();
        assertThat(isLogged(group.newApp(BANK + 1, "billing").appWideSlice(PARTITION, 0, TINY)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLyingLeaderCannotLogOneNumberUnderTwoKeys(int secondNumber) {
        group.createPartitions(7);
        List<Submission> both =
                List.of(old.appWideSlice(PARTITION, 0, TINY), fresh.appWideSlice(PARTITION, secondNumber, TINY));
        Batch batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), PARTITION),
                0,
                0,
                group.wallMillis(),
                2,
                both.stream().map(Submission::slice).toList());

        group.hosts
                .get(PARTITION)
                .broadcast(new Proposal(List.of(new Proposal.Entry(
                        0, batch, both.stream().map(Submission::authenticator).toList()))));
        group.runFor(SECOND);

        assertThat(logged()).isEqualTo(secondNumber == 0 ? 0 : 2);
    }

    @Test
    void revokingOneKeyShutsItOutAndKeepsTheRow() {
        group.createPartitions(7);
        Submission first = fresh.appWideSlice(PARTITION, 0, TINY);
        assertThat(isLogged(first)).isTrue();
        assertThat(isLogged(old.appWideSlice(PARTITION, 1, TINY))).isTrue();

        group.enact(new Revoke(
                group.roster.memberName(BANK), "billing", old.id().keys().signing()));
        group.runFor(30 * SECOND);

        assertThat(isLogged(old.appWideSlice(PARTITION, 2, TINY))).isFalse();
        assertThat(bank.refusals).contains(Refusal.FORBIDDEN);
        assertThat(isLogged(first)).as("a replay").isFalse();
        assertThat(isLogged(fresh.appWideSlice(PARTITION, 2, TINY))).isTrue();
    }
}

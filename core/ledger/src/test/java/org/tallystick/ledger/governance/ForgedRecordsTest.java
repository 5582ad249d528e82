package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.ledger.governance.ScriptedGovernance.MEMBERS;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;

/** P9: what an app logs costs a replay no more for the changes that the roster has had. */
class ForgedRecordsTest {
    private static final int CHANGES = 400;
    private static final int RECORDS = 200;

    private final ScriptedGovernance log = new ScriptedGovernance();
    private final SigningKey forger = SigningKey.generate(log.random);

    /** The measure is this thread's processor time beside that of a signature's check, so a busy machine does not change it. */
    @ParameterizedTest
    @ValueSource(strings = {"unsigned recovery", "forged recovery", "forged charter"})
    void aRecordCostsAReplayNoMoreThanAFewSignatures(String kind) {
        IntStream.range(0, CHANGES).forEach(i -> log.changeAuthority(i % MEMBERS));
        Signature forged = forger.sign(new byte[1]);
        Group group = log.newGroup();
        Batch batch = log.batchOf(
                0,
                IntStream.rangeClosed(1, RECORDS)
                        .<Encodable>mapToObj(number -> switch (kind) {
                            case "unsigned recovery" -> new ApprovedRecovery(plan(number), List.of());
                            case "forged recovery" -> signed(number, List.of(forger, forger, forger));
                            default -> new AddGroup(new Charter(1, group, Collections.nCopies(MEMBERS, forged)));
                        })
                        .toList());

        long replayNanos = processorNanos(() -> log.catalog.apply(batch));

        assertThat(replayNanos).isLessThan(twentyChecksEachNanos());
        assertThat(log.catalog.recoveries().of(plan(1))).isEmpty();
        assertThat(log.catalog.roster().groups()).hasSize(1);
    }

    @Test
    void norDoesItCostMoreWhenANodeLooksForItsOwnRecovery() {
        IntStream.range(0, CHANGES).forEach(i -> log.changeAuthority(i % MEMBERS));
        log.catalog.apply(log.batchOf(
                0,
                Stream.generate(() -> signed(1, Collections.nCopies(3, SigningKey.generate(log.random))))
                        .limit(RECORDS)
                        .toList()));
        ApprovedRecovery real = signed(1, log.authorities);
        log.catalog.apply(log.batchOf(0, List.of(real)));

        long searchNanos = processorNanos(
                () -> assertThat(log.catalog.recoveries().numbered(0, 1)).containsExactly(real));

        assertThat(searchNanos).isLessThan(2 * twentyChecksEachNanos());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhenAllRecoveriesAreListedOrAudited(boolean isAudited) {
        ApprovedRecovery late = signed(1, List.copyOf(log.authorities));
        IntStream.range(0, CHANGES).forEach(i -> log.changeAuthority(i % MEMBERS));
        Batch forgeries = log.batchOf(
                0,
                IntStream.rangeClosed(1, RECORDS)
                        .mapToObj(number -> signed(number, List.of(forger, forger, forger)))
                        .toList());
        var ignored = new ArrayList<String>();

        long nanos = processorNanos(() -> {
            log.catalog.apply(forgeries, isAudited ? (app, objection) -> ignored.add(objection) : null);
            assertThat(log.catalog.recoveries().all()).isEmpty();
        });
        log.catalog.apply(log.batchOf(1, List.of(late)));

        assertThat(nanos).isLessThan(twentyChecksEachNanos());
        assertThat(ignored).hasSize(isAudited ? RECORDS : 0);
        assertThat(log.catalog.recoveries().all())
                .as("another member's record by retired keys")
                .containsExactly(late);
    }

    private long twentyChecksEachNanos() {
        Signature forged = forger.sign(new byte[1]);
        return processorNanos(() -> IntStream.range(0, 20 * RECORDS)
                .forEach(i -> assertThat(forger.verifyingKey().verifies(new byte[2], forged))
                        .isFalse()));
    }

    @Test
    void aRecoveryIsListedOnlyIfItsKeysWereInUseTogether() {
        List<SigningKey> first = List.copyOf(log.authorities);
        List.of(3, 0, 3, 1, 2).forEach(log::changeAuthority);
        List<SigningKey> last = log.authorities;
        ApprovedRecovery together = signed(1, List.of(last.get(0), first.get(1), first.get(2)));
        ApprovedRecovery apart = signed(1, List.of(first.get(0), last.get(1), first.get(2)));

        log.catalog.apply(log.batchOf(0, List.of(apart, together, signed(1, last))));

        assertThat(log.catalog.recoveries().all()).containsExactly(together);
        assertThat(together.signedIn(log.catalog.roster())).hasValue(3);
        assertThat(log.log(0, together)).containsExactly("the log holds this recovery already");
    }

    private ApprovedRecovery signed(int number, List<SigningKey> keys) {
        return new ApprovedRecovery(
                plan(number),
                IntStream.range(0, keys.size())
                        .mapToObj(member ->
                                ApprovedRecovery.Approval.sign(log.exchange, keys.get(member), member, plan(number)))
                        .toList());
    }

    private RecoveryPlan plan(int number) {
        var reporters = IntStream.range(0, MEMBERS)
                .mapToObj(member -> new RecoveryPlan.Reporter(member, 0, log.exchange))
                .toList();
        return new RecoveryPlan(0, number, reporters, log.exchange, 0, List.of());
    }

    private static long processorNanos(Runnable work) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }
}

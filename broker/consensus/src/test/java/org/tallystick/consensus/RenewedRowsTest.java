package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.rules.Sequences;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.AppId;

/** A renewal takes over its predecessor's row, and no slice of the predecessor is ever logged after that (P4). */
class RenewedRowsTest {
    private static final long MINUTE = 60_000;
    private static final long FIRST = 15 * MINUTE;
    private static final long SECOND = 22 * MINUTE;
    private static final Records RECORD = Records.of(List.of(new byte[1]));

    private final MemoryGroup group = new MemoryGroup(4);
    private final Sequences sequences = new Sequences(new Catalog(group.roster), 0, List.of(), RowRemoval.NONE);
    /** As the store keeps it. */
    private final SequenceTable stored = new SequenceTable(List.of());

    private long nowMillis;

    @Test
    void anEarlierIdIsRefusedFromThenOn() {
        log(batch(slice(FIRST, 0)));
        log(batch(slice(SECOND, 0)));

        assertThat(stored.entries()).containsExactly(new SequenceEntry(id(0, SECOND), 0, 1));
        assertThat(sequences.areNext(batch(slice(FIRST, 0)))).isFalse();
        assertThat(sequences.areNext(batch(slice(FIRST, 1)))).isFalse();
        assertThat(sequences.areNext(batch(slice(SECOND, 0)))).isFalse();
        assertThat(sequences.areNext(batch(slice(SECOND, 1)))).isTrue();
        assertThat(sequences.firstExpiryMillis()).isEqualTo(SECOND);

        sequences.reset(stored.entries());
        assertThat(sequences.areNext(batch(slice(FIRST, 0))))
                .as("after a restart")
                .isFalse();
    }

    @Test
    void alsoLaterInTheSameBatch() {
        assertThat(sequences.areNext(batch(slice(SECOND, 0), slice(FIRST, 0)))).isFalse();
        log(batch(slice(FIRST, 0)));

        assertThat(sequences.areNext(batch(slice(SECOND, 0), slice(FIRST, 1)))).isFalse();
        log(batch(slice(FIRST, 1), slice(SECOND, 0)));
    }

    @Test
    void aRenewalThatIsGivenUpLeavesTheRowAsItWas() {
        log(batch(slice(FIRST, 0)));

        sequences.back(batch(slice(SECOND, 0)));
        assertThat(sequences.certified(id(0, FIRST).rowKey()).nextSequence()).isOne();
        assertThat(sequences.certified(id(0, SECOND).rowKey()).nextSequence()).isZero();
        sequences.giveUpBacked();

        assertThat(sequences.firstExpiryMillis()).isEqualTo(FIRST);
        assertThat(sequences.areNext(batch(slice(FIRST, 0)))).isFalse();
        log(batch(slice(FIRST, 1)));
    }

    @Test
    void publishersThatFillTheirBudgetGoOnRenewingForDays() {
        int all = PublisherRules.budgetOfOneApp(PublisherRules.MOST_USUAL_BUDGET);
        for (; nowMillis < 3 * 24 * 60 * MINUTE; nowMillis += FIRST / 2) {
            log(batch(IntStream.range(0, all)
                    .mapToObj(n -> slice(id(n, nowMillis + FIRST), 0))
                    .toArray(Slice[]::new)));
        }

        assertThat(stored.size()).isEqualTo(all);
        assertThat(sequences.areNext(batch(slice(id(all, nowMillis + FIRST), 0))))
                .as("a newcomer")
                .isFalse();
    }

    /** Finding these two instances took three minutes on two cores. */
    @Test
    void anIdWhoseHashBeginsLikeThatOfARenewalInItsBatchStillNeedsRoom() {
        var keys = new PublicKeys(
                new VerifyingKey(new byte[VerifyingKey.BYTES]), new AgreementKey(new byte[AgreementKey.BYTES]));
        var app = new AppId(0, "twins", keys);
        var renewal = new PublisherId(app, 5472110241709941498L, SECOND);
        var twin = new PublisherId(app, 5222937502894819757L, SECOND);
        assertThat(twin.rowKey().idHigh()).isEqualTo(renewal.rowKey().idHigh());
        log(batch(IntStream.range(0, PublisherRules.budgetOfOneApp(PublisherRules.MOST_USUAL_BUDGET))
                .mapToObj(n -> slice(new PublisherId(app, renewal.instance() + n, FIRST), 0))
                .toArray(Slice[]::new)));

        assertThat(sequences.areNext(batch(slice(renewal, 0)))).isTrue();
        assertThat(sequences.areNext(batch(slice(renewal, 0), slice(twin, 0)))).isFalse();
    }

    /** Each is next in line until a later one is logged. */
    @Test
    void aFloodOfRenewalsGetsNoLeaderBlamed() {
        group.createPartitions(4);
        long expiry = group.wallMillis() + FIRST;
        for (int step : List.of(1, -1)) {
            List<Submission> renewals = group.slices(
                    1,
                    2,
                    app -> IntStream.range(0, 500)
                            .mapToObj(n ->
                                    new PublisherId(app, PublisherId.INSTANCES + 1 + step, expiry + (long) step * n)),
                    0,
                    new byte[1]);
            group.hosts.get(1).broadcast(new Relay(renewals, true));
        }
        group.runFor(20_000_000);

        MemoryGroup.Host honest = group.hosts.getFirst();
        assertThat(honest.nextOffset(2))
                .as("all that rise, and the first of those that fall")
                .isEqualTo(501);
        assertThat(honest.replica.status().leaderChanges()).isZero();
    }

    private void log(Batch batch) {
        assertThat(sequences.areNext(batch)).isTrue();
        sequences.back(batch);
        sequences.certify(batch);
        stored.add(batch);
        assertThat(sequences.tableAtTip().root()).isEqualTo(stored.root());
    }

    private Batch batch(Slice... slices) {
        return Batch.after(
                ChainHead.genesis(group.roster.exchange(), 0),
                0,
                0,
                nowMillis,
                0,
                Stream.of(slices).toList());
    }

    private Slice slice(long expiresAtMillis, long sequence) {
        return slice(id(0, expiresAtMillis), sequence);
    }

    private Slice slice(PublisherId id, long sequence) {
        return new Slice(new SliceHeader(id, 0, 0, sequence, 1, RECORD.root()), group.unsigned(), RECORD);
    }

    private PublisherId id(int publisher, long expiresAtMillis) {
        return new PublisherId(group.publisher(0).app(), PublisherId.INSTANCES + publisher, expiresAtMillis);
    }
}

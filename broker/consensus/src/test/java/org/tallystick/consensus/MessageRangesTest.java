package org.tallystick.consensus;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Leaf;

/** A message that can be made can be read, so a node cannot send what its peers refuse as malformed. */
class MessageRangesTest {
    private final MemoryGroup group = new MemoryGroup(4);
    private final Digest hash = group.roster.exchange();
    private final Leaf leaf = new Leaf(1, 0, 1, hash);
    private final Submission slice =
            group.firstSlices(0, 1, IntStream.of(0), new byte[1]).getFirst();

    @Test
    void aNumberThatCannotBeReadCannotBeSent() {
        Map<String, LongFunction<PeerMessage>> fields = Map.of(
                "queried height", n -> new HistoryQuery(Purpose.CATCH_UP, 0, List.of(new Height(1, n))),
                "certified height", n -> new LockQuery(new Height(1, n)),
                "view asked for", n -> signed(List.of(new Statement.AskView(1, n, true))),
                "reported view", n -> signed(List.of(new Statement.ViewChange(n, leaf, List.of()))),
                "lock", n -> signed(List.of(new Statement.ViewChange(1, new Leaf(1, 0, n, hash), List.of()))),
                "counter", n -> signed(List.of(new Statement.Progress(n, 0, 0))),
                "new view", n -> new NewViews(List.of(new NewView(n, leaf, null, List.of()))),
                "heartbeat",
                        n -> new Heartbeat(0, n, true, true, null, new Heartbeat.Opinion(0, false, n, 0, 0), List.of()),
                "proposed view", n -> proposal(n, 0),
                "batch's offset", n -> proposal(0, n));

        fields.forEach((name, make) -> LongStream.of(Long.MIN_VALUE, -1, 0, (1L << 62) - 1, 1L << 62, Long.MAX_VALUE)
                .forEach(n -> assertThat(canBeSent(() -> make.apply(n)))
                        .as("%s %d", name, n)
                        .isEqualTo(n >= 0 && n < 1L << 62)));
    }

    @Test
    void aQueryMayStateAnEndForSomeOfItsPartitions() {
        var query = new HistoryQuery(
                Purpose.CATCH_UP, 7, List.of(new Height(1, 0), new Height(2, 3)), List.of(Long.MAX_VALUE, 9L));

        assertThat(ByteReader.decode(query.encode(), PeerMessage::read)).isEqualTo(query);
    }

    @Test
    void aListThatIsTooLongToReadCannotBeSent() {
        assertLongest(
                HistoryQuery.MAX_PARTITIONS, n -> new HistoryQuery(Purpose.CATCH_UP, 0, nCopies(n, new Height(1, 0))));
        assertLongest(Rejoin.MAX_PARTITIONS, n -> new Rejoin(0, nCopies(n, 1)));
        assertLongest(Relay.MAX_SUBMISSIONS, n -> new Relay(nCopies(n, slice)));
        assertLongest(NewViews.MAX_VIEWS, n -> new NewViews(nCopies(n, new NewView(1, leaf, null, List.of()))));
        assertLongest(Envelope.MAX_STATEMENTS, n -> signed(nCopies(n, new Statement.Progress(0, 0, 0))));
    }

    private static void assertLongest(int count, IntFunction<PeerMessage> make) {
        assertThat(canBeSent(() -> make.apply(count))).isTrue();
        assertThat(canBeSent(() -> make.apply(count + 1))).isFalse();
    }

    /** Throws if the message can be made, but not read. */
    private static boolean canBeSent(Supplier<PeerMessage> make) {
        PeerMessage message;
        try {
            message = make.get();
        } catch (MalformedException _) {
            return false;
        }
        assertThat(ByteReader.decode(message.encode(), PeerMessage::read).encode())
                .isEqualTo(message.encode());
        return true;
    }

    private Envelope signed(List<Statement> statements) {
        return Envelope.sign(group.roster, 0, 0, group.signingKeyOf(0), statements);
    }

    private Proposal proposal(long view, long firstOffset) {
        Batch batch = Batch.after(new ChainHead(1, 0, firstOffset, 0, 0, hash), 0, 0, 0, 0, List.of(slice.slice()));
        return new Proposal(List.of(new Proposal.Entry(view, batch, List.of())));
    }
}

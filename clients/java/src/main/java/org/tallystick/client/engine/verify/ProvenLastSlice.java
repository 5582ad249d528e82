package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The last slice of one publisher ID in one partition that any member asked has proved, and that is not known to be lost. */
public final class ProvenLastSlice implements Inquiry {
    /** @param lastOffset -1 if the slice is trimmed */
    private record Shown(long nextSequence, long session, long lastOffset, CertifiedHeader batch, long timeMillis) {}

    private final TrustedRoster trusted;
    private final PublisherId publisher;
    private final int partition;
    /** Earlier slices are kept too, because a later one may turn out to be lost. */
    private final List<Shown> shown = new ArrayList<>();

    /** The furthest of the rows that have been accepted in place of a slice. */
    private long nextOfRows;

    public ProvenLastSlice(TrustedRoster trusted, PublisherId publisher, int partition) {
        this.trusted = trusted;
        this.publisher = publisher;
        this.partition = partition;
    }

    private Optional<Shown> last() {
        return shown.stream().max(Comparator.comparingLong(Shown::nextSequence));
    }

    /** The offset of its last message, or -1 if no member has proved a slice, or the last is proven to be trimmed. */
    public long lastOffset() {
        return last().map(Shown::lastOffset).orElse(-1L);
    }

    /** The sequence number after that slice, whether or not it is trimmed. */
    public long nextSequence() {
        return last().map(Shown::nextSequence).orElse(0L);
    }

    long session() {
        return last().map(Shown::session).orElse(0L);
    }

    /** The certified time by which that slice was logged. */
    long timeMillis() {
        return last().map(Shown::timeMillis).orElse(0L);
    }

    /** The format level of that proof's batch. */
    int level() {
        return last().map(shown -> shown.batch().header().level()).orElse(0);
    }

    static long latestTimeOf(SequenceProof trimmed) {
        return trimmed.trim().checkpoint().start().head().timeMillis();
    }

    /** The last recovery before that proof's batch. */
    long recovery() {
        return last().isPresent() ? last().get().batch.recovery() : 0;
    }

    boolean isOf(PublisherId asker, int askersPartition) {
        return asker.sharesRowWith(publisher) && askersPartition == partition;
    }

    /**
     * A lost slice keeps its proof, and its offset may since hold anybody's message. Returns false if the recovery that the members
     * name may have lost the last slice, and none has proved what it kept.
     */
    public boolean setAsideWhatIsLost(int named) {
        shown.removeIf(one -> trusted.mayBeLost(one.batch.certificate()));
        return nextSequence() >= nextOfRows
                && (trusted.recoveryFor(partition).number() >= named || shown.isEmpty() || recovery() >= named);
    }

    @Override
    public ToNode question(long id) {
        return new ToNode.SequenceQuery(id, publisher, partition);
    }

    @Override
    public boolean accept(ToClient answer) throws InvalidProofException {
        String foreign = "the proof is for another publisher or partition";
        SliceProof slice = answer instanceof ToClient.Latest latest ? latest.proof() : null;
        if (slice != null) {
            SliceHeader header = slice.header();
            InvalidProofException.check(isOf(header.publisher(), header.partition()), foreign);
            trusted.verifier().verify(slice);
            shown.add(new Shown(
                    header.nextSequence(),
                    header.session(),
                    slice.firstOffset() + header.count() - 1,
                    slice.batch(),
                    slice.batch().header().timeMillis()));
        }
        SequenceProof trimmed = answer instanceof ToClient.Latest latest ? latest.expired() : null;

        if (trimmed != null && slice == null) {
            InvalidProofException.check(
                    trimmed.trim().partition() == partition && trimmed.entry().isOf(publisher), foreign);
            trusted.verifier().verify(trimmed);
            shown.add(new Shown(
                    trimmed.entry().nextSequence(),
                    trimmed.entry().session(),
                    -1,
                    trimmed.trim().batch(),
                    latestTimeOf(trimmed)));
        }
        return answer instanceof ToClient.Latest;
    }

    public boolean isOfANamedId() {
        return publisher.isNamed();
    }

    public ToNode questionOfRow(long id) {
        return new ToNode.FinalSequenceQuery(id, publisher, partition);
    }

    /**
     * True if the member says that the publisher has come no further than has been proved. Nothing is taken from the answer, so its
     * proof is not checked: a liar could as well have said that it knows no slice.
     */
    public boolean acceptRow(ToClient answer) {
        if (!(answer instanceof ToClient.Latest said) || said.expired() == null) {
            return false;
        }
        long next = said.expired().entry().nextSequence();
        if (next > nextSequence()) {
            return false;
        }
        nextOfRows = Math.max(nextOfRows, next);
        return true;
    }
}

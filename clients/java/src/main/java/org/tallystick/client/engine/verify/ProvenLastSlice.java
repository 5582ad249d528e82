package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The last slice of one publisher ID in one partition that any member asked has proved, and that is not known to be lost. */
public final class ProvenLastSlice implements Inquiry {
    /** @param lastOffset -1 if the slice is trimmed */
    private record Shown(long nextSequence, long session, long lastOffset, CertifiedHeader batch) {}

    private final TrustedRoster trusted;
    private final PublisherId publisher;
    private final int partition;
    /** Earlier slices are kept too, because a later one may turn out to be lost. */
    private final List<Shown> shown = new ArrayList<>();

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

    /** The last recovery before that proof's batch. */
    long recovery() {
        return last().isPresent() ? last().get().batch.recovery() : 0;
    }

    boolean isOf(PublisherId asker, int askersPartition) {
        return asker.sharesRowWith(publisher) && askersPartition == partition;
    }

    /** True if that recovery may have given the last slice up. */
    public boolean isFromBefore(int recovery) {
        return last().filter(last -> last.batch.recovery() < recovery).isPresent();
    }

    /** Asks what the last recovery kept. */
    public ProvenHead head() {
        return new ProvenHead(trusted, partition);
    }

    /** A lost slice keeps its proof, and its offset may since hold anybody's message. */
    public void setAsideWhatIsLost(ProvenHead asked) {
        KeptHead kept = asked.kept();
        shown.removeIf(one -> kept != null && kept.givesUp(one.batch.certificate()));
    }

    /** For an app that is not told what was kept. Every honest member shows a kept slice or a later one, and only liars show a lost one. */
    public void setAsideWhatFewShow(int recovery) {
        List<Shown> all = List.copyOf(shown);
        shown.removeIf(one -> one.batch.recovery() < recovery
                && all.stream()
                                .filter(other -> other.nextSequence >= one.nextSequence)
                                .count()
                        <= trusted.members.maxFaulty());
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
                    header.nextSequence(), header.session(), slice.firstOffset() + header.count() - 1, slice.batch()));
        }
        SequenceProof trimmed = answer instanceof ToClient.Latest latest ? latest.expired() : null;
        // One entry for each member, or a liar would count twice.
        if (trimmed != null && slice == null) {
            InvalidProofException.check(
                    trimmed.trim().partition() == partition && trimmed.entry().isOf(publisher), foreign);
            trusted.verifier().verify(trimmed);
            shown.add(new Shown(
                    trimmed.entry().nextSequence(),
                    trimmed.entry().session(),
                    -1,
                    trimmed.trim().batch()));
        }
        return answer instanceof ToClient.Latest;
    }
}

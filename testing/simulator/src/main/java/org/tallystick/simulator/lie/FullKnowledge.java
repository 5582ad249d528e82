package org.tallystick.simulator.lie;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.simulator.invariant.RightsAudit;
import org.tallystick.simulator.world.MessageRecord;

/** Simulated liars know all that anyone has ever sent, and who may publish where. */
record FullKnowledge(MessageRecord sent, RightsAudit rights) implements Knowledge {
    /** The latest such slice that anyone has sent, at the oldest governance height that the batch can name. */
    @Override
    public Optional<Contraband> contrabandFor(Proposal.Entry entry) {
        Batch real = entry.batch();
        List<Batch> log = log(real.partition());
        Topic topic = rights.topicOf(real.partition());
        if (topic == null || real.slices().isEmpty() || real.height() != log.size() + 1) {
            return Optional.empty();
        }
        long oldest =
                log.isEmpty() ? topic.createdAtHeight() : log.getLast().header().governanceHeight();
        return sent.sentTo(real.partition()).reversed().stream()
                .filter(slice -> rights.forbidsNow(slice.header()) && isNext(slice.header(), log, real))
                .findFirst()
                .map(slice -> new Contraband(
                        new Submission(slice, authenticatorOf(slice).orElseThrow()), oldest));
    }

    private static boolean isNext(SliceHeader slice, List<Batch> log, Batch last) {
        return slice.firstSequence()
                == Stream.concat(log.stream(), Stream.of(last))
                        .flatMap(batch -> batch.slices().stream())
                        .filter(logged -> logged.header().publisher().equals(slice.publisher()))
                        .mapToLong(logged -> logged.header().count())
                        .sum();
    }

    @Override
    public boolean isPipelined(Batch batch, long parentMillis) {
        return !sent.isCertified(
                batch.partition(), batch.height() - 1, batch.header().parent());
    }

    @Override
    public Optional<Batch> batch(Digest hash) {
        return sent.batch(hash);
    }

    @Override
    public Optional<Authenticator> authenticatorOf(Slice slice) {
        return sent.authenticatorOf(slice);
    }

    @Override
    public List<Batch> log(int partition) {
        return sent.log(partition);
    }

    @Override
    public List<CertifiedRange> ranges(int partition) {
        return sent.ranges(partition);
    }

    @Override
    public List<Integer> partitions() {
        return sent.partitions();
    }

    @Override
    public void add(Proposal proposal) {
        sent.add(proposal);
    }

    @Override
    public void add(Submission submission, boolean isSigned) {
        if (isSigned) {
            sent.add(submission);
        } else {
            sent.addUnsigned(submission);
        }
    }
}

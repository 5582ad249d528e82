package org.tallystick.faults.node;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** What a real liar knows: the little that it keeps of what passes through its node. Thread-safe. */
final class Overheard implements Knowledge {
    /** A batch this soon after its parent is taken to be pipelined. */
    private static final long PIPELINE_MILLIS = 20;

    /** Of the partitions that have had proposals during a flood. */
    final NavigableMap<Integer, Long> views = new ConcurrentSkipListMap<>();

    private final FaultSwitches switches;
    private final Map<PublisherId, Submission> offered = new ConcurrentHashMap<>();
    private final Map<Integer, Submission> forbidden = new ConcurrentHashMap<>();
    private final Map<Integer, Long> honestHeights = new ConcurrentHashMap<>();

    Overheard(FaultSwitches switches) {
        this.switches = switches;
    }

    void onRequest(ToNode request) {
        if (switches.isOn(Fault.SMUGGLE) && request instanceof ToNode.Publish publish) {
            publish.submissions()
                    .forEach(slice -> offered.putIfAbsent(slice.header().publisher(), slice));
        }
    }

    void onAnswer(ToClient answer) {
        if (answer instanceof ToClient.Refused refused && refused.reason() == Refusal.FORBIDDEN) {
            Submission slice = offered.get(refused.publisher());
            if (slice != null) {
                forbidden.put(slice.header().partition(), slice);
            }
        }
    }

    void onOwnProposal(Proposal proposal) {
        if (!switches.isOn(Fault.SMUGGLE)) {
            proposal.entries()
                    .forEach(entry -> honestHeights.put(
                            entry.batch().partition(), entry.batch().header().governanceHeight()));
        }
        onProposal(proposal);
    }

    void onProposal(Proposal proposal) {
        if (isFlooding()) {
            proposal.entries().forEach(entry -> views.put(entry.batch().partition(), entry.view()));
        }
    }

    boolean isFlooding() {
        return switches.isOn(Fault.SPAM) || switches.isOn(Fault.FORGE) || switches.isOn(Fault.PARTIAL_TAGS);
    }

    /** A slice that its node has refused as forbidden, at the governance height of its last honest batch there. */
    @Override
    public Optional<Contraband> contrabandFor(Proposal.Entry entry) {
        BatchHeader header = entry.batch().header();
        return Optional.ofNullable(forbidden.get(header.partition()))
                .filter(_ -> !entry.authenticators().isEmpty())
                .map(slice -> new Contraband(
                        slice, honestHeights.getOrDefault(header.partition(), header.governanceHeight())));
    }

    @Override
    public boolean isPipelined(Batch batch, long parentMillis) {
        return batch.header().timeMillis() - parentMillis < PIPELINE_MILLIS;
    }
}

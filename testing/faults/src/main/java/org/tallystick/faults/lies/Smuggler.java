package org.tallystick.faults.lies;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.faults.Fault;
import org.tallystick.faults.FaultSwitches;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * A leader that keeps the slices which its node refuses as forbidden, and slips them into its next batch. It names the
 * governance height of its last honest batch there, when the publisher may still have had the right. Thread-safe.
 */
public final class Smuggler {
    private final FaultSwitches switches;
    private final Map<PublisherId, Submission> offered = new ConcurrentHashMap<>();
    private final Map<Integer, Submission> contraband = new ConcurrentHashMap<>();
    private final Map<Integer, Long> honestHeights = new ConcurrentHashMap<>();

    public Smuggler(FaultSwitches switches) {
        this.switches = switches;
    }

    public void overhear(ToNode request) {
        if (switches.isOn(Fault.SMUGGLE) && request instanceof ToNode.Publish publish) {
            publish.submissions()
                    .forEach(slice -> offered.putIfAbsent(slice.header().publisher(), slice));
        }
    }

    public void overhear(ToClient answer) {
        if (answer instanceof ToClient.Refused refused && refused.reason() == Refusal.FORBIDDEN) {
            Submission slice = offered.get(refused.publisher());
            if (slice != null) {
                contraband.put(slice.header().partition(), slice);
            }
        }
    }

    void overhear(Proposal proposal) {
        if (!switches.isOn(Fault.SMUGGLE)) {
            proposal.entries()
                    .forEach(entry -> honestHeights.put(
                            entry.batch().partition(), entry.batch().header().governanceHeight()));
        }
    }

    Proposal retell(Proposal honest) {
        List<Proposal.Entry> entries =
                honest.entries().stream().map(this::withContraband).toList();
        switches.fire(Fault.SMUGGLE, entries.equals(honest.entries()) ? 0 : 1);
        return new Proposal(entries);
    }

    private Proposal.Entry withContraband(Proposal.Entry entry) {
        Batch batch = entry.batch();
        Submission extra = contraband.get(batch.partition());
        if (extra == null || entry.authenticators().isEmpty()) {
            return entry;
        }
        BatchHeader header = batch.header();
        Batch loaded = Batch.after(
                ChainEdits.before(batch),
                header.group(),
                header.epoch(),
                header.timeMillis(),
                honestHeights.getOrDefault(batch.partition(), header.governanceHeight()),
                Stream.concat(batch.slices().stream(), Stream.of(extra.slice())).toList());
        return new Proposal.Entry(
                entry.view(),
                loaded,
                Stream.concat(entry.authenticators().stream(), Stream.of(extra.authenticator()))
                        .toList());
    }
}

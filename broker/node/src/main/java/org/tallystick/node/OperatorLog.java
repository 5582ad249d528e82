package org.tallystick.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.assembly.NodeObserver;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.storage.history.GivenUpCertificateException;

/** Tells the operator what happens in the node, and what to do about it. */
final class OperatorLog implements NodeObserver {
    private static final Logger LOG = LoggerFactory.getLogger(OperatorLog.class);

    private final Path dataFolder;
    private final Counter damagedReads;
    private boolean isDamaged;

    OperatorLog(Path dataFolder, MeterRegistry meters) {
        this.dataFolder = dataFolder;
        damagedReads = meters.counter("disk.damaged-reads");
    }

    @Override
    public void onStandingChanged(Standing standing) {
        switch (standing) {
            case CURRENT -> LOG.info("This node is current: it has caught up with a quorum.");
            case CATCHING_UP -> LOG.info("This node is catching up, and takes no publish until it has.");
            case CUT_OFF ->
                LOG.warn(
                        "This node cannot reach a quorum. It refuses publishes, and serves what it holds as possibly stale.");
        }
    }

    @Override
    public void onDiskSpaceChanged(DiskSpace space, long freeBytes) {
        String disk = "The disk of " + dataFolder + " has " + freeBytes / Limits.MIB + " MiB free. ";
        String advice = " Nothing is lost, and it goes on by itself when there is room: free or add space, wait for"
                + " retention, or have the members delete a topic or shorten its retention. Do not delete files from the data folder.";
        switch (space) {
            case ENOUGH -> LOG.info("{}This node takes publishes again.", disk);
            case LOW ->
                LOG.warn("{}This node refuses publishes, but still governs, trims and serves readers.{}", disk, advice);
            case EXHAUSTED ->
                LOG.warn(
                        "{}This node stores no more batches of records, so it is falling behind the others.{}",
                        disk,
                        advice);
        }
    }

    @Override
    public void onDamagedRead(DamagedHistoryException damage) {
        damagedReads.increment(damage.isOutage() || GivenUpCertificateException.isCauseOf(damage) ? 0 : 1);
        LOG.warn(LogLimiter.onceAPeriod("damage"), damage.getMessage());
    }

    @Override
    public void onDamageWaiting(List<Height> places) {
        if (places.isEmpty() && isDamaged) {
            LOG.info("All known damage has been repaired with certified copies from other members, or has expired.");
        } else if (!places.isEmpty() && !isDamaged) {
            LOG.warn(
                    "Part of this node's log is damaged or missing. Readers are sent to other members, and it is fetching a good copy. Check the disk, unless its object store is new. If you have given up cold history, keep the store until this node is ready.");
        }
        isDamaged = !places.isEmpty();
    }

    @Override
    public void onCertificatesWaiting(List<Height> places) {
        LOG.info(
                LogLimiter.onceAPeriod("certificates"),
                "A recovery has given up the certificates of some kept batches in cold history. This node is fetching later ones.");
    }

    @Override
    public void onScrubRoundEnded(int damagedPlaces) {
        LOG.info("The scrub has read the whole log. Damaged places that wait for repair: {}.", damagedPlaces);
    }

    @Override
    public void onNote(String event) {
        LOG.info(event);
    }
}

package org.tallystick.node.console;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;

/** Reads one page of a partition's chain from the store. One page is read at a time, however many ask. */
final class ChainPages {
    private static final int MAX_BATCHES = 20;
    private static final int MAX_BYTES_READ = 8 * Limits.MIB;
    private static final int MAX_MESSAGES_PER_BATCH = 3;
    private static final int MAX_BYTES_SHOWN = 512;

    /** @param start the record's first bytes, or null if the node is not set to show messages */
    record Message(long offset, String publisher, int length, byte @Nullable [] start) {}

    /** @param certifiedAtHeight above its own if the node holds only a later batch's certificate, which covers it */
    record Link(
            long height,
            long firstOffset,
            int records,
            int bytes,
            long timeMillis,
            String hash,
            String parent,
            long certifiedAtHeight,
            List<Integer> signers,
            List<String> members,
            List<Message> messages) {}

    /**
     * @param trimmedHeight batches up to this one have expired
     * @param batches newest first
     */
    record Page(long height, long trimmedHeight, List<Link> batches) {}

    private final History history;
    private final Supplier<Roster> roster;
    private final ConsoleAccess consoleAccess;

    ChainPages(History history, Supplier<Roster> roster, ConsoleAccess consoleAccess) {
        this.history = history;
        this.roster = roster;
        this.consoleAccess = consoleAccess;
    }

    synchronized Page upTo(int partition, long lastHeight) {
        long head = history.height(partition);
        long trimmed = history.startHeight(partition);
        var links = new ArrayList<Link>();
        long bytesRead = 0;
        for (long height = Math.min(head, lastHeight);
                height > trimmed && links.size() < MAX_BATCHES && bytesRead < MAX_BYTES_READ;
                height--) {
            // The smallest range that there is, which ends with the nearest certificate.
            CertifiedRange range = history.read(partition, height - 1, 1).orElse(null);
            if (range == null) {
                break;
            }
            bytesRead += range.sizeBytes();
            links.add(linkOf(range));
        }
        return new Page(head, trimmed, links);
    }

    private Link linkOf(CertifiedRange range) {
        Batch batch = range.first();
        BatchHeader header = batch.header();
        return new Link(
                header.height(),
                header.firstOffset(),
                header.recordCount(),
                batch.sizeBytes(),
                header.timeMillis(),
                batch.hash().toString(),
                header.parent().toString(),
                range.last().height(),
                range.certificate().votes().stream().map(SignedVote::signer).toList(),
                namesOfSigners(range),
                firstMessages(batch));
    }

    /** By seat. A successor may have certified a batch from before its time, which only the keys show. */
    private List<String> namesOfSigners(CertifiedRange range) {
        BatchHeader header = range.last().header();
        var names = new ArrayList<>(membersAt(header));
        Roster latest = roster.get();
        if (latest.epoch() > header.epoch()) {
            try {
                List<String> signers =
                        new Verifier(latest, new SignatureCache(1)).signersOf(header, range.certificate());
                for (int i = 0; i < signers.size(); i++) {
                    names.set(range.certificate().votes().get(i).signer(), signers.get(i));
                }
            } catch (InvalidProofException e) {
                throw new IllegalStateException(
                        "The stored certificate of " + ChainAudit.placeOf(header) + " is false", e);
            }
        }
        return names;
    }

    /** A seat may since have gone to another member, who must not be named for this batch. A vacant one has no name. */
    private List<String> membersAt(BatchHeader header) {
        Roster latest = roster.get();
        int epoch = Math.min(header.epoch(), latest.epoch());
        Generation then = latest.seatHistory().generationIn(epoch);
        return IntStream.range(0, then.seatCount())
                .mapToObj(seat -> then.hasSeat(seat) ? latest.memberNameIn(epoch, seat) : "")
                .toList();
    }

    private List<Message> firstMessages(Batch batch) {
        List<String> members = membersAt(batch.header());
        var messages = new ArrayList<Message>();
        for (Slice slice : batch.slices()) {
            AppId app = slice.header().publisher().app();
            for (ByteBuffer record : slice.records().views()) {
                if (messages.size() == MAX_MESSAGES_PER_BATCH) {
                    return messages;
                }
                byte[] start = new byte[Math.min(record.remaining(), MAX_BYTES_SHOWN)];
                record.get(record.position(), start);
                messages.add(new Message(
                        batch.header().firstOffset() + messages.size(),
                        members.get(app.member()) + "/" + app.name(),
                        record.remaining(),
                        consoleAccess == ConsoleAccess.MESSAGES ? start : null));
            }
        }
        return messages;
    }
}

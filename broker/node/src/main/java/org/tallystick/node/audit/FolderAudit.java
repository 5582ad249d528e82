package org.tallystick.node.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdStore;
import org.tallystick.config.ConfigException;
import org.tallystick.config.RosterFile;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.node.ColdConfig;
import org.tallystick.storage.ReadOnlyStore;
import org.tallystick.storage.device.StorageException;

/** Verifies every batch that a stopped node holds, by its signatures and not by the store's checksums alone. */
public final class FolderAudit {
    private static final String ROSTER_FILE = "roster.json";
    private static final int RANGE_BYTES = Limits.MIB;
    private static final int REMEMBERED_SIGNATURES = 1 << 18;

    private final History history;
    private final AuditReport report;
    private final SignatureCache signatures = new SignatureCache(REMEMBERED_SIGNATURES);
    private final ProofCache proofs = new ProofCache(signatures);
    private final Catalog catalog;

    /** Gains the added groups while the governance log is checked, which comes first. */
    private Roster roster;

    FolderAudit(History history, Roster roster, AuditReport report) {
        this.history = history;
        this.roster = roster;
        this.report = report;
        catalog = new Catalog(roster);
    }

    /**
     * Every kind of damage ends up in the report.
     *
     * @param scratch an empty folder
     * @return whose folder it is, if that could be read
     */
    public static Optional<String> run(Path folder, Roster roster, Path scratch, AuditReport report)
            throws IOException {
        return run(folder, null, roster, scratch, report);
    }

    /** The same, together with what has left the folder for cold history. */
    public static Optional<String> run(
            Path folder, @Nullable ColdConfig coldConfig, Roster roster, Path scratch, AuditReport report)
            throws IOException {
        try (ColdStore cold = coldConfig == null ? null : coldConfig.open();
                var view = new ReadOnlyStore(folder, roster, scratch, note -> report.onProblem(findingIn(note)))) {
            if (cold != null) {
                cold.serveReadsOf(view.history(), view.seat());
            }
            var audit = new FolderAudit(view.history(), withChangesIn(folder, roster, report), report);
            audit.checkAll(view.seat().groupId(), view.partitions());
            return Optional.of(holdersOf(view.seat().member(), audit.roster) + " in group "
                    + view.seat().groupId());
        } catch (StorageException | DamagedHistoryException | MalformedException e) {
            report.onProblem(findingIn(String.valueOf(e.getMessage())));
            return Optional.empty();
        }
    }

    /** A folder states only its seat, so it may be that of any member who has held that. */
    private static String holdersOf(int seat, Roster roster) {
        if (seat >= roster.members().size()) {
            return "a future member";
        }
        return IntStream.rangeClosed(0, roster.epoch())
                .filter(epoch -> roster.seatHistory().generationIn(epoch).hasSeat(seat))
                .mapToObj(epoch -> roster.memberNameIn(epoch, seat))
                .distinct()
                .collect(Collectors.joining(" or its successor "));
    }

    /** A node keeps the proof of each change, which its governance log may lack. They count only from the given roster on. */
    private static Roster withChangesIn(Path folder, Roster given, AuditReport report) {
        Path file = folder.resolve(ROSTER_FILE);
        try {
            return Files.exists(file) ? EpochProof.extend(given, EpochProof.chainOf(RosterFile.read(file))) : given;
        } catch (ConfigException | InvalidProofException e) {
            report.onProblem("The roster's changes in " + file + " do not verify: " + e.getMessage());
            return given;
        }
    }

    /** The store says what is wrong, with the details in brackets, and then what a node does about it. Here none does. */
    private static String findingIn(String message) {
        return message.lines().findFirst().orElse(message).replaceFirst("\\)[.,] .*", ").");
    }

    void checkAll(int group, List<Integer> partitions) {
        partitions.forEach(id -> report.expect(history.height(id) - history.startHeight(id)));
        check(AuditedLog.GOVERNANCE, this::learnFrom);
        partitions.parallelStream()
                .filter(id -> id != Catalog.GOVERNANCE_PARTITION)
                .forEach(id -> check(logOf(group, id), _ -> {}));
    }

    private AuditedLog logOf(int group, int id) {
        return catalog.topicOf(id)
                .map(topic -> AuditedLog.of(topic, topic.indexOf(id)))
                .orElse(new AuditedLog(group, id, "partition ID " + id));
    }

    private void learnFrom(CertifiedRange range) {
        if (!catalog.head().isFollowedBy(range.first().header())) {
            return;
        }
        range.batches().forEach(catalog::apply);
        roster = roster.mergedWith(catalog.roster());
    }

    private void check(AuditedLog log, Consumer<CertifiedRange> onVerified) {
        report.onPartition();
        Supplier<Verifier> verifiers = () -> log.verifier(roster, proofs);
        var chain = new ChainAudit(verifiers, signatures, startOf(log, verifiers.get()));
        long end = history.height(log.partition());
        for (long height = history.startHeight(log.partition()); height < end; ) {
            long before = height;
            String problem = null;
            try {
                CertifiedRange range = read(log, height);
                height += range.batches().size();
                InvalidProofException.check(
                        range.first().height() == before + 1, "a batch is stored in another's place");
                log.checkHolds(range.first().header());
                chain.add(range);
                onVerified.accept(range);
            } catch (InvalidProofException e) {
                problem = e.getMessage();
            } catch (DamagedHistoryException e) {
                height = lastDamaged(log, height + 1, end);
                String why = e.getCause() == null
                        ? "no file holds them. If the node has cold history, audit it with --node"
                        : e.getCause().getMessage();
                problem = "the batches at heights " + (before + 1) + " to " + height + offsetAfter(chain)
                        + (e.isOutage()
                                ? " could not be checked: "
                                : e.getCause() == null ? " are missing: " : " are damaged: ")
                        + why;
            }
            if (problem != null) {
                report.onProblem("In " + log.name() + ", " + problem + ".");
                // What lies beyond has certificates of its own.
                report.onVerified(chain.extent());
                chain = new ChainAudit(verifiers, signatures, null);
            }
            report.advance(height - before);
        }
        report.onVerified(chain.extent());
    }

    private static String offsetAfter(ChainAudit chain) {
        ChainAudit.Extent good = chain.extent();
        return good == null ? "" : ", from offset " + good.last().nextOffset() + ",";
    }

    private CertifiedRange read(AuditedLog log, long afterHeight) {
        return history.read(log.partition(), afterHeight, RANGE_BYTES)
                .orElseThrow(() -> new DamagedHistoryException("A batch below the head is missing", null));
    }

    private long lastDamaged(AuditedLog log, long firstDamaged, long end) {
        long height = firstDamaged;
        while (height < end && !isReadable(log, height + 1)) {
            height++;
        }
        return height;
    }

    private boolean isReadable(AuditedLog log, long height) {
        try {
            return history.read(log.partition(), height - 1, 1).isPresent();
        } catch (DamagedHistoryException e) {
            return false;
        }
    }

    private Optional<Digest> hashAt(AuditedLog log, long height) {
        return height > history.startHeight(log.partition()) && height <= history.height(log.partition())
                ? Optional.of(read(log, height - 1).first().hash())
                : Optional.empty();
    }

    /** A node may lack the start of a log only if a quorum has allowed that. Null if none has. */
    private @Nullable ChainHead startOf(AuditedLog log, Verifier verifier) {
        long height = history.startHeight(log.partition());
        if (height == 0) {
            return ChainHead.genesis(roster.exchange(), log.partition());
        }
        try {
            CertifiedCheckpoint proof = history.checkpoint(log.partition())
                    .orElseThrow(() -> new InvalidProofException("there is no checkpoint"));
            if (!log.verifyTrim(verifier, proof, at -> hashAt(log, at))) {
                report.onInconclusiveStart();
            }
            ChainHead start = proof.checkpoint().start().head();
            InvalidProofException.check(
                    start.height() == height, "the checkpoint trims up to height " + start.height());
            return start;
        } catch (InvalidProofException | DamagedHistoryException e) {
            report.onProblem("In " + log.name() + ", the batches up to height " + height
                    + " are gone without proof that they expired: " + findingIn(String.valueOf(e.getMessage())) + ".");
            return null;
        }
    }
}

package org.tallystick.cli;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.audit.AnchorFetcher;
import org.tallystick.client.audit.Anchoring;
import org.tallystick.client.audit.PeriodRequest;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.offline.ExportWriter;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.client.offline.Renewal;
import org.tallystick.config.AtomicFile;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.ArchiveStamp;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.trust.RosterProof;

/**
 * Gives each file a {@link Renewal} under the present keys. A file keeps its first stamp for good, since the governance log can always
 * prove that again, unless a recovery has lost it. One without a stamp in the log gets one only while it is conclusive. A verifier would not count any other.
 */
final class ArchiveRenewal {
    private record Unstamped(Path file, Digest leaf) {}

    private interface Step {
        void run() throws IOException, InterruptedException, InvalidProofException;
    }

    private final TallyClient client;
    private final Duration patience;
    private final Roster roster;
    private final RosterProof keys;
    private final AnchorFetcher anchors;
    private final Map<Digest, Optional<CertifiedRange>> freshStamps = new HashMap<>();
    private final Queue<Unstamped> unstamped = new ConcurrentLinkedQueue<>();
    private final AtomicInteger renewed = new AtomicInteger();
    private final AtomicInteger refused = new AtomicInteger();

    ArchiveRenewal(TallyClient client, Duration patience) {
        this.client = client;
        this.patience = patience;
        roster = client.roster();
        keys = RosterProof.of(roster, GroupTree.ROOT);
        anchors = client.auditor().anchors(new AuditReport());
    }

    int epoch() {
        return roster.epoch();
    }

    /** Returns how many are conclusive and stamped at the end. It names the others. */
    int renew(List<Path> files) throws InterruptedException {
        DoubleSupplier fraction = () -> (renewed.get() + refused.get() + unstamped.size() / 2.0) / files.size();
        try (var _ = new ProgressBar("Anchoring", () -> Math.min(1, fraction.getAsDouble()))) {
            files.parallelStream().forEach(file -> attempt(file, () -> examine(file)));
            if (!unstamped.isEmpty()) {
                stamp(List.copyOf(unstamped));
            }
        }
        return renewed.get();
    }

    private void attempt(Path file, Step step) {
        try {
            step.run();
        } catch (IOException | InvalidProofException | ClientException | CompletionException e) {
            refused.incrementAndGet();
            String why = e instanceof IOException io
                    ? CommandException.describe(io)
                    : SafeText.printable(
                            Tally.unwrap(e).getMessage() + (e instanceof InvalidProofException ? "." : ""));
            System.err.println("tally: " + SafeText.printable(file) + " was left as it is: " + why);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CompletionException(e);
        }
    }

    private void examine(Path file) throws IOException, InterruptedException, InvalidProofException {
        boolean isStampLost = false;
        try (var in = open(file)) {
            Renewal old = Renewal.readFrom(in);
            if (old != null) {
                Optional<CertifiedRange> logged = freshened(old.stamp());
                isStampLost = logged.isEmpty();
                var fresh = new Renewal(keys, old.path(), logged.orElse(old.stamp()));
                if (valid(fresh.judge(in, roster, ProofFiles.Listener.NONE)).isConclusive()
                        && fresh.counts(roster)
                        && !isStampLost) {
                    if (!Arrays.equals(fresh.encode(), old.encode())) {
                        rewrite(file, fresh);
                    }
                    renewed.incrementAndGet();
                    return;
                }
            }
        }
        if (isStampLost) {
            System.err.println(
                    "tally: " + SafeText.printable(file)
                            + " needs a new stamp. The governance log does not hold its old one, which a recovery may have lost.");
        }
        Renewal.Subject subject = subjectOf(file);
        if (!valid(subject.verdict()).isConclusive()) {
            proveFromTheLog(file, subject.verdict());
            subject = subjectOf(file);
            InvalidProofException.check(
                    valid(subject.verdict()).isConclusive(), "it changed while it was being renewed");
        }
        unstamped.add(new Unstamped(file, subject.leaf()));
    }

    /** Many files share a stamp. Empty for one that a recovery has lost, or that thieves have made. */
    private synchronized Optional<CertifiedRange> freshened(CertifiedRange stamp) throws InterruptedException {
        Digest name = MerkleTree.leafHash(stamp);
        Optional<CertifiedRange> known = freshStamps.get(name);
        if (known != null) {
            return known;
        }
        CertifiedRange logged = anchors.governanceFrom(stamp.first()).orElse(null);
        Optional<CertifiedRange> fresh =
                logged == null ? Optional.empty() : Optional.of(underThePresentKeys(stamp, logged));
        freshStamps.put(name, fresh);
        return fresh;
    }

    /** A member serves a batch only with a conclusive certificate, so the stamp counts even if no checkpoint is shown. */
    private CertifiedRange underThePresentKeys(CertifiedRange stamp, CertifiedRange logged)
            throws InterruptedException {
        Anchor anchor = stamp.certificate().anchor();
        BatchHeader vouching = anchor == null
                ? stamp.last().header()
                : anchor.checkpoint().batch().header();
        if (vouching.epoch() >= roster.epoch()
                && stamp.last().hash().equals(logged.last().hash())) {
            return stamp;
        }
        return new CertifiedRange(
                logged.batches(),
                anchors.anchored(logged.certificate(), GroupTree.ROOT).orElse(logged.certificate()));
    }

    /** Says why the log has not made a file conclusive. Only a quorum's denial casts doubt on the file. */
    private static InvalidProofException unproven(Anchoring answer, String topic) {
        String why;
        if (answer == Anchoring.Missing.DENIED) {
            why =
                    "a quorum shows that the log does not hold its messages. A recovery has lost them, they have expired, or it is forged";
        } else if (answer == Anchoring.Missing.REFUSED) {
            why = "this app may not read " + topic
                    + ", so the members prove nothing of it. Run `tally anchor` as an app that may";
        } else {
            why =
                    "too few members have answered, or they have yet to certify it under the present keys. Run `tally anchor` again";
        }
        return new InvalidProofException("it rests on retired keys, and " + why);
    }

    private static void requireSamePlace(Placement claimed, PlacementProof logged) throws InvalidProofException {
        InvalidProofException.check(
                logged.placement().equals(claimed),
                "it rests on retired keys, and the governance log has another topic of that name. A recovery has lost its own, or it is forged");
    }

    /** Replaces the file by one that the certified log makes conclusive. */
    private void proveFromTheLog(Path file, FileVerdict verdict)
            throws IOException, InterruptedException, InvalidProofException {
        if (verdict instanceof FileVerdict.WithReceipt of) {
            Receipt old = of.receipt();
            QuorumProof certificate = old.proof().batch().certificate();
            PlacementProof placement = client.placementOf(old.topicPartition()).join();
            requireSamePlace(old.provenance().placement(), placement);
            Anchoring answer = anchors.anchored(certificate, old.group());
            Receipt fresh = old.provenBy(answer.orElse(certificate), placement, roster);
            if (!ProofFiles.check(fresh.encode(), roster).isConclusive()) {
                throw unproven(answer, old.topicPartition().topic());
            }
            AtomicFile.write(file, out -> out.write(fresh.encode()), AtomicFile.FOR_ALL);
        } else if (verdict instanceof FileVerdict.OfExport of) {
            int partition = of.extent().first().partition();
            PlacementProof placement = client.placementOf(new TopicPartition(
                            of.placement().topic(), of.placement().indexOf(partition)))
                    .join();
            requireSamePlace(of.placement(), placement);
            Anchoring anchored = anchors.anchored(
                    of.extent().certificate(), of.extent().first().group());
            if (anchored instanceof Anchoring.Missing && !of.extent().isConclusive()) {
                throw unproven(anchored, of.placement().topic());
            }
            AtomicFile.Filler copy = out -> {
                try (var in = originalOf(file)) {
                    ExportWriter.copy(
                            in,
                            Provenance.of(roster, placement, partition),
                            anchored.orElse(of.extent().certificate()),
                            out);
                }
            };
            AtomicFile.write(file, copy, AtomicFile.FOR_ALL);
        } else if (verdict instanceof FileVerdict.OfPeriod of) {
            boolean liesInACopy =
                    ExportFollower.isOfASeries(file.toAbsolutePath().resolveSibling(""));
            AtomicFile.write(file, provenAgain(of.period(), liesInACopy).encode(), AtomicFile.FOR_ALL);
        } else {
            throw new InvalidProofException("it rests on retired keys, and no log holds evidence");
        }
    }

    /** Takes nothing from the old proof but its claim. A node answers one question of an app about a topic's end at a time. */
    private synchronized PeriodProof provenAgain(PeriodProof old, boolean liesInACopy)
            throws InterruptedException, InvalidProofException {
        List<PeriodProof.Stretch> claimed = old.stretches();
        var request = new PeriodRequest(
                old.sinceMillis(),
                old.untilMillis(),
                claimed.stream()
                        .collect(Collectors.toMap(PeriodProof.Stretch::index, PeriodProof.Stretch::firstOffset)),
                old.terms() != null ? old.terms().isOfACopy() : liesInACopy);
        PeriodProof fresh = client.provePeriod(
                TopicArguments.latest(client, old.topic().name()), request, patience, client.auditor());
        List<PeriodProof.Stretch> proven = fresh.stretches();
        // The topic may have grown since, by partitions that have nothing of the period.
        InvalidProofException.check(
                fresh.sinceMillis() == old.sinceMillis()
                        && claimed.stream()
                                .allMatch(of -> of.index() < proven.size() && of.isConfirmedBy(proven.get(of.index())))
                        && fresh.messageCount() == old.messageCount()
                        && ProofFiles.check(fresh.encode(), roster).isConclusive(),
                "it rests on retired keys, and the log does not show the same messages in that period. Export the period again");
        return fresh;
    }

    private void stamp(List<Unstamped> files) throws InterruptedException {
        var tree = new MerkleTree(files.stream().map(Unstamped::leaf).toList());
        long height = client.governance().stamp(new ArchiveStamp(tree.root())).join();
        // An auditor gives up on a member that has once been silent, and a quorum has just answered.
        CertifiedRange stamp = client.auditor().anchors(new AuditReport()).governanceAt(height);
        if (stamp.last().epoch() != roster.epoch() || client.roster().epoch() != roster.epoch()) {
            throw new CommandException("The roster changed meanwhile, so not every file was renewed. Run it again.");
        }
        IntStream.range(0, files.size()).parallel().forEach(index -> {
            Unstamped one = files.get(index);
            var path = new InclusionProof(index, files.size(), tree.path(index).siblings());
            attempt(one.file, () -> {
                rewrite(one.file, new Renewal(keys, path, stamp));
                renewed.incrementAndGet();
                unstamped.poll();
            });
        });
    }

    private static void rewrite(Path file, Renewal renewal) throws IOException {
        AtomicFile.Filler copy = out -> {
            out.write(renewal.prefix());
            try (var in = originalOf(file)) {
                in.transferTo(out);
            }
        };
        AtomicFile.write(file, copy, AtomicFile.FOR_ALL);
    }

    private Renewal.Subject subjectOf(Path file) throws IOException {
        try (var in = originalOf(file)) {
            return Renewal.examine(in, roster, ProofFiles.Listener.NONE);
        }
    }

    private static FileVerdict valid(FileVerdict verdict) throws InvalidProofException {
        if (verdict instanceof FileVerdict.Invalid invalid) {
            throw new InvalidProofException(invalid.reason());
        }
        return verdict;
    }

    private static BufferedInputStream open(Path file) throws IOException {
        return new BufferedInputStream(Files.newInputStream(file));
    }

    /** What follows its renewal, if it has one. */
    private static InputStream originalOf(Path file) throws IOException {
        BufferedInputStream in = open(file);
        try {
            Renewal.readFrom(in);
            return in;
        } catch (InvalidProofException | IOException e) {
            in.close();
            throw new IOException(e.getMessage(), e);
        }
    }
}

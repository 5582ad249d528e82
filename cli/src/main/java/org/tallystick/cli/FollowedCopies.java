package org.tallystick.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.SlimFrame;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.mirror.MirrorSource;

/** The copies that {@link ExportFollower}s keep, as a mirror's source. They may grow meanwhile, and may have holes. */
final class FollowedCopies implements MirrorSource {
    private static final int REMEMBERED_PARTS = 1 << 20;

    /** So that an answer comes in time, however small the periods are. */
    private static final int MOST_RANGES = 2048;

    /** After a recovery with a loss, an old copy and a new one hold rival batches. The later view's are the kept ones. */
    private static final Comparator<CertifiedRange> BEST_FIRST = Comparator.<CertifiedRange>comparingLong(
                    range -> range.first().height())
            .thenComparingLong(range -> -range.certificate().leaf().view());

    private final List<CopyIndex> copies = new ArrayList<>();

    FollowedCopies(List<Path> folders, Roster roster) throws IOException {
        for (Path folder : folders) {
            Path proof = (Files.isDirectory(folder) ? CopyIndex.periodsIn(folder) : List.<Path>of())
                    .reversed().stream()
                            .map(period -> period.resolve(PeriodFolder.PROOF_NAME))
                            .filter(Files::exists)
                            .findFirst()
                            .orElseThrow(() -> new CommandException(folder
                                    + " holds no period. Name a folder that `tally export --follow` has written to."));
            if (!(ProofFiles.check(Files.readAllBytes(proof), roster) instanceof FileVerdict.OfPeriod)) {
                throw new CommandException(proof + " is damaged, or is not of the exchange of the mirror's profile.");
            }
            copies.add(new CopyIndex(folder, REMEMBERED_PARTS / folders.size()));
        }
    }

    @Override
    public List<byte[]> answer(ToNode.Fetch fetch, int group, long governanceHeight, Retention retention)
            throws IOException {
        var frames = new ArrayList<byte[]>();
        long reached = fetch.afterHeight();
        int bytesLeft = Math.min(fetch.softLimitBytes(), ToNode.MAX_MIRRORED_BYTES);
        while (bytesLeft > 0 && frames.size() < MOST_RANGES) {
            long latestStart = Math.max(reached + 1, frames.isEmpty() ? fetch.untilHeight() : 0);
            CertifiedRange range = firstAfter(fetch.partition(), reached, latestStart);
            if (range == null || range.first().height() > reached + 1) {
                for (CopyIndex copy : copies) {
                    copy.listWhatIsNew();
                }
                range = firstAfter(fetch.partition(), reached, latestStart);
            }
            if (range == null || range.last().header().governanceHeight() > governanceHeight) {
                break;
            }
            frames.add(SlimFrame.fetched(
                    fetch.id(),
                    range.batches().stream()
                            .map(batch -> ByteBuffer.wrap(batch.encode()))
                            .toList(),
                    ByteBuffer.wrap(range.certificate().encode())));
            bytesLeft -= range.sizeBytes();
            reached = range.last().height();
        }
        return frames;
    }

    private @Nullable CertifiedRange firstAfter(int partition, long height, long latestStart) throws IOException {
        var found = new ArrayList<CertifiedRange>();
        for (CopyIndex copy : copies) {
            copy.firstAfter(partition, height, latestStart).ifPresent(found::add);
        }
        return found.stream().min(BEST_FIRST).orElse(null);
    }
}

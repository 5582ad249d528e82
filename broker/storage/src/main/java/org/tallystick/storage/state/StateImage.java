package org.tallystick.storage.state;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.FrameHeader;

/** All that the journal added up to after one frame: the contents of a state file. */
public final class StateImage {
    public static final StateImage EMPTY = new StateImage(
            new Header(
                    FrameHeader.NONE,
                    0,
                    false,
                    0,
                    List.of(),
                    JournalRecord.RecoveryStatus.NONE,
                    JournalRecord.Starts.NONE),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of());

    final Header header;
    final List<AppNumbers.App> apps;
    final List<Batch> governance;
    final List<PartitionImage> partitions;
    final List<OpenBlock> openBlocks;
    /** Left out of the file if there are none. */
    final List<RecoveryBases> formerRecoveries;

    record Header(
            FrameHeader lastFrame,
            long counter,
            boolean hasAmnesia,
            long newestCheckpointMillis,
            List<Signed<Statement.Progress>> witnessed,
            JournalRecord.RecoveryStatus recovery,
            JournalRecord.Starts starts)
            implements Encodable {
        static Header read(ByteReader in) {
            return new Header(
                    FrameHeader.read(in),
                    in.i64(),
                    in.bool(),
                    in.u64(),
                    in.list(256, _ -> Signed.read(in, Statement.Progress.class)),
                    JournalRecord.RecoveryStatus.read(in),
                    JournalRecord.Starts.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(lastFrame)
                    .i64(counter)
                    .bool(hasAmnesia)
                    .i64(newestCheckpointMillis)
                    .list(witnessed)
                    .put(recovery)
                    .put(starts);
        }
    }

    StateImage(
            Header header,
            List<AppNumbers.App> apps,
            List<Batch> governance,
            List<PartitionImage> partitions,
            List<OpenBlock> openBlocks,
            List<RecoveryBases> formerRecoveries) {
        this.header = header;
        this.apps = apps;
        this.governance = governance;
        this.partitions = partitions;
        this.openBlocks = openBlocks;
        this.formerRecoveries = formerRecoveries;
    }

    public FrameHeader lastFrame() {
        return header.lastFrame();
    }

    static StateImage read(StatePieces.Reader in) throws IOException {
        Header header = in.next(Header::read);
        List<AppNumbers.App> apps = in.nextList(AppNumbers.App::read);
        List<Batch> governance = in.nextList(Batch::read);
        List<PartitionImage> partitions = in.nextList(PartitionImage::read);
        List<OpenBlock> openBlocks = in.nextList(OpenBlock::read);
        List<RecoveryBases> formerRecoveries = in.isAtEnd() ? List.of() : in.nextList(RecoveryBases::read);
        MalformedException.require(in.isAtEnd(), "there is more after its end");
        Set<ChainHead> heads = partitions.stream()
                .map(partition -> partition.log().bounds().head())
                .collect(Collectors.toSet());
        MalformedException.require(
                openBlocks.stream().allMatch(block -> heads.contains(block.head())),
                "an open block does not end at its partition's head");
        return new StateImage(header, apps, governance, partitions, openBlocks, formerRecoveries);
    }
}

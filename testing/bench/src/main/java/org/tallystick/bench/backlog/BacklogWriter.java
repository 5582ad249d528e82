package org.tallystick.bench.backlog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.workload.Workload;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.archive.KeepPolicy;

/**
 * Writes what member 0 would hold after a stretch of peak traffic: batches of one message each, interleaved over all
 * partitions, under real certificates. Only the publishers' signatures are filler, which no subscriber checks.
 */
final class BacklogWriter {
    static final String TOPIC = "backlog";
    static final int MESSAGE_BYTES = 1024;

    private static final int PUBLISHERS_PER_PARTITION = 38;
    /** A leader's share of one millisecond at 250,000 messages a second. */
    private static final int BATCHES_PER_BUNDLE = 36;

    private static final int BUNDLES_PER_SYNC = 28;
    private static final int THREADS = Math.clamp(MachineSize.cores() / 4, 1, 6);

    private final Roster roster;
    private final Store store;
    private final List<SigningKey> signers;
    private final List<PublisherId> publishers;
    private final List<Authorship> fillers;
    private final ChainHead[] heads;
    private final long[][] sequences;

    private BacklogWriter(ExchangeFolder exchange, Store store, List<Credential> credentials, int partitions) {
        this.store = store;
        roster = exchange.roster();
        signers = IntStream.range(0, roster.group(0).quorum())
                .mapToObj(member -> KeyFile.read(exchange.keyFile(member)).signing())
                .toList();
        publishers = credentials.stream()
                .map(credential -> new PublisherId(credential.app(), 0))
                .toList();
        var header = new SliceHeader(publishers.getFirst(), 0, 0, 0, 1, roster.exchange());
        fillers = credentials.stream()
                .map(credential -> Authorship.sign(roster.exchange(), credential, signers.getFirst(), List.of(header))
                        .getFirst())
                .toList();
        heads = new ChainHead[partitions + 1];
        Arrays.setAll(heads, partition -> ChainHead.genesis(roster.exchange(), partition));
        sequences = new long[partitions + 1][PUBLISHERS_PER_PARTITION];
    }

    static List<Credential> newPublishers(ExchangeFolder exchange) {
        return IntStream.range(0, PUBLISHERS_PER_PARTITION)
                .mapToObj(i ->
                        exchange.issue(i % exchange.size(), "publisher-" + i).credential())
                .toList();
    }

    /** It goes on from what the folder holds. */
    static void write(ExchangeFolder exchange, List<Credential> credentials, int partitions, long messages) {
        Consumer<String> notes = System.err::println;
        // This writes as fast as it can, which a store would take for overload and leave the sorting for later.
        StoreOptions options = StoreOptions.DEFAULT.with(KeepPolicy.NEVER);
        try (Store store = DataFolder.open(
                exchange.dataFolder(0), new Seat(exchange.roster(), 0, 0), options, disk -> disk, notes)) {
            var writer = new BacklogWriter(exchange, store, credentials, partitions);
            List<RecoveredPartition> earlier = store.recovered().partitions();
            earlier.forEach(writer::goOnAfter);
            if (earlier.isEmpty()) {
                writer.createTopic(partitions);
            }
            int threads = Math.min(THREADS, partitions);
            IntStream.range(0, threads)
                    .mapToObj(thread -> CompletableFuture.runAsync(
                            () -> writer.fill(
                                    IntStream.rangeClosed(1, partitions)
                                            .filter(id -> id % threads == thread)
                                            .toArray(),
                                    (messages + thread) / threads),
                            Thread.ofPlatform()::start))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void goOnAfter(RecoveredPartition log) {
        if (log.certified() != null) {
            heads[log.partition()] = log.certified();
            for (SequenceEntry row : log.sequences().entries()) {
                IntStream.range(0, PUBLISHERS_PER_PARTITION)
                        .filter(publisher -> row.isOf(publishers.get(publisher)))
                        .forEach(publisher -> sequences[log.partition()][publisher] = row.nextSequence());
            }
        }
    }

    /** Ends each partition with a checkpoint, since what follows the last one stays on the disk. */
    static void checkpoint(ExchangeFolder exchange, List<Credential> credentials) {
        Consumer<String> notes = System.err::println;
        try (Store store = DataFolder.open(exchange.dataFolder(0), new Seat(exchange.roster(), 0, 0), notes)) {
            var writer = new BacklogWriter(exchange, store, credentials, 0);
            for (RecoveredPartition log : store.recovered().partitions()) {
                ChainHead head = log.certified();
                if (head != null && log.summary() != null && log.partition() != Catalog.GOVERNANCE_PARTITION) {
                    Checkpoint last = log.summary()
                            .checkpointAt(head.timeMillis(), head, log.sequences(), Retention.DEFAULT, RowRemoval.NONE);
                    writer.certify(List.of(List.of(
                            Batch.checkpointAfter(head, 0, 0, head.timeMillis(), head.governanceHeight(), last))));
                }
            }
        }
    }

    /** Nobody uses a topic until a checkpoint has placed it, and a lone member cannot make one. */
    private void createTopic(int partitions) {
        Snapshot start = Snapshot.empty(heads[Catalog.GOVERNANCE_PARTITION]);
        Batch creation = batch(
                Catalog.GOVERNANCE_PARTITION,
                0,
                new CreateTopic(TOPIC, partitions).with(Access.OPEN).encode());
        certify(List.of(List.of(creation)));

        var catalog = new Catalog(roster);
        catalog.apply(creation);
        var history = new Accumulator();
        history.append(creation.hash());
        var rows = new SequenceTable(List.of());
        rows.add(creation);
        var here = new Snapshot(creation.head(), creation.sizeBytes(), history.root(), rows.size(), rows.root());
        Checkpoint placing = catalog.placements().stateIn(new Checkpoint(here, start, Retention.FOREVER), 1);
        certify(List.of(List.of(
                Batch.checkpointAfter(creation.head(), 0, roster.epoch(), System.currentTimeMillis(), 1, placing))));
    }

    /** No other thread writes these partitions. */
    private void fill(int[] partitions, long messages) {
        var random = new SplittableRandom(partitions[0]);
        for (long done = 0; done < messages; ) {
            var bundles = new ArrayList<List<Batch>>();
            while (bundles.size() < BUNDLES_PER_SYNC && done < messages) {
                var bundle = new LinkedHashMap<Integer, Batch>();
                for (int i = 0; i < BATCHES_PER_BUNDLE && done < messages; i++) {
                    int partition = partitions[random.nextInt(partitions.length)];
                    if (!bundle.containsKey(partition)) {
                        var message = new PlannedMessage(partitions[0], (int) done++, 0, partition, MESSAGE_BYTES, -1);
                        var content =
                                new Content(null, Payload.of(0, message, 0).value(), List.of(), null);
                        int publisher = random.nextInt(PUBLISHERS_PER_PARTITION);
                        bundle.put(partition, batch(partition, publisher, content.encode(Compression.NONE)));
                    }
                }
                bundles.add(List.copyOf(bundle.values()));
            }
            certify(bundles);
        }
    }

    private Batch batch(int partition, int publisher, byte[] record) {
        Records records = Records.of(List.of(record));
        var header = new SliceHeader(
                publishers.get(publisher), partition, 0, sequences[partition][publisher]++, 1, records.root());
        Batch batch = Batch.after(
                heads[partition],
                0,
                roster.epoch(),
                System.currentTimeMillis(),
                partition == Catalog.GOVERNANCE_PARTITION ? 0 : 2,
                List.of(new Slice(header, fillers.get(publisher), records)));
        heads[partition] = batch.head();
        return batch;
    }

    private void certify(List<List<Batch>> bundles) {
        var records = new ArrayList<JournalRecord>();
        // A member signs one envelope for the bundles of all seven leaders.
        for (int from = 0; from < bundles.size(); from += Workload.MEMBERS) {
            attest(bundles.subList(from, Math.min(from + Workload.MEMBERS, bundles.size())), records);
        }
        store.appendAndSync(records);
        store.awaitRoom();
    }

    private void attest(List<List<Batch>> batchesByBundle, List<JournalRecord> records) {
        List<Bundle> bundles = batchesByBundle.stream()
                .map(batches -> new Bundle(
                        batches.stream().map(batch -> Leaf.of(0, batch)).toList()))
                .toList();
        List<Statement> votes = bundles.stream()
                .<Statement>map(bundle -> new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL))
                .toList();
        List<Envelope> envelopes = IntStream.range(0, signers.size())
                .mapToObj(member -> Envelope.sign(roster, 0, member, signers.get(member), votes))
                .toList();
        for (int i = 0; i < bundles.size(); i++) {
            int statement = i;
            batchesByBundle.get(i).forEach(batch -> records.add(new JournalRecord.Held(batch)));
            List<SignedVote> signed = envelopes.stream()
                    .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(statement)))
                    .toList();
            var all = new BitSet();
            all.set(0, bundles.get(i).size());
            records.add(
                    new JournalRecord.Proven(new Quorum(Phase.ATTEST, bundles.get(i), signed, signers.size()), all));
        }
    }
}

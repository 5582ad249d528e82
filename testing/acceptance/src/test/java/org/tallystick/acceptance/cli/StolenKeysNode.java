package org.tallystick.acceptance.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.client.offline.Renewal;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.ArchiveStamp;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.trust.RosterProof;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** Answers at one member's client address in group 0, with a governance log that stolen founders' keys have certified. */
final class StolenKeysNode implements Acceptor, AutoCloseable {
    static final String TOPIC = "invented";

    private final ExchangeFolder files;
    private final List<Integer> signers;
    private final ClientProfile app;
    private final Transport transport = new Transport("thieves", 1);

    StolenKeysNode(ExchangeFolder files, int member, List<Integer> signers) throws IOException {
        this.files = files;
        this.signers = signers;
        app = files.issue(member, "forger");
        Address address = files.roster().group(0).node(member).clientAddress();
        transport.listen(
                new InetSocketAddress(address.host(), address.port()),
                LocalIdentity.ofNode(files.roster(), 0, member, keyOf(member)),
                LinkLimits.CLIENT,
                100,
                this);
    }

    /** For the first message of partition 1, which is in group 0, under a true proof of its topic. */
    Receipt receiptOf(PlacementProof topic, int epoch, long governanceHeight) {
        byte[] record = {1, 2, 3};
        CertifiedRange range = certify(List.of(firstBatch(1, epoch, governanceHeight, record)));
        return new Receipt(
                Provenance.of(files.roster(), topic, 1),
                record,
                new MerklePath(0, 1, List.of()),
                SliceProof.of(range, 0, 0));
    }

    /** The file behind a stamp that claims to be the first batch of the governance log. */
    byte[] backdated(byte[] file) throws IOException {
        Digest leaf = Renewal.examine(new ByteArrayInputStream(file), files.roster(), ProofFiles.Listener.NONE)
                .leaf();
        Batch stamp = firstBatch(Catalog.GOVERNANCE_PARTITION, 0, 0, new ArchiveStamp(leaf).encode());
        var renewal = new Renewal(
                RosterProof.of(files.roster(), 0), new InclusionProof(0, 1, List.of()), certify(List.of(stamp)));
        return new ByteWriter().raw(renewal.prefix()).raw(file).toArray();
    }

    /** The topic's creation and the checkpoint that places it, without which no client uses a topic. */
    private CertifiedRange governanceLog() {
        Batch creation = firstBatch(
                Catalog.GOVERNANCE_PARTITION,
                0,
                0,
                new CreateTopic(TOPIC, 1).with(Access.OPEN).encode());
        var catalog = new Catalog(files.roster());
        Snapshot genesis = Snapshot.empty(catalog.head());
        catalog.apply(creation);
        var bare = new Checkpoint(Snapshot.empty(creation.head()), genesis, Retention.FOREVER);
        Checkpoint placing = catalog.placements().stateIn(bare, creation.height());
        return certify(List.of(
                creation,
                Batch.checkpointAfter(creation.head(), 0, 0, System.currentTimeMillis(), creation.height(), placing)));
    }

    private Batch firstBatch(int partition, int epoch, long governanceHeight, byte[] record) {
        Digest exchange = files.roster().exchange();
        Records records = Records.of(List.of(record));
        var header = new SliceHeader(new PublisherId(app.credential().app(), 0), partition, 1, 0, 1, records.root());
        Authorship authorship = Authorship.sign(
                        exchange, app.credential(), app.keys().signing(), List.of(header))
                .getFirst();
        return Batch.after(
                ChainHead.genesis(exchange, partition),
                0,
                epoch,
                System.currentTimeMillis(),
                governanceHeight,
                List.of(new Slice(header, authorship, records)));
    }

    private CertifiedRange certify(List<Batch> batches) {
        var bundle = new Bundle(List.of(Leaf.of(0, batches.getLast())));
        List<Statement> vote = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = signers.stream()
                .map(signer -> Envelope.sign(files.roster(), 0, signer, keyOf(signer), vote)
                        .proofOf(0))
                .map(statementProof -> new SignedVote(LeafSet.ALL, statementProof))
                .toList();
        return new CertifiedRange(batches, new QuorumProof(Phase.ATTEST, bundle.leaf(0), bundle.pathOf(0), votes));
    }

    private SigningKey keyOf(int member) {
        return KeyFile.read(files.keyFile(member)).signing();
    }

    @Override
    public ConnectionHandler accept(Connection connection) {
        return new ConnectionHandler() {
            @Override
            public void onOpen(Connection opened) {
                opened.send(new ToClient.StandingIs(Standing.CURRENT));
            }

            @Override
            public void onFrame(Connection from, ByteBuffer payload) {
                if (ByteReader.decode(payload, ToNode::read) instanceof ToNode.Subscribe subscribe) {
                    from.send(new ToClient.Subscribed(subscribe.id()));
                    from.send(new ToClient.Deliver(governanceLog()));
                }
            }

            @Override
            public void onClose(Connection closed, TransportException cause) {}
        };
    }

    @Override
    public void check(RemoteIdentity remoteIdentity, int lane) {}

    @Override
    public void onRefused(String remoteAddress, TransportException cause) {}

    @Override
    public void close() {
        transport.close();
    }
}

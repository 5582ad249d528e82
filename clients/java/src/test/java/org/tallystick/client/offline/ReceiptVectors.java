package org.tallystick.client.offline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.trust.RosterProof;

/** These also cover certificates, charters and roster changes, which the other kinds share. */
final class ReceiptVectors extends ProofVector.Maker {
    private final Receipt receipt = proofFactory.receipt(proofFactory.certified(first));

    List<ProofVector> make() throws InvalidProofException {
        addPlain();
        addCertificates();
        addCraftedSignatures();
        addCharters();
        addRosterChanges();
        addAnchors();
        addSeats();
        addDepartures();
        addPlacements();
        addGroups();
        addCredentials();
        addEncrypted();
        addGuests();
        return vectors;
    }

    private void addPlain() {
        byte[] good = receipt.encode();
        valid(
                "plain",
                good,
                "'topic':'customs.releases','partition':1,'group':0,'publisher':{'member':'customs','app':'release-desk'},'offset':'4'");
        valid(
                "through-descendants",
                proofFactory
                        .receipt(proofFactory.certified(first, second, third))
                        .encode(),
                "'sequence':'4'");
        var far = new ChainHead(ProofFactory.PARTITION, (1L << 61) + 1, (1L << 60) + 1, 1L << 55, 0, first.hash());
        valid(
                "huge-numbers",
                proofFactory
                        .receipt(proofFactory.certified(proofFactory.batch(far, "far")))
                        .encode(),
                "'1152921504606846977'");
        var small = new ProofFactory("four", 4);
        Batch lone = small.batch(small.genesis(ProofFactory.PARTITION), "Three of four");
        valid(
                "four-members",
                with(small, lone, small.votes(Phase.ATTEST, 0, lone, 3, 1, 0)),
                small.roster,
                "'offset':'0'");
        invalid("another-exchange", good, small.roster, "signer");
        invalid("same-size-exchange", good, new ProofFactory("rival", 7).roster, "signature is wrong");
        invalid("altered-record", replace(good, "4711", "6666"), "not the one that was logged");
        invalid("altered-publisher", replace(good, "release-desk", "release-disk"), "not in the batch");
        invalid("cut-short", resized(good, -1), "ends too early");
        invalid("bytes-left-over", resized(good, 1), "left over");
        invalid("unknown-version", replace(good, "receipt-1", "receipt-9"), "cannot read");
        invalid("empty-file", new byte[0], "does not begin like");
        SliceProof proof = receipt.proof();
        var moved = new SliceProof(proof.header(), proof.authorship(), 3, proof.path(), proof.batch());
        invalid(
                "altered-offset",
                new Receipt(receipt.provenance(), receipt.record(), receipt.path(), moved).encode(),
                "not in the batch");
        invalid(
                "broken-chain",
                proofFactory.receipt(proofFactory.certified(first, third)).encode(),
                "chain is broken");
    }

    /** The guest expired a moment after its message, and long before any reader's clock. */
    private void addGuests() {
        var full = new AppId(0, "forwarder", proofFactory.app.publicKeys());
        var guest = new AppId(0, full.name(), full.keys(), ProofFactory.TIME_MILLIS + 1000);
        var later = new AppId(0, full.name(), full.keys(), guest.guestUntilMillis() + 1);
        Credential issued = Credential.issue(proofFactory.roster, proofFactory.authorities.get(0), guest);
        Function<AppId, byte[]> receiptOf = app -> proofFactory
                .receipt(proofFactory.certified(proofFactory.batch(
                        genesis, proofFactory.slice(new Credential(app, issued.issuerSignature()), "Book it"))))
                .encode();
        valid("guest", receiptOf.apply(guest), "'app':'forwarder','guestUntilMillis':'1800000001000'}");
        invalid("guest-as-a-full-app", receiptOf.apply(full), "credential");
        invalid("guest-with-a-later-expiry", receiptOf.apply(later), "credential");

        var renewal = new AppId(0, full.name(), full.keys(), later.guestUntilMillis(), guest.guestUntilMillis());
        Credential renewed = Credential.issue(proofFactory.roster, proofFactory.authorities.get(0), renewal);
        valid(
                "guest-renewed",
                proofFactory
                        .receipt(proofFactory.certified(
                                proofFactory.batch(genesis, proofFactory.slice(renewed, "Book it"))))
                        .encode(),
                "'app':'forwarder','guestUntilMillis':'1800000001001'}");
        invalid("guest-that-renews-itself", receiptOf.apply(renewal), "credential");
    }

    private void addEncrypted() {
        byte[] key = new byte[SealedRecord.KEY_BYTES];
        byte[] otherKey = key.clone();
        otherKey[0] = 1;
        RecordOrigin origin = RecordOrigin.of(proofFactory.slice(0, "").header(), 0);
        byte[] plain = OutgoingMessage.ofText("any", "Pay").content().encode(Compression.NONE);
        var id = TopicKeyId.of(TopicKeyId.Version.SINGLE, new TopicKeyId.Series(0, 0), 7);
        byte[] record = SealedRecord.seal(id, new byte[SealedRecord.SALT_BYTES], key, origin, plain);
        valid("sealed", opened(record, 0, null), "'offset':'0'");
        valid(
                "opened",
                opened(record, 0, key),
                "'openedRecord':'" + HexFormat.of().formatHex(plain) + "'");
        invalid("opened-with-another-key", opened(record, 0, otherKey), "does not open");
        invalid("opened-copy", opened(record, 1, key), "does not open");
        byte[] uncommitted = record.clone();
        uncommitted[1 + TopicKeyId.BYTES + SealedRecord.SALT_BYTES] ^= 1;
        invalid("opened-against-its-commitment", opened(uncommitted, 0, key), "does not open");
        invalid("key-in-a-plain-topic", opened(record, 0, key, false), "left over");
        invalid("key-for-a-plain-record", opened(plain, 0, key), "left over");
    }

    private byte[] opened(byte[] record, long sequence, byte @Nullable [] key) {
        return opened(record, sequence, key, true);
    }

    private byte[] opened(byte[] record, long sequence, byte @Nullable [] key, boolean isEncrypted) {
        Receipt sealed = proofFactory.receipt(proofFactory.certified(
                proofFactory.batch(genesis, proofFactory.slice(ProofFactory.PARTITION, sequence, List.of(record)))));
        PlacementProof placed =
                proofFactory.prove(List.of(new Placement(ProofFactory.TOPIC, 0, 2, 3, List.of(0), isEncrypted)), 0);
        return new Receipt(
                        new Provenance(sealed.provenance().rosterProof(), placed),
                        record,
                        sealed.path(),
                        sealed.proof(),
                        key)
                .encode();
    }

    private void addCertificates() {
        Leaf leaf = Leaf.of(1, first);
        valid("all-seven", with(proofFactory.votes(Phase.ATTEST, 1, first, 6, 5, 4, 3, 2, 1, 0)), "'conclusive':true");
        valid(
                "other-leaf-left-out",
                with(proofFactory.votes(Phase.ATTEST, leaf, leavingOut(2), ProofFactory.QUORUM)),
                "'offset':'4'");
        invalid(
                "own-leaf-left-out",
                with(proofFactory.votes(Phase.ATTEST, leaf, leavingOut(1), ProofFactory.QUORUM)),
                "leaves this batch out");
        invalid("four-votes", with(proofFactory.votes(Phase.ATTEST, 1, first, 0, 1, 2, 3)), "too few");
        invalid("signer-twice", with(proofFactory.votes(Phase.ATTEST, 1, first, 0, 1, 2, 3, 4, 4)), "twice");
        invalid("commits", with(proofFactory.votes(Phase.COMMIT, 1, first, ProofFactory.QUORUM)), "not attestations");
        invalid(
                "another-batchs-certificate",
                with(proofFactory.votes(Phase.ATTEST, 1, second, ProofFactory.QUORUM)),
                "another batch");
        QuorumProof good = receipt.proof().batch().certificate();
        var resized = new MerklePath(1, 4, good.path().siblings());
        invalid(
                "resized-bundle",
                with(new QuorumProof(Phase.ATTEST, leaf, resized, good.votes())),
                "signature is wrong");
        var extra = new ArrayList<>(good.votes());
        extra.add(proofFactory.votes(Phase.ATTEST, 2, first, 5).votes().get(0));
        invalid("bad-sixth-vote", with(new QuorumProof(Phase.ATTEST, leaf, good.path(), extra)), "signature is wrong");
    }

    private void addCraftedSignatures() {
        QuorumProof good = receipt.proof().batch().certificate();
        var bundle = new BundleId(good.path().rootFrom(good.leaf().hashAt(1)), 3);
        MerklePath path = good.votes().get(0).statementProof().path();
        Digest root = path.rootFrom(MerkleTree.leafHash(Phase.ATTEST.statement(bundle, LeafSet.ALL)));
        byte[] message = StatementProof.message(founding, 0, 0, 2, root);
        Function<Signature, byte[]> signedWith = signature -> {
            var votes = new ArrayList<>(good.votes());
            votes.set(0, new SignedVote(LeafSet.ALL, new StatementProof(0, path, signature)));
            return with(new QuorumProof(Phase.ATTEST, good.leaf(), good.path(), votes));
        };
        valid(
                "vote-with-nonce-one",
                signedWith.apply(CraftedSignatures.withNonceOne(proofFactory.keyOf(0), message)),
                "'offset':'4'");
        CraftedSignatures.under(proofFactory.keyOf(0), message)
                .forEach((name, crafted) -> invalid("vote-" + name, signedWith.apply(crafted), "member's signature"));
        CraftedSignatures.badKeys(proofFactory.app.signing()).forEach((name, key) -> {
            Batch batch = proofFactory.batch(genesis, underBadKey(proofFactory, key));
            invalid(
                    "publisher-" + name,
                    proofFactory.receipt(proofFactory.certified(batch)).encode(),
                    "\"kind\":\"unsigned-receipt\",\"conclusive\":true");
        });
        SliceProof proof = receipt.proof();
        Authorship signed = proof.authorship();
        var spoilt = new Authorship(signed.path(), signed.issuerSignature(), signed.issuerSignature());
        var disowned = new SliceProof(proof.header(), spoilt, proof.recordsBefore(), proof.path(), proof.batch());
        invalid(
                "signature-spoilt-afterwards",
                new Receipt(receipt.provenance(), receipt.record(), receipt.path(), disowned).encode(),
                "{\"valid\":false,\"reason\":");
    }

    static Slice underBadKey(ProofFactory proofFactory, VerifyingKey key) {
        Records records = proofFactory.slice(0, "Disowned", "twice").records();
        var app = new AppId(
                1, "rogue", new PublicKeys(key, proofFactory.app.publicKeys().agreement()));
        var header =
                new SliceHeader(new PublisherId(app, 0), ProofFactory.PARTITION, 0, 0, records.count(), records.root());
        Credential credential = Credential.issue(proofFactory.roster.exchange(), proofFactory.authorities.get(1), app);
        Authorship proper = Authorship.sign(
                        proofFactory.roster.exchange(), credential, proofFactory.app.signing(), List.of(header))
                .get(0);
        byte[] message = proper.signedMessage(proofFactory.roster.exchange(), header);
        return new Slice(
                header,
                new Authorship(
                        proper.path(),
                        CraftedSignatures.underBadKey(proofFactory.app.signing(), key, message),
                        proper.issuerSignature()),
                records);
    }

    private void addDepartures() throws InvalidProofException {
        Roster founders = grownTo(4).roster;
        ProofFactory seven = grownTo(7);
        ProofFactory six = grownTo(7).without(1);
        ChainHead start = seven.genesis(ProofFactory.PARTITION);
        Credential leavers =
                Credential.issue(seven.roster, seven.authorities.get(1), new AppId(1, "desk", seven.app.publicKeys()));
        Batch old = seven.batch(start, seven.slice(leavers, "Before"));
        QuorumProof withLeavers = seven.votes(Phase.ATTEST, seven.view, old, 1, 2, 3, 4, 5);
        byte[] before = with(seven, old, withLeavers);
        valid("former-member", before, six.roster, "'member':'north-port'");
        valid("two-signers-stay", with(grownTo(7).without(1, 2, 3), old, withLeavers), founders, "'conclusive':true");
        ProofFactory ten = grownTo(10).without(1, 2, 3, 4, 9, 8);
        valid("one-signer-stays", before, ten.roster, "'conclusive':false");
        valid(
                "one-signer-stays-anchored",
                with(ten, old, withLeavers.with(ten.anchor(List.of(old), 1, ten.view))),
                founders,
                "'conclusive':true");

        Batch later = six.batch(start, "After");
        valid(
                "four-of-the-remaining-six",
                with(six, later, six.votes(Phase.ATTEST, six.view, later, 0, 2, 5, 6)),
                founders,
                "'conclusive':true");
        invalid(
                "leaver-in-a-later-view",
                with(six, old, seven.votes(Phase.ATTEST, six.view, old, 0, 1, 5, 6)),
                founders,
                "not a member");
        invalid(
                "smaller-quorum-in-an-earlier-view",
                with(six, old, six.votes(Phase.ATTEST, seven.view, old, 0, 2, 5, 6)),
                founders,
                "too few");
        invalid(
                "new-batch-by-the-earlier-members",
                with(six, later, six.votes(Phase.ATTEST, seven.view, later, 0, 2, 3, 5, 6)),
                founders,
                "before the batch's epoch");
        Batch late = six.batch(start, six.slice(leavers, "Too late"));
        invalid("publisher-that-has-left", with(six, late, six.certified(late).certificate()), founders, "credential");

        Receipt any = six.receipt(six.certified(later));
        long expiry = ProofFactory.TIME_MILLIS + 1000;
        int next = six.roster.epoch() + 1;
        invalid(
                "approved-by-a-former-member",
                with(any, null, List.of(six.link(SeatChange.leaving(next, 6), expiry, 0, 1, 2, 3))),
                six.roster,
                "approval of 4");
        invalid(
                "leaving-twice",
                with(any, null, List.of(six.link(SeatChange.leaving(next, 1), expiry, six.quorum()))),
                six.roster,
                "has left");
        var successor = new Member("successor", SigningKey.generate(six.random).verifyingKey());
        SeatChange refill = six.change(1, successor, false, PrivateKeys.generate(six.random));
        invalid(
                "vacant-seat-filled",
                with(any, null, List.of(six.link(refill, expiry, six.quorum()))),
                six.roster,
                "never filled");
        ProofFactory four = grownTo(4);
        invalid(
                "three-members-left",
                with(
                        four.receipt(four.certified(four.batch(start, "Four"))),
                        null,
                        List.of(four.link(SeatChange.leaving(1, 3), expiry, four.quorum()))),
                founders,
                "at least 4");

        ProofFactory chartered = grownTo(5).without(1);
        long ofFive = grownTo(5).view;
        chartered.addGroup();
        valid(
                "group-chartered-beside-a-vacant-seat",
                chartered
                        .receipt(chartered.certified(chartered.batch(start, "New")))
                        .encode(),
                founders,
                "'group':1");
        Batch backdated =
                Batch.after(start, 1, 0, ProofFactory.TIME_MILLIS, 0, List.of(chartered.slice(0, "Backdated")));
        invalid(
                "founders-view-in-a-group-of-their-size",
                with(chartered, backdated, chartered.votes(Phase.ATTEST, 0, backdated, 0, 2, 3)),
                founders,
                "older than the group");
        invalid(
                "larger-view-from-before-the-charter",
                with(chartered, backdated, chartered.votes(Phase.ATTEST, ofFive, backdated, 0, 2, 3, 4)),
                founders,
                "older than the group");
        ProofFactory shrunk = grownTo(7);
        shrunk.addGroup();
        Batch inGroup = shrunk.batch(start, "Chartered by seven");
        QuorumProof byLeavers = shrunk.votes(Phase.ATTEST, shrunk.view, inGroup, 1, 2, 3, 4, 5);
        shrunk.growTo(8);
        valid(
                "leavers-in-an-added-group",
                with(shrunk.without(1, 2, 3, 4), inGroup, byLeavers),
                founders,
                "'conclusive':false");
    }

    private void addSeats() throws InvalidProofException {
        ProofFactory four = grownTo(4);
        ProofFactory five = grownTo(5);
        ProofFactory ten = grownTo(10);
        Roster founders = four.roster;
        ChainHead start = four.genesis(ProofFactory.PARTITION);
        Batch old = four.batch(start, "Before");
        Receipt byThree = four.receipt(four.certified(old));
        valid("three-of-four-at-nine", byThree.encode(), grownTo(9).roster, "'conclusive':true");
        valid("three-of-four-at-ten", byThree.encode(), ten.roster, "'conclusive':false");
        QuorumProof anchored = byThree.proof().batch().certificate().with(ten.anchor(List.of(old), 1, ten.view));
        valid("three-of-four-anchored-at-ten", with(ten, old, anchored), founders, "'conclusive':true");
        valid(
                "old-batch-in-a-larger-view",
                with(five, old, five.certified(old).certificate()),
                founders,
                "'conclusive':true");

        Credential newcomers =
                Credential.issue(five.roster, five.authorities.get(4), new AppId(4, "desk", five.app.publicKeys()));
        Batch later = five.batch(start, five.slice(newcomers, "After"));
        QuorumProof withNewcomer = five.votes(Phase.ATTEST, five.view, later, 1, 2, 3, 4);
        valid("fifth-member", with(five, later, withNewcomer), founders, "'member':'joiner-4'");
        invalid(
                "three-of-five",
                with(five, later, five.votes(Phase.ATTEST, five.view, later, 0, 1, 2)),
                founders,
                "too few");
        invalid(
                "new-batch-in-a-smaller-view",
                with(five, later, five.votes(Phase.ATTEST, 0, later, 0, 1, 2, 3)),
                founders,
                "before the batch's epoch");
        invalid(
                "newcomer-in-a-smaller-view",
                with(five, old, five.votes(Phase.ATTEST, 0, old, 0, 1, 4)),
                founders,
                "not a member");
        invalid(
                "view-of-more-members",
                with(four, old, four.votes(Phase.ATTEST, five.view, old, 0, 1, 2, 3)),
                founders,
                "a later generation");
        Batch early = four.batch(start, four.slice(newcomers, "Too early"));
        invalid(
                "publisher-before-its-seat",
                with(five, early, four.certified(early).certificate()),
                founders,
                "credential");

        SeatChange sixth = five.newSeat();
        EpochProof fifth = EpochProof.chainOf(five.roster).get(0);
        long expiry = ProofFactory.TIME_MILLIS + 1000;
        invalid(
                "seat-approved-by-the-old-quorum",
                with(byThree, null, List.of(five.link(sixth, expiry, 0, 1, 2))),
                five.roster,
                "approval of 4");
        invalid(
                "seat-not-accepted",
                with(byThree, null, List.of(fifth, five.link(sixth, null, expiry, five.quorum()))),
                five.roster,
                "not accepted");
        invalid(
                "seat-accepted-by-a-founder",
                with(byThree, null, List.of(fifth, five.link(sixth, five.authorities.get(0), expiry, five.quorum()))),
                five.roster,
                "not accepted");
        var bare = new SeatChange(2, 5, sixth.holder(), false, List.of());
        invalid(
                "seat-without-a-node",
                with(byThree, null, List.of(five.link(bare, expiry, five.quorum()))),
                five.roster,
                "every group");

        ProofFactory chartered = grownTo(4);
        chartered.addGroup();
        chartered.growTo(5);
        Batch inGroup = chartered.batch(start, "Chartered by four");
        valid(
                "newcomer-in-an-added-group",
                with(chartered, inGroup, chartered.votes(Phase.ATTEST, chartered.view, inGroup, 1, 2, 3, 4)),
                founders,
                "'group':1");
        ProofFactory young = grownTo(5);
        young.addGroup();
        valid(
                "group-chartered-by-five",
                young.receipt(young.certified(young.batch(start, "New"))).encode(),
                founders,
                "'group':1");
        Batch backdated = Batch.after(start, 1, 0, ProofFactory.TIME_MILLIS, 0, List.of(young.slice(0, "Backdated")));
        invalid(
                "quorum-from-before-the-charter",
                with(young, backdated, young.votes(Phase.ATTEST, 0, backdated, 0, 1, 2)),
                founders,
                "older than the group");
    }

    private void addCharters() {
        ProofFactory grown = ProofFactory.ofSeven();
        grown.addGroup();
        Receipt added = grown.receipt(grown.certified(grown.batch(genesis, "From group 1")));
        Charter charter =
                Objects.requireNonNull(added.provenance().rosterProof().charter());
        valid("added-group", added.encode(), "'offset':'0'");
        invalid("charter-missing", with(added, null, List.of()), "no such group");
        invalid("charter-of-another-group", with(receipt, charter, List.of()), "another group");
        var unsigned = new Charter(1, charter.group(), charter.signatures().subList(0, 6));
        invalid("charter-lacks-a-signature", with(added, unsigned, List.of()), "not every member");
        invalid(
                "governance-by-group-1",
                with(added, grown.prove(grown.placements(), 1, 0, 1, ProofFactory.QUORUM)),
                "only group 0");
    }

    private void addRosterChanges() throws InvalidProofException {
        ProofFactory later = rotated(2);
        later.changeSeat(3, "ferry-line");
        Receipt fresh = later.receipt(later.certified(later.batch(genesis, "In epoch 3")));
        List<EpochProof> chain = fresh.provenance().rosterProof().changes();
        valid("after-changes", fresh.encode(), "'conclusive':true");
        valid("changes-known-already", fresh.encode(), later.roster, "'conclusive':true");
        valid("older-than-the-roster", receipt.encode(), later.roster, "'conclusive':true");
        valid("small", fresh.small().encode(), later.roster, "'conclusive':true");
        invalid("small-with-an-old-roster", fresh.small().encode(), "Update the roster");
        invalid("changes-missing", with(fresh, null, List.of()), "later epoch");
        invalid("change-skipped", with(fresh, null, List.of(chain.get(0), chain.get(2))), "missing");
        Batch ofEpochThree = later.batch(genesis, "Signed by a thief");
        invalid(
                "key-retired-before",
                with(later, ofEpochThree, proofFactory.votes(Phase.ATTEST, 1, ofEpochThree, ProofFactory.QUORUM)),
                "retired before");
        Batch backdated = Batch.after(genesis, 0, 0, ProofFactory.TIME_MILLIS, 3, first.slices());
        invalid(
                "epoch-backdated",
                with(later, backdated, proofFactory.certified(backdated).certificate()),
                "governance height");
        ProofFactory recovered = ProofFactory.ofSeven();
        valid(
                "names-a-lost-height",
                recovered.receipt(recovered.keptThroughALoss()).encode(),
                "'conclusive':true");
        // Only the last header is held against the keys, so epoch 0's would otherwise vouch for the first.
        Batch postdated = Batch.after(genesis, 0, 3, ProofFactory.TIME_MILLIS, 0, ofEpochThree.slices());
        Batch cover = Batch.after(postdated.head(), 0, 0, ProofFactory.TIME_MILLIS, 0, first.slices());
        invalid(
                "epoch-falls",
                later.receipt(proofFactory.certified(postdated, cover)).encode(),
                "epoch falls");

        Member holder = founding.members().get(1);
        SeatChange change = proofFactory.change(1, holder, true, PrivateKeys.generate(proofFactory.random));
        long expiry = ProofFactory.TIME_MILLIS;
        valid(
                "change-at-its-expiry",
                with(proofFactory.link(change, expiry, ProofFactory.QUORUM)),
                "'conclusive':true");
        invalid("change-expired", with(proofFactory.link(change, expiry - 1, ProofFactory.QUORUM)), "expired");
        invalid("change-with-four-approvals", with(proofFactory.link(change, expiry, 0, 1, 2, 3)), "approval");
        invalid("change-approved-twice", with(proofFactory.link(change, expiry, 0, 1, 2, 3, 3)), "approval");
        var borrowed = new PrivateKeys(proofFactory.keyOf(2), proofFactory.app.agreement());
        invalid(
                "change-reuses-a-key",
                with(proofFactory.link(proofFactory.change(1, holder, true, borrowed), expiry, ProofFactory.QUORUM)),
                "not new");
        var namesake =
                new Member("customs", SigningKey.generate(proofFactory.random).verifyingKey());
        invalid(
                "change-reuses-a-name",
                with(proofFactory.link(
                        proofFactory.change(1, namesake, false, proofFactory.app), expiry, ProofFactory.QUORUM)),
                "named");
    }

    private void addAnchors() throws InvalidProofException {
        ProofFactory later = rotated(4);
        List<Batch> log = List.of(first, second, third);
        valid("keys-retired", receipt.encode(), later.roster, "'conclusive':false");
        valid(
                "anchored",
                receipt.anchoredBy(later.anchor(log, 1, 1), later.placement(), later.roster)
                        .encode(),
                "'conclusive':true");
        valid(
                "anchor-retired-too",
                receipt.anchoredBy(proofFactory.anchor(log, 1, 1), later.placement(), later.roster)
                        .encode(),
                "'conclusive':false");
        valid(
                "placement-keys-retired",
                receipt.anchoredBy(later.anchor(log, 1, 1), proofFactory.placement(), later.roster)
                        .encode(),
                "'conclusive':false");
        invalid(
                "anchor-for-another-height",
                receipt.anchoredBy(later.anchor(log, 2, 1), later.placement(), later.roster)
                        .encode(),
                "does not extend");
        invalid(
                "anchor-of-an-earlier-view",
                receipt.anchoredBy(later.anchor(log, 1, 0), later.placement(), later.roster)
                        .encode(),
                "later view");
    }

    private void addPlacements() {
        List<Placement> all = proofFactory.placements();
        Batch trial = proofFactory.batch(
                proofFactory.genesis(ProofFactory.SANDBOX_PARTITION),
                proofFactory.slice(ProofFactory.SANDBOX_PARTITION, 0, List.of(new byte[1])));
        Receipt ofSandbox = proofFactory.receipt(proofFactory.certified(trial));
        valid("of-the-sandbox", with(ofSandbox, proofFactory.prove(all, 0)), "'topic':'customs.sandbox','partition':0");
        invalid("sandbox-passed-off", ofSandbox.encode(), "not in the topic");
        invalid(
                "partition-after-the-topic",
                with(receipt, proofFactory.prove(List.of(new Placement("short", 0, 1, 2, List.of(0))), 0)),
                "not in the topic");
        valid(
                "partition-added-later",
                with(
                        receipt,
                        proofFactory.prove(List.of(new Placement(ProofFactory.TOPIC, 8, 2, 4, List.of(5, 0, 6))), 0)),
                "'partition':9,'group':0");
        byte[] good = receipt.encode();
        invalid("altered-topic", replace(good, ProofFactory.TOPIC, "customs.refusals"), "not in the checkpoint");
        PlacementProof proof = proofFactory.placement();
        var resized = new InclusionProof(1, 4, proof.path().siblings());
        invalid(
                "resized-placements",
                with(receipt, new PlacementProof(proof.placement(), resized, proof.checkpoint())),
                "not in the checkpoint");
        PlacementProof invented = proofFactory.prove(List.of(new Placement("invented", 0, 1, 9, List.of(0))), 0);
        var borrowed = new CertifiedCheckpoint(
                invented.checkpoint().checkpoint(), proof.checkpoint().batch());
        invalid(
                "placement-under-another-header",
                with(receipt, new PlacementProof(invented.placement(), invented.path(), borrowed)),
                "not in the batch");
        invalid("placement-with-four-votes", with(receipt, proofFactory.prove(all, 1, 0, 0, 0, 1, 2, 3)), "too few");
        invalid(
                "placement-from-a-topics-log",
                with(receipt, proofFactory.prove(all, 1, ProofFactory.PARTITION, 0, ProofFactory.QUORUM)),
                "not of the governance log");
        byte[] placed = proof.placement().encode();
        byte[] ofNoGroup = Arrays.copyOf(placed, placed.length - 2);
        ofNoGroup[ofNoGroup.length - 1] = 0;
        invalid(
                "placement-without-groups",
                replace(good, new String(placed, ISO_8859_1), new String(ofNoGroup, ISO_8859_1)),
                "out of range");
    }

    /** The topic is in group 0, and five node keys of group 1 are in bad hands. */
    private void addGroups() {
        var delta = new ProofFactory("delta", 7, 2);
        PlacementProof inGroupZero = delta.placement();
        ChainHead start = delta.genesis(ProofFactory.PARTITION);
        Batch ofGroupZero = delta.batch(start, "Release MSKU-6666");
        delta.group = 1;
        Receipt ofGroupOne = delta.receipt(delta.certified(delta.batch(start, "Release MSKU-6666")));
        valid("second-founding-group", ofGroupOne.encode(), delta.roster, "'group':1");
        invalid("another-groups-partition", with(ofGroupOne, inGroupZero), delta.roster, "another group hosts");
        Receipt handedOn = delta.receipt(delta.certified(ofGroupZero, delta.batch(ofGroupZero.head(), "Its child")));
        invalid("certified-through-another-group", with(handedOn, inGroupZero), delta.roster, "one group to another");
    }

    private void addCredentials() throws InvalidProofException {
        Credential own = proofFactory.credential();
        Digest exchange = founding.exchange();
        String notIssued = "credential is not from";
        invalid(
                "app-issued-by-nobody",
                under(proofFactory, Credential.issue(exchange, proofFactory.app.signing(), own.app())),
                notIssued);
        invalid(
                "app-issued-by-a-rival",
                under(proofFactory, Credential.issue(exchange, proofFactory.authorities.get(1), own.app())),
                notIssued);
        var renamed = new AppId(0, "treasury", own.app().keys());
        invalid(
                "credential-of-another-app",
                under(proofFactory, new Credential(renamed, own.issuerSignature())),
                notIssued);
        var seatless = new AppId(7, "release-desk", own.app().keys());
        invalid(
                "app-of-no-seat",
                under(proofFactory, Credential.issue(exchange, proofFactory.authorities.get(0), seatless)),
                notIssued);

        ProofFactory succeeded = ProofFactory.ofSeven();
        succeeded.changeSeat(0, "newcomer");
        valid("of-a-former-member", receipt.encode(), succeeded.roster, "'publisher':{'member':'customs'");
        valid("of-its-successor", under(succeeded, succeeded.credential()), "'publisher':{'member':'newcomer'");
        invalid("former-members-app-afterwards", under(succeeded, own), notIssued);
        invalid("successors-app-beforehand", under(proofFactory, succeeded.credential()), succeeded.roster, notIssued);

        SigningKey successor = succeeded.authorities.get(0);
        valid(
                "credential-without-a-name",
                under(succeeded, Credential.issue(exchange, successor, own.app())),
                "'publisher':{'member':'newcomer'");
        // A recovery has lost this change, which gave the same key another name.
        ProofFactory lost = ProofFactory.ofSeven();
        lost.changeSeat(0, "lost-name");
        Receipt kept = succeeded.receipt(succeeded.certified(succeeded.batch(genesis, "From the newcomer")));
        invalid(
                "credential-under-a-lost-name",
                with(kept, null, lost.rosterProof().changes()),
                notIssued);

        valid("credential-kept", under(withNewAuthorityKey(true), own), "'publisher':{'member':'customs'");
        invalid("credential-voided", under(withNewAuthorityKey(false), own), notIssued);
    }

    private static ProofFactory withNewAuthorityKey(boolean keepsCredentials) throws InvalidProofException {
        ProofFactory renewed = ProofFactory.ofSeven();
        renewed.changeSeat(0, "customs", SigningKey.generate(renewed.random), keepsCredentials);
        return renewed;
    }

    private byte[] under(ProofFactory exchange, Credential credential) {
        return exchange.receipt(
                        exchange.certified(exchange.batch(genesis, exchange.slice(credential, "Release MSKU-6666"))))
                .encode();
    }

    private byte[] with(EpochProof link) {
        return with(receipt, null, List.of(link));
    }

    private byte[] with(QuorumProof certificate) {
        return with(proofFactory, first, certificate);
    }

    private static byte[] with(ProofFactory exchange, Batch batch, QuorumProof certificate) {
        return exchange.receipt(new CertifiedRange(List.of(batch), certificate)).encode();
    }

    private static byte[] with(Receipt receipt, @Nullable Charter charter, List<EpochProof> changes) {
        return with(
                receipt,
                new Provenance(
                        new RosterProof(changes, charter), receipt.provenance().proof()));
    }

    private static byte[] with(Receipt receipt, PlacementProof placement) {
        return with(receipt, new Provenance(receipt.provenance().rosterProof(), placement));
    }

    private static byte[] with(Receipt receipt, Provenance provenance) {
        return new Receipt(provenance, receipt.record(), receipt.path(), receipt.proof()).encode();
    }
}

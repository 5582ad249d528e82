package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** A governance log of four members, whose records a test writes. */
final class ScriptedGovernance {
    static final int MEMBERS = 4;

    final Random random = new Random(1);
    final List<SigningKey> authorities = new ArrayList<>(
            Stream.generate(() -> SigningKey.generate(random)).limit(MEMBERS).toList());
    final Catalog catalog = new Catalog(Roster.founding(
            "test",
            IntStream.range(0, MEMBERS)
                    .mapToObj(i -> new Member("member" + i, authorities.get(i).verifyingKey()))
                    .toList(),
            List.of(newGroup())));
    final Digest exchange = catalog.roster().exchange();
    int level = FormatLevel.LATEST;

    private final PrivateKeys appKeys = PrivateKeys.generate(random);

    NodeEntry newNode() {
        var address = new Address("localhost", 1);
        return new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address);
    }

    Group newGroup() {
        return new Group(Stream.generate(this::newNode).limit(MEMBERS).toList());
    }

    Motion propose(int member, Change change) {
        var motion = new Motion(member, random.nextLong(), 1000, "", List.of(change));
        assertThat(log(member, OpenMotion.sign(exchange, authorities.get(member), motion)))
                .isEmpty();
        return motion;
    }

    MotionVote vote(Motion motion, int member, boolean approves) {
        return MotionVote.sign(exchange, authorities.get(member), motion.digest(), member, approves);
    }

    Enactment enactmentOf(SeatChange change) {
        var motion = new Motion(0, random.nextLong(), 1000, "", List.of(new ChangeSeat(change)));
        return new Enactment(
                motion,
                IntStream.range(0, MEMBERS)
                        .mapToObj(member -> vote(motion, member, true))
                        .toList());
    }

    void changeAuthority(int member) {
        var next = SigningKey.generate(random);
        var holder = new Member(catalog.roster().memberName(member), next.verifyingKey());
        assertThat(log(0, enactmentOf(new SeatChange(catalog.roster().epoch() + 1, member, holder, true, List.of()))))
                .isEmpty();
        authorities.set(member, next);
    }

    /** Returns the objection, if the record has no effect. */
    List<String> log(int member, Encodable command) {
        var objections = new ArrayList<String>();
        catalog.apply(batchOf(member, List.of(command)), (app, objection) -> objections.add(objection));
        return objections;
    }

    Batch batchOf(int member, List<? extends Encodable> commands) {
        var records = Records.of(commands.stream().map(Encodable::encode).toList());
        var app = new AppId(member, "admin", appKeys.publicKeys());
        var header = new SliceHeader(
                new PublisherId(app, 0), Catalog.GOVERNANCE_PARTITION, 1, 0, records.count(), records.root());
        var authorship = Authorship.sign(
                exchange, Credential.issue(exchange, authorities.get(member), app), appKeys.signing(), List.of(header));
        return Batch.after(
                        catalog.head(),
                        0,
                        catalog.roster().epoch(),
                        0,
                        0,
                        List.of(new Slice(header, authorship.get(0), records)))
                .atLevel(level);
    }
}

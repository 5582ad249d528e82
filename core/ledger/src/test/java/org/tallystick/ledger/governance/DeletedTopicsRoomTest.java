package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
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

/** P9: liars can use up nothing that time or a quorum cannot give back. That includes a group's room for partitions. */
class DeletedTopicsRoomTest {
    private static final List<String> NAMES = List.of("customs", "port", "bank", "line", "rail", "thief", "fence");
    private static final int CUSTOMS = 0;
    private static final int SHARE = Catalog.MAX_PARTITIONS_PER_GROUP / NAMES.size();

    private final Random random = new Random(1);
    private final List<SigningKey> authorities =
            NAMES.stream().map(name -> SigningKey.generate(random)).toList();
    private final PrivateKeys appKeys = PrivateKeys.generate(random);
    private final Roster roster = Roster.founding(
            "test",
            IntStream.range(0, NAMES.size())
                    .mapToObj(i -> new Member(NAMES.get(i), authorities.get(i).verifyingKey()))
                    .toList(),
            List.of(new Group(NAMES.stream()
                    .map(name -> new NodeEntry(
                            PrivateKeys.generate(random).publicKeys(), new Address(name, 1), new Address(name, 2)))
                    .toList())));
    private final Catalog catalog = new Catalog(roster);

    @Test
    void aQuorumCanGiveOneMemberAllTheRoom() {
        fillTheGroup(false);
    }

    @Test
    @KnownBug("KN-9")
    void aQuorumCanGiveBackTheRoomThatLiarsTook() {
        fillTheGroup(true);
    }

    private void fillTheGroup(boolean doLiarsTakeIt) {
        enact(new SetLimit(Limit.PARTITIONS, "", SHARE));
        for (int liar = 5; doLiarsTakeIt && liar < NAMES.size(); liar++) {
            String junk = NAMES.get(liar) + ".junk";
            assertThat(log(liar, new CreateTopic(junk, SHARE))).isEmpty();
            enact(new DeleteTopic(junk));
        }
        assertThat(catalog.topics()).isEmpty();

        enact(new SetLimit(Limit.PARTITIONS, "customs", Catalog.MAX_PARTITIONS_PER_GROUP));

        for (int i = 0; i < NAMES.size(); i++) {
            assertThat(log(CUSTOMS, new CreateTopic("customs.part-" + i, SHARE)))
                    .as("with %d of %d partitions in use", i * SHARE, Catalog.MAX_PARTITIONS_PER_GROUP)
                    .isEmpty();
        }
    }

    private void enact(Change change) {
        var motion = new Motion(CUSTOMS, random.nextLong(), 1000, "a reason", List.of(change));
        assertThat(log(CUSTOMS, OpenMotion.sign(roster.exchange(), authorities.get(CUSTOMS), motion)))
                .isEmpty();
        for (int member = 1; member < 5; member++) {
            log(CUSTOMS, MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true));
        }
        assertThat(catalog.decisions().on(motion.digest()).orElseThrow().state())
                .isEqualTo(Decision.State.ENACTED);
    }

    /** Returns the objection, if the record has no effect. */
    private List<String> log(int member, Encodable command) {
        var records = Records.of(List.of(command.encode()));
        var app = new AppId(member, "admin", appKeys.publicKeys());
        var header = new SliceHeader(new PublisherId(app, 0), Catalog.GOVERNANCE_PARTITION, 1, 0, 1, records.root());
        Credential credential = Credential.issue(roster.exchange(), authorities.get(member), app);
        Authorship authorship = Authorship.sign(roster.exchange(), credential, appKeys.signing(), List.of(header))
                .get(0);
        var objections = new ArrayList<String>();
        catalog.apply(
                Batch.after(catalog.head(), 0, 0, 0, 0, List.of(new Slice(header, authorship, records))),
                (author, objection) -> objections.add(objection));
        return objections;
    }
}

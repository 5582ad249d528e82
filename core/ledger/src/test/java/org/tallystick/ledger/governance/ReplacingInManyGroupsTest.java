package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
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

/** A quorum can replace a liar in an exchange of any size that can be founded. A thousand machines are 142 groups. */
class ReplacingInManyGroupsTest {
    private static final List<String> NAMES = List.of("customs", "port", "bank", "line", "rail", "shipper", "thief");
    private static final int CUSTOMS = 0;
    private static final int THIEF = 6;

    private final Random random = new Random(1);
    private final List<SigningKey> authorities =
            NAMES.stream().map(name -> SigningKey.generate(random)).toList();

    @ParameterizedTest
    @ValueSource(ints = {20, 142})
    void theProposalToReplaceAMemberCanBeLogged(int groups) {
        Roster roster = Roster.founding(
                "test",
                IntStream.range(0, NAMES.size())
                        .mapToObj(
                                i -> new Member(NAMES.get(i), authorities.get(i).verifyingKey()))
                        .toList(),
                IntStream.range(0, groups)
                        .mapToObj(group -> new Group(
                                NAMES.stream().map(name -> node(name, group)).toList()))
                        .toList());
        var holder = new Member("insurer", SigningKey.generate(random).verifyingKey());
        List<SeatChange.Node> nodes = IntStream.range(0, groups)
                .mapToObj(group -> new SeatChange.Node(group, node("insurer", group)))
                .toList();
        var change = new ChangeSeat(new SeatChange(1, THIEF, holder, false, nodes));
        var motion = new Motion(CUSTOMS, 1, 1000, "it lies", List.of(change));
        byte[] command = OpenMotion.sign(roster.exchange(), authorities.get(CUSTOMS), motion)
                .encode();

        assertThat(Catalog.isTooLong(couriersSlice(roster, command), roster))
                .as("refused as too long, at %d bytes", command.length)
                .isFalse();
        assertThat(new Catalog(roster).shares().trial(0).admit(couriersSlice(roster, command)))
                .as("within the courier's share of the log")
                .isTrue();
        byte[] padded = Arrays.copyOf(command, command.length + Courier.MAX_COMMAND_BYTES);
        assertThat(Catalog.isTooLong(couriersSlice(roster, padded), roster))
                .as("a long record that only begins like such a proposal is refused")
                .isTrue();
    }

    private NodeEntry node(String member, int group) {
        String host = "node-" + group + "." + member + ".example";
        return new NodeEntry(
                PrivateKeys.generate(random).publicKeys(), new Address(host, 7001), new Address(host, 7002));
    }

    private Slice couriersSlice(Roster roster, byte[] command) {
        PrivateKeys keys = PrivateKeys.generate(random);
        var records = Records.of(List.of(command));
        var app = new AppId(CUSTOMS, Courier.NAME, keys.publicKeys());
        var header = new SliceHeader(new PublisherId(app, 0), Catalog.GOVERNANCE_PARTITION, 1, 0, 1, records.root());
        Credential credential = Credential.issue(roster.exchange(), authorities.get(CUSTOMS), app);
        Authorship authorship = Authorship.sign(roster.exchange(), credential, keys.signing(), List.of(header))
                .get(0);
        return new Slice(header, authorship, records);
    }
}

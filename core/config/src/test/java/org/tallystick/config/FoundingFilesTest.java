package org.tallystick.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** Four members found an exchange with two groups, and whoever assembles the roster cheats. */
class FoundingFilesTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<SigningKey> authorities = new ArrayList<>();
    private final List<MemberFile> members = new ArrayList<>();
    private final List<RosterSignature> signatures = new ArrayList<>();
    private final Roster roster;
    private final Path file;

    FoundingFilesTest(@TempDir Path folder) {
        file = folder.resolve("file.json");
        for (int i = 0; i < 4; i++) {
            authorities.add(SigningKey.generate(random));
            var member = new Member("member-" + i, authorities.get(i).verifyingKey());
            new MemberFile(member, List.of(newNode(), newNode())).write(file);
            members.add(MemberFile.read(file));
        }
        roster = MemberFile.assemble("tidewater", MemberFile.USUAL_DISK_GIB, members);
        for (int i = 0; i < 4; i++) {
            signatures.add(RosterSignature.sign(roster, members.get(i), authorities.get(i)));
        }
    }

    private NodeEntry newNode() {
        return new NodeEntry(PrivateKeys.generate(random).publicKeys(), new Address("old", 1), new Address("old", 2));
    }

    private Roster withFirstMember(Member member, NodeEntry... nodes) {
        var changed = new ArrayList<>(members);
        changed.set(0, new MemberFile(member, List.of(nodes)));
        return MemberFile.assemble("tidewater", MemberFile.USUAL_DISK_GIB, changed);
    }

    private void assertFirstWillNotSign(Roster draft, String reason) {
        assertThatThrownBy(() -> RosterSignature.sign(draft, members.get(0), authorities.get(0)))
                .hasMessageContaining(reason);
    }

    @Test
    void theStatedDiskIsPartOfTheFingerprint(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("stated.json");
        RosterFile.write(file, MemberFile.assemble("tidewater", 500, members));
        assertThat(RosterFile.read(file).diskGib()).isEqualTo(500);

        Files.writeString(file, Files.readString(file).replaceFirst("(diskGib\\W+)500", "$1501"));

        assertThatThrownBy(() -> RosterFile.read(file)).hasMessageContaining("has been changed");
    }

    @Test
    void aRosterSignedByAllStaysGoodWhenNodesMove() throws IOException {
        new RosterFile(roster, signatures).write(file);
        assertThat(RosterFile.readSigned(file)).isEqualTo(roster);
        assertThat(roster.group(1).node(2)).isEqualTo(members.get(2).nodes().get(1));

        Files.writeString(file, Files.readString(file).replace("old:", "new:"));
        assertThat(RosterFile.readSigned(file).exchange()).isEqualTo(roster.exchange());
    }

    @Test
    void aRosterThatReroutesAnotherMemberPassesEveryCheckButHasOtherAddresses() {
        NodeEntry second = members.get(0).nodes().get(1);
        var rerouted = new NodeEntry(second.keys(), new Address("proxy", 1), second.clientAddress());
        new RosterFile(
                        withFirstMember(
                                members.get(0).member(), members.get(0).nodes().get(0), rerouted),
                        signatures)
                .write(file);

        assertThat(members.get(1).placeIn(RosterFile.readSigned(file))).isEqualTo(1);
        assertThat(RosterFile.readDraft(file).addressesHash())
                .isNotEqualTo(new RosterFile(roster, signatures).addressesHash());
    }

    @Test
    void aMemberSignsNoRosterThatMisstatesIt() {
        Member own = members.get(0).member();
        NodeEntry first = members.get(0).nodes().get(0);
        NodeEntry second = members.get(0).nodes().get(1);
        var usurped = new Member(own.name(), SigningKey.generate(random).verifyingKey());
        var moved = new NodeEntry(second.keys(), new Address("elsewhere", 1), second.clientAddress());

        assertFirstWillNotSign(withFirstMember(new Member("other", own.authority()), first, second), "not listed");
        assertFirstWillNotSign(withFirstMember(usurped, first, second), "another authority key");
        assertFirstWillNotSign(withFirstMember(own, first, newNode()), "group 1 has other keys");
        assertFirstWillNotSign(withFirstMember(own, first, moved), "group 1 has other addresses");
        assertFirstWillNotSign(withFirstMember(own, second), "group 0 has other keys");
        assertThat(withFirstMember(own, first).groups()).hasSize(1);
    }

    @Test
    void oneMembersSignatureCannotStandForAnothers() {
        signatures.set(3, signatures.get(2));
        new RosterFile(roster, signatures).write(file);
        assertThatThrownBy(() -> RosterFile.readSigned(file)).hasMessageContaining("not been signed by member-3");

        signatures.set(3, new RosterSignature(3, signatures.get(2).signature()));
        new RosterFile(roster, signatures).write(file);
        assertThatThrownBy(() -> RosterFile.readSigned(file)).hasMessageContaining("is not that of member-3");
    }

    @Test
    void signaturesCannotBeMovedToAnotherRoster() {
        new RosterFile(withFirstMember(members.get(0).member(), newNode(), newNode()), signatures).write(file);
        assertThatThrownBy(() -> RosterFile.readSigned(file)).hasMessageContaining("is not that of member-0");
    }

    @Test
    void aCredentialIsGoodOnlyWithTheKeysThatItWasIssuedFor() {
        var app = new AppId(1, "desk", PrivateKeys.generate(random).publicKeys());
        var credential = Credential.issue(roster.exchange(), authorities.get(1), app);
        PublicFiles.writeCredential(file, roster, credential, TopicKeyring.EMPTY);

        assertThat(PublicFiles.readCredential(file, roster, app.keys()).credential())
                .isEqualTo(credential);
        assertThatThrownBy(
                        () -> PublicFiles.readCredential(file, roster, newNode().keys()))
                .hasMessageContaining("was not issued by member-1");
    }
}

package org.tallystick.transport.config;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** {@code roster.json}: the members, their nodes' public keys, and where the nodes listen. It holds no secret. */
public final class RosterFile {
    private RosterFile() {}

    /** @throws ConfigException if the file is missing or wrong */
    public static Roster read(Path file) {
        return JsonFile.read(file, "roster", RosterFile::parse);
    }

    public static void write(Path file, Roster roster) {
        ObjectNode json = JsonFile.newObject()
                .put("name", roster.name())
                .put("exchange", roster.exchange().toString())
                .put("epoch", roster.epoch());
        ArrayNode members = json.putArray("members");
        for (Member member : roster.members()) {
            members.addObject()
                    .put("name", member.name())
                    .put("authorityKey", member.authority().toString());
        }
        ArrayNode groups = json.putArray("groups");
        for (Group group : roster.groups()) {
            ArrayNode nodes = groups.addObject().putArray("nodes");
            for (NodeEntry node : group.nodes()) {
                nodes.addObject()
                        .put("signingKey", node.keys().signing().toString())
                        .put("agreementKey", node.keys().agreement().toString())
                        .put("peerAddress", node.peerAddress().toString())
                        .put("clientAddress", node.clientAddress().toString());
            }
        }
        JsonFile.write(file, json);
    }

    private static Roster parse(Section in) {
        var roster = new Roster(
                Digest.of(in.hex("exchange", Digest.BYTES)),
                in.text("name"),
                in.integer("epoch", 0, Integer.MAX_VALUE),
                in.sections("members", RosterFile::parseMember),
                in.sections("groups", group -> new Group(group.sections("nodes", RosterFile::parseNode))));
        if (roster.epoch() == 0 && !roster.equals(Roster.founding(roster.name(), roster.members(), roster.groups()))) {
            throw in.wrong(
                    "exchange",
                    "is not the hash of these names and keys, so one of them has been changed. Only addresses may be"
                            + " edited. Get a fresh copy from a member you trust");
        }
        return roster;
    }

    private static Member parseMember(Section in) {
        return new Member(in.text("name"), new VerifyingKey(in.hex("authorityKey", VerifyingKey.BYTES)));
    }

    private static NodeEntry parseNode(Section in) {
        var keys = new PublicKeys(
                new VerifyingKey(in.hex("signingKey", VerifyingKey.BYTES)),
                new AgreementKey(in.hex("agreementKey", AgreementKey.BYTES)));
        return new NodeEntry(keys, in.address("peerAddress"), in.address("clientAddress"));
    }
}

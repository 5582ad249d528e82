package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;

/** The file of a {@link Charter}, or of a draft of one. It holds no secret. */
public final class CharterFile {
    private CharterFile() {}

    public static Path pathIn(Path folder, int number) {
        return folder.resolve("group-" + number + ".json");
    }

    /** Does not check the signatures: {@link Roster#with} does. */
    public static Charter read(Path file) {
        return JsonFile.read(file, "charter", CharterFile::parse);
    }

    /** Adds the groups up to {@code last}, from the charters in the folder. */
    public static Roster addTo(Roster founding, Path folder, int last) {
        Roster roster = founding;
        while (roster.groups().size() <= last) {
            Roster before = roster;
            roster = JsonFile.read(pathIn(folder, roster.groups().size()), "charter", in -> before.with(parse(in)));
        }
        return roster;
    }

    public static void write(Path file, Charter charter) {
        ObjectNode json = JsonFile.newObject().put("group", charter.number());
        if (charter.generation() > 0) {
            json.put("generation", charter.generation());
        }
        ArrayNode nodes = json.putArray("nodes");
        charter.group().nodes().forEach(node -> nodes.add(PublicFiles.toJson(node)));
        ArrayNode signatures = json.putArray("signatures");
        charter.signatures().forEach(signature -> signatures.addObject().put("signature", signature.toString()));
        JsonFile.write(file, json);
    }

    /** @throws ConfigException unless it is a member's signature of this very charter */
    public static RosterSignature readSignature(Path file, Roster roster, Charter charter) {
        return JsonFile.read(file, "signature", in -> {
            RosterSignature signed = RosterSignature.parse(in, roster);
            if (!roster.members()
                    .get(signed.member())
                    .authority()
                    .verifies(charter.message(roster.exchange()), signed.signature())) {
                throw in.wrong(
                        "signature",
                        "is not that of " + roster.memberName(signed.member())
                                + " for this charter. Ask that member which draft it signed, and whether its roster is up to date");
            }
            return signed;
        });
    }

    private static Charter parse(JsonSection in) {
        return new Charter(
                in.integer("group", 1, Integer.MAX_VALUE),
                in.has("generation") ? in.integer("generation", 1, 255) : 0,
                new Group(in.sections("nodes", PublicFiles::parseNode)),
                in.sections("signatures", entry -> new Signature(entry.hex("signature", Signature.BYTES))));
    }
}

package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/** What passes between a member's authority and its nodes and apps, so that no secret has to. */
public final class PublicFiles {
    /** What a member gives an app that has made its own keys. */
    public record Issued(Credential credential, TopicKeyring keyring) {}

    private static final String GUEST_UNTIL = "guestUntil";
    private static final String FIRST_UNTIL = "renewsOneUntil";

    private PublicFiles() {}

    /** @throws ConfigException if the file has keys for other groups only */
    public static NodeEntry readNode(Path file, int group) {
        SortedMap<Integer, NodeEntry> byGroup = readGroups(file, group);
        NodeEntry node = byGroup.get(group);
        if (node == null) {
            throw new ConfigException(
                    file + " has keys for the groups " + byGroup.keySet() + ", and none for group " + group + ".");
        }
        return node;
    }

    /**
     * By group, what a node's public file holds. One that was made for a single node names no group.
     *
     * @param unnamed the group to take such a one for
     */
    public static SortedMap<Integer, NodeEntry> readGroups(Path file, int unnamed) {
        return JsonFile.read(file, "node's public file", in -> {
            var byGroup = new TreeMap<Integer, NodeEntry>();
            if (!in.has("groups")) {
                byGroup.put(unnamed, parseNode(in));
                return byGroup;
            }
            List<NodeEntry> listed = in.sections("groups", each -> {
                NodeEntry node = parseNode(each);
                byGroup.put(each.integer("group", 0, Integer.MAX_VALUE), node);
                return node;
            });
            if (byGroup.isEmpty() || byGroup.size() < listed.size()) {
                throw in.wrong("groups", "must list some groups, and each once");
            }
            return byGroup;
        });
    }

    public static void writeGroups(Path file, SortedMap<Integer, NodeEntry> byGroup) {
        ObjectNode json = JsonFile.newObject();
        ArrayNode list = json.putArray("groups");
        byGroup.forEach((group, node) -> list.addObject().put("group", group).setAll(toJson(node)));
        JsonFile.write(file, json);
    }

    public static void writeNode(Path file, NodeEntry node) {
        JsonFile.write(file, toJson(node));
    }

    public static PublicKeys readApp(Path file) {
        return JsonFile.read(file, "app's public file", PublicFiles::parseKeys);
    }

    public static void writeApp(Path file, PublicKeys keys) {
        JsonFile.write(file, toJson(keys));
    }

    /** @throws ConfigException unless a member in this roster issued it for these keys */
    public static Issued readCredential(Path file, Roster roster, PublicKeys keys) {
        return JsonFile.read(
                file, "credential", in -> new Issued(parseCredential(in, roster, keys), TopicKeyring.parseIssued(in)));
    }

    public static void writeCredential(Path file, Roster roster, Credential credential, TopicKeyring keyring) {
        JsonFile.write(file, keyring.addTo(toJson(roster, credential)));
    }

    static Credential parseCredential(JsonSection in, Roster roster, PublicKeys keys) {
        int member = in.member("member", roster);
        long until = in.has(GUEST_UNTIL) ? timeIn(in, GUEST_UNTIL) : AppId.NO_GUEST;
        long firstUntil = until != AppId.NO_GUEST && in.has(FIRST_UNTIL) ? timeIn(in, FIRST_UNTIL) : until;
        var credential = new Credential(
                new AppId(member, in.text("app"), keys, until, firstUntil),
                new Signature(in.hex("credential", Signature.BYTES)));
        if (!credential.isValidIn(roster)) {
            throw in.wrong(
                    "credential",
                    "was not issued by " + roster.memberName(member) + " of exchange " + roster.name()
                            + " for this app and these keys. Check that the roster is the right one, or ask the member for a new one");
        }
        return credential;
    }

    private static long timeIn(JsonSection in, String field) {
        try {
            return Instant.parse(in.text(field)).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw in.wrong(field, "must be the time that the credential was issued with");
        }
    }

    static ObjectNode toJson(Roster roster, Credential credential) {
        ObjectNode json = JsonFile.newObject()
                .put("member", roster.memberName(credential.app().member()))
                .put("app", credential.app().name())
                .put("credential", credential.issuerSignature().toString());
        AppId app = credential.app();
        if (app.isGuest()) {
            json.put(GUEST_UNTIL, Instant.ofEpochMilli(app.guestUntilMillis()).toString());
        }
        if (app.isRenewal()) {
            json.put(FIRST_UNTIL, Instant.ofEpochMilli(app.firstUntilMillis()).toString());
        }
        return json;
    }

    static NodeEntry parseNode(JsonSection in) {
        return new NodeEntry(parseKeys(in), in.address("peerAddress"), in.address("clientAddress"));
    }

    static ObjectNode toJson(NodeEntry node) {
        return toJson(node.keys())
                .put("peerAddress", node.peerAddress().toString())
                .put("clientAddress", node.clientAddress().toString());
    }

    private static PublicKeys parseKeys(JsonSection in) {
        return new PublicKeys(
                new VerifyingKey(in.hex("signingKey", VerifyingKey.BYTES)),
                new AgreementKey(in.hex("agreementKey", AgreementKey.BYTES)));
    }

    private static ObjectNode toJson(PublicKeys keys) {
        return JsonFile.newObject()
                .put("signingKey", keys.signing().toString())
                .put("agreementKey", keys.agreement().toString());
    }
}

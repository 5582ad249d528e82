package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.EpochProof;

/**
 * {@code roster.json}: the members, their nodes' public keys, where the nodes listen, and the members' signatures. It
 * holds no secret.
 */
public record RosterFile(Roster roster, List<RosterSignature> signatures) {
    public RosterFile {
        signatures = List.copyOf(signatures);
    }

    /**
     * Leaves the signatures unchecked. They tell a client nothing: its credential already names the roster's hash.
     *
     * @throws ConfigException if the file is missing or wrong
     */
    public static Roster read(Path file) {
        return JsonFile.read(file, "roster", in -> parse(in, false)).roster;
    }

    /** Checks the signatures that it has, which may be none. */
    public static RosterFile readDraft(Path file) {
        return JsonFile.read(file, "roster", in -> parse(in, true));
    }

    /** @throws ConfigException unless every member has signed it */
    public static Roster readSigned(Path file) {
        RosterFile read = readDraft(file);
        if (!read.yetToSign().isEmpty()) {
            throw new ConfigException(
                    "The roster " + file + " has not been signed by "
                            + String.join(", ", read.yetToSign())
                            + ", and cannot be used until every member has signed. Get the one that `tally roster combine` wrote.");
        }
        return read.roster;
    }

    /** Writes it without signatures. */
    public static void write(Path file, Roster roster) {
        new RosterFile(roster, List.of()).write(file);
    }

    /** The names of the members of the founders' seats whose signatures it lacks. */
    public List<String> yetToSign() {
        return IntStream.range(0, roster.seatHistory().founders().size())
                .filter(member -> signatures.stream().noneMatch(signature -> signature.member() == member))
                .mapToObj(roster::memberName)
                .toList();
    }

    /**
     * For members to compare. Neither the fingerprint nor a signature covers addresses, so whoever passes the file on could
     * otherwise lead the others' connections through a machine of its own, and cut them at will.
     */
    public Digest addressesHash() {
        return Sha256.hash(Sha256.Domain.ADDRESSES, out -> {
            out.put(roster.exchange());
            for (Group group : roster.groups()) {
                group.nodes()
                        .forEach(node -> out.string(node.peerAddress().toString())
                                .string(node.clientAddress().toString()));
            }
        });
    }

    public void write(Path file) {
        JsonFile.write(file, toJson());
    }

    /** It lists the founding members and groups, and then the proof of each change. */
    public ObjectNode toJson() {
        return new RosterFile(roster.asFounded(), signatures).toJson(EpochProof.chainOf(roster));
    }

    private ObjectNode toJson(List<EpochProof> chain) {
        ObjectNode json = JsonFile.newObject()
                .put("name", roster.name())
                .put("exchange", roster.exchange().toString())
                .put("epoch", chain.size());
        if (roster.diskGib() != Roster.NO_DISK_STATED) {
            json.put("diskGib", roster.diskGib());
        }
        ArrayNode members = json.putArray("members");
        roster.members().forEach(member -> members.add(toJson(member)));
        ArrayNode groups = json.putArray("groups");
        for (Group group : roster.groups()) {
            ArrayNode nodes = groups.addObject().putArray("nodes");
            group.nodes().forEach(node -> nodes.add(PublicFiles.toJson(node)));
        }
        ArrayNode signed = json.putArray("signatures");
        signatures.forEach(signature -> signed.add(signature.toJson(roster)));
        if (!chain.isEmpty()) {
            ArrayNode changes = json.putArray("changes");
            chain.forEach(
                    link -> changes.addObject().put("proof", HexFormat.of().formatHex(link.encode())));
        }
        return json;
    }

    private static RosterFile parse(JsonSection in, boolean checksSignatures) {
        Roster roster = parseRoster(in);
        Function<JsonSection, RosterSignature> parse = entry -> {
            RosterSignature signature = RosterSignature.parse(entry, roster);
            return checksSignatures ? signature.requireValid(entry, roster) : signature;
        };
        return new RosterFile(amend(in, roster), in.has("signatures") ? in.sections("signatures", parse) : List.of());
    }

    private static Roster amend(JsonSection in, Roster founding) {
        List<EpochProof> chain = in.has("changes") ? in.sections("changes", RosterFile::parseChange) : List.of();
        Roster latest;
        try {
            latest = EpochProof.extend(founding, chain);
        } catch (InvalidProofException e) {
            throw in.wrong(
                    "changes",
                    "are not proven: " + e.getMessage() + ". Get a fresh copy, or start from the founding roster");
        }
        if (in.integer("epoch", 0, Integer.MAX_VALUE) != latest.epoch()) {
            throw in.wrong("epoch", "must be " + latest.epoch() + ", the number of changes that the file proves");
        }
        return latest;
    }

    private static EpochProof parseChange(JsonSection link) {
        try {
            return ByteReader.decode(link.hexUpTo("proof", EpochProof.MAX_BYTES), EpochProof::read);
        } catch (MalformedException e) {
            throw link.wrong(
                    "proof", "is of a version that this release cannot read, or is damaged: " + e.getMessage());
        }
    }

    private static Roster parseRoster(JsonSection in) {
        Digest exchange = Digest.of(in.hex("exchange", Digest.BYTES));

        Roster roster = Roster.founding(
                in.text("name"),
                in.integer("diskGib", Roster.MIN_DISK_GIB, Roster.MAX_DISK_GIB, Roster.NO_DISK_STATED),
                in.sections("members", RosterFile::parseMember),
                in.sections("groups", group -> new Group(group.sections("nodes", PublicFiles::parseNode))));
        if (!roster.exchange().equals(exchange)) {
            throw in.wrong(
                    "exchange",
                    "is not the hash of these names and keys, so one of them has been changed. Only addresses may be"
                            + " edited. Get a fresh copy from a member you trust");
        }
        return roster;
    }

    static Member parseMember(JsonSection in) {
        return new Member(in.text("name"), new VerifyingKey(in.hex("authorityKey", VerifyingKey.BYTES)));
    }

    static ObjectNode toJson(Member member) {
        return JsonFile.newObject()
                .put("name", member.name())
                .put("authorityKey", member.authority().toString());
    }
}

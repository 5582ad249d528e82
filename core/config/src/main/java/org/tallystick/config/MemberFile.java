package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;

/**
 * All that a member tells the others in order to found an exchange with them. It holds no secret.
 *
 * @param nodes one for each group that it can host, in order
 */
public record MemberFile(Member member, List<NodeEntry> nodes) {
    /** For founders who state none. */
    public static final int USUAL_DISK_GIB = 1024;

    public MemberFile {
        nodes = List.copyOf(nodes);
        MalformedException.require(!nodes.isEmpty(), "a member needs a node");
    }

    public static MemberFile read(Path file) {
        return JsonFile.read(
                file,
                "member file",
                in -> new MemberFile(RosterFile.parseMember(in), in.sections("nodes", PublicFiles::parseNode)));
    }

    public void write(Path file) {
        ObjectNode json = RosterFile.toJson(member);
        ArrayNode list = json.putArray("nodes");
        nodes.forEach(node -> list.add(PublicFiles.toJson(node)));
        JsonFile.write(file, json);
    }

    /** How many groups every member has keys for. The smallest machine decides. */
    public static int groupsOfAll(List<MemberFile> files) {
        return files.stream().mapToInt(file -> file.nodes.size()).min().orElse(0);
    }

    /** Anyone may do this, and need not be trusted: the result counts for nothing until each member has signed it. */
    public static Roster assemble(String name, int diskGib, List<MemberFile> files) {
        if (files.size() < Group.MIN_SIZE || files.size() > Group.MAX_SIZE) {
            throw new ConfigException("An exchange needs 4 to 31 members, and " + files.size() + " were given.");
        }
        List<Group> groups = IntStream.range(0, groupsOfAll(files))
                .mapToObj(group -> new Group(
                        files.stream().map(file -> file.nodes.get(group)).toList()))
                .toList();
        return Roster.founding(
                name, diskGib, files.stream().map(MemberFile::member).toList(), groups);
    }

    /**
     * This member's number in the roster.
     *
     * @throws ConfigException unless the roster says of this member exactly what this file does, in each of its groups
     */
    public int placeIn(Roster roster) {
        int place = roster.memberNames().indexOf(member.name());
        if (place < 0) {
            throw misstated("it is not listed");
        }
        if (!roster.members().get(place).equals(member)) {
            throw misstated("it has another authority key");
        }
        List<NodeEntry> all = nodesOf(place, roster);
        if (all.size() > nodes.size()) {
            throw misstated("it has " + all.size() + " nodes, not " + nodes.size());
        }
        for (int group = 0; group < all.size(); group++) {
            NodeEntry listed = all.get(group);
            if (!listed.equals(nodes.get(group))) {
                throw misstated("its node in group " + group + " has other "
                        + (listed.keys().equals(nodes.get(group).keys()) ? "addresses" : "keys"));
            }
        }
        return place;
    }

    /** A roster's file has only the founding groups. But the change that admitted a newcomer lists its nodes in the added ones too. */
    private List<NodeEntry> nodesOf(int place, Roster roster) {
        var byGroup = new TreeMap<Integer, NodeEntry>();
        boolean isFounder = roster.isHeldByAFounder(place);
        for (Amendment amendment : roster.seatHistory().amendments()) {
            if (amendment.change().holder().name().equals(member.name())) {
                amendment.change().nodes().stream()
                        .filter(node -> !isFounder || node.group() < nodes.size())
                        .forEach(node -> byGroup.put(node.group(), node.entry()));
            }
        }
        for (int group = 0; group < roster.groups().size(); group++) {
            byGroup.put(group, roster.group(group).node(place));
        }
        if (byGroup.lastKey() >= byGroup.size()) {
            throw misstated("it has a node in group " + byGroup.lastKey() + ", but not in every earlier one");
        }
        return List.copyOf(byGroup.values());
    }

    private ConfigException misstated(String how) {
        return new ConfigException(
                "The roster misstates " + member.name() + ": " + how
                        + ". Do not sign or use it. Send your member file again to whoever assembled it, and tell the other members.");
    }
}

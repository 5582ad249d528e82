package org.tallystick.checker.receipt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Who held each seat with which keys, from the founding through some changes.
 *
 * @param groups each founding group's first signing keys, by member
 * @param changes the one at index i ended epoch i
 */
record RosterKeys(byte[] exchange, List<Holder> founders, List<List<byte[]>> groups, List<ProvenChange> changes) {
    record Holder(String name, byte[] authority) {}

    /** A group's first signing keys, in the order of the members of that generation. */
    record FirstKeys(int generation, List<byte[]> keys) {}

    record NodeKey(byte[] key, int fromEpoch, int throughEpoch) {
        boolean isRetired() {
            return throughEpoch < Integer.MAX_VALUE;
        }
    }

    /** Takes only the founding from the file, so that each receipt must prove the changes by itself. */
    static RosterKeys read(Path file) throws IOException {
        JsonNode roster = new ObjectMapper().readTree(file.toFile());
        var founding = new WireOutput().text(roster.required("name").asText());
        JsonNode members = roster.required("members");
        founding.u32(members.size());
        members.forEach(
                member -> founding.text(member.required("name").asText()).raw(hex(member, "authorityKey")));
        founding.u32(roster.required("groups").size());
        var groups = new ArrayList<List<byte[]>>();
        for (JsonNode group : roster.required("groups")) {
            var keys = new ArrayList<byte[]>();
            for (JsonNode node : group.required("nodes")) {
                keys.add(hex(node, "signingKey"));
                founding.raw(keys.getLast()).raw(hex(node, "agreementKey"));
            }
            groups.add(keys);
        }
        if (roster.has("diskGib")) {
            founding.u32(roster.get("diskGib").asInt());
        }
        byte[] exchange = hex(roster, "exchange");
        if (!Arrays.equals(exchange, WireOutput.hash(5, founding.bytes()))) {
            throw new IOException(file + " names an exchange that is not the hash of its members and keys.");
        }
        List<Holder> founders = members.valueStream()
                .map(member -> new Holder(member.required("name").asText(), hex(member, "authorityKey")))
                .toList();
        return new RosterKeys(exchange, founders, groups, List.of());
    }

    RosterKeys after(ProvenChange change) {
        return new RosterKeys(
                exchange,
                founders,
                groups,
                Stream.concat(changes.stream(), Stream.of(change)).toList());
    }

    int epoch() {
        return changes.size();
    }

    List<Integer> members() {
        return generations().getLast();
    }

    /** The seats that have a member in that epoch, rising. */
    List<Integer> membersIn(int epoch) {
        return generationsThrough(epoch).getLast();
    }

    int generationIn(int epoch) {
        return generationsThrough(epoch).size() - 1;
    }

    /** Vacant ones included. */
    int seats() {
        return changes.stream().mapToInt(change -> change.member() + 1).reduce(founders.size(), Math::max);
    }

    /** The members of each. A change begins one if it vacates a seat, or names one that had no member. */
    List<List<Integer>> generations() {
        return generationsThrough(epoch());
    }

    private List<List<Integer>> generationsThrough(int epoch) {
        var all = new ArrayList<List<Integer>>();
        all.add(IntStream.range(0, founders.size()).boxed().toList());
        for (ProvenChange change : changes.subList(0, Math.min(epoch, epoch()))) {
            var next = new ArrayList<>(all.getLast());
            if (change.vacates()) {
                next.remove(/* element */ (Integer) change.member());
                all.add(next);
            } else if (!next.contains(change.member())) {
                next.add(change.member());
                all.add(next);
            }
        }
        return all;
    }

    static int maxFaulty(int members) {
        return (members - 1) / 3;
    }

    static int quorum(int members) {
        return (members + maxFaulty(members)) / 2 + 1;
    }

    /** A batch is of the last epoch that had begun at its governance height, unless a recovery may have lost that height. */
    boolean allowsEpochOf(ReceiptHeader header) {
        long begun = changes.stream()
                .filter(change -> change.height() <= header.governanceHeight())
                .count();
        return header.epoch() == begun
                || (header.epoch() < begun && changes.get(header.epoch()).followsARecovery());
    }

    Holder holder(int member, int epoch) {
        List<ProvenChange> own = changesOf(member, epoch);
        return own.isEmpty() ? founders.get(member) : own.getLast().holder();
    }

    /** The authority keys whose credentials count for this seat. */
    List<byte[]> issuers(int member, int epoch) {
        var issuers = new ArrayList<>(foundingKeysOf(member));
        for (ProvenChange change : changesOf(member, epoch)) {
            if (!change.keepsCredentials()) {
                issuers.clear();
            }
            issuers.add(change.holder().authority());
        }
        return issuers;
    }

    /** True if a change of level 3 or later brought this key in, so that it may sign its member's name into credentials. */
    boolean signsItsName(int member, byte[] issuer) {
        for (ProvenChange change : changesOf(member, epoch())) {
            if (Arrays.equals(change.holder().authority(), issuer)) {
                return change.level() >= 3
                        && foundingKeysOf(member).stream().noneMatch(key -> Arrays.equals(key, issuer));
            }
        }
        return false;
    }

    /** None for a seat that was added. */
    private List<byte[]> foundingKeysOf(int member) {
        return founders.stream().skip(member).limit(1).map(Holder::authority).toList();
    }

    /** Every signing key that a node has had, oldest first. */
    List<NodeKey> nodeKeys(int group, int member, FirstKeys first) {
        var keys = new ArrayList<NodeKey>();
        int place = generations().get(first.generation()).indexOf(member);
        if (place >= 0) {
            keys.add(new NodeKey(first.keys().get(place), 0, Integer.MAX_VALUE));
        }
        for (ProvenChange change : changesOf(member, epoch())) {
            byte[] next = change.nodeKeys().get(group);
            if (change.vacates() && !keys.isEmpty()) {
                NodeKey retired = keys.removeLast();
                keys.add(new NodeKey(retired.key(), retired.fromEpoch(), change.epoch() - 1));
            } else if (next != null && keys.isEmpty()) {
                keys.add(new NodeKey(next, change.epoch(), Integer.MAX_VALUE));
            } else if (next != null && !Arrays.equals(next, keys.getLast().key())) {
                NodeKey retired = keys.removeLast();
                keys.add(new NodeKey(retired.key(), retired.fromEpoch(), change.epoch() - 1));
                keys.add(new NodeKey(next, change.epoch(), Integer.MAX_VALUE));
            }
        }
        return keys;
    }

    private List<ProvenChange> changesOf(int member, int throughEpoch) {
        return changes.stream()
                .limit(throughEpoch)
                .filter(change -> change.member() == member)
                .toList();
    }

    private static byte[] hex(JsonNode parent, String field) {
        return HexFormat.of().parseHex(parent.required(field).asText());
    }
}

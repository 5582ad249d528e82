package org.tallystick.checker.receipt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** What a verifier takes from a roster file: the members' names and authority keys, and each group's signing keys, by member. */
record RosterKeys(byte[] exchange, int epoch, List<String> names, List<byte[]> authorities, List<List<byte[]>> groups) {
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
        int epoch = roster.required("epoch").asInt();
        if (epoch == 0 && !Arrays.equals(exchange, WireOutput.hash(5, founding.bytes()))) {
            throw new IOException(file + " names an exchange that is not the hash of its members and keys.");
        }
        return new RosterKeys(
                exchange,
                epoch,
                members.valueStream()
                        .map(member -> member.required("name").asText())
                        .toList(),
                members.valueStream().map(member -> hex(member, "authorityKey")).toList(),
                groups);
    }

    int members() {
        return authorities.size();
    }

    int quorum() {
        return (members() + (members() - 1) / 3) / 2 + 1;
    }

    private static byte[] hex(JsonNode parent, String field) {
        return HexFormat.of().parseHex(parent.required(field).asText());
    }
}

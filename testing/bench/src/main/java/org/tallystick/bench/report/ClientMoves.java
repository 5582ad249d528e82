package org.tallystick.bench.report;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.MemberUse;

/** Which members the clients used, and when. A client whose library does not tell counts as using its home. */
final class ClientMoves {
    private final Map<String, List<MemberUse>> byClient;

    ClientMoves(List<MemberUse> uses) {
        byClient = uses.stream()
                .sorted(Comparator.comparingLong(MemberUse::atMicros))
                .collect(Collectors.groupingBy(MemberUse::client));
    }

    boolean usesAnyOf(BenchClients.Identity client, List<Integer> members, long atMicros) {
        var byGroup = new HashMap<Integer, Integer>();
        usesOf(client).stream()
                .filter(use -> use.atMicros() <= atMicros)
                .forEach(use -> byGroup.put(use.group(), use.member()));
        return byGroup.isEmpty()
                ? members.contains(client.home())
                : byGroup.values().stream().anyMatch(members::contains);
    }

    /** The first time after this one at which it used none of them. */
    OptionalLong leftAt(BenchClients.Identity client, List<Integer> members, long afterMicros) {
        return usesOf(client).stream()
                .mapToLong(MemberUse::atMicros)
                .filter(at -> at > afterMicros && !usesAnyOf(client, members, at))
                .findFirst();
    }

    /** How often it took another member of a group into use. */
    int countOf(BenchClients.Identity client) {
        var byGroup = new HashMap<Integer, Integer>();
        int moves = 0;
        for (MemberUse use : usesOf(client)) {
            Integer before = byGroup.put(use.group(), use.member());
            moves += before != null && before != use.member() ? 1 : 0;
        }
        return moves;
    }

    private List<MemberUse> usesOf(BenchClients.Identity client) {
        return byClient.getOrDefault(client.name(), List.of());
    }
}

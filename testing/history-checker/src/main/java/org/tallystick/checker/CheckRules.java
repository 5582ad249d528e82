package org.tallystick.checker;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the checker must know about a run, beyond its history.
 *
 * @param readBackMembers the honest members, each of which must have been read back in full
 * @param patience a send is owed an answer once it has waited this long with no more than f members faulty
 * @param retention messages sent this long before the end may be reported as deleted; null keeps them forever
 * @param roster the roster file to check receipts against; needed if any were recorded
 */
public record CheckRules(
        int members,
        Set<Integer> readBackMembers,
        Duration patience,
        @Nullable Duration retention,
        @Nullable Path roster) {
    public CheckRules {
        readBackMembers = Set.copyOf(readBackMembers);
    }

    /** All members are read back, patience is 30 seconds, and nothing may be deleted. */
    public static CheckRules forMembers(int members) {
        var all = Set.copyOf(IntStream.range(0, members).boxed().toList());
        return new CheckRules(members, all, Duration.ofSeconds(30), null, null);
    }

    public CheckRules withReadBackFrom(Set<Integer> honest) {
        return new CheckRules(members, honest, patience, retention, roster);
    }

    public CheckRules withPatience(Duration limit) {
        return new CheckRules(members, readBackMembers, limit, retention, roster);
    }

    public CheckRules withRetention(Duration age) {
        return new CheckRules(members, readBackMembers, patience, age, roster);
    }

    public CheckRules withRoster(Path file) {
        return new CheckRules(members, readBackMembers, patience, retention, file);
    }

    int faultsTolerated() {
        return (members - 1) / 3;
    }

    int quorum() {
        return (members + faultsTolerated()) / 2 + 1;
    }
}

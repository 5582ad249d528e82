package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.PublisherId;

/** Numbers publishers in the order first certified, so that each ID is held and saved once for all partitions. */
final class PublisherNumbers {
    private final List<PublisherId> byNumber = new ArrayList<>();
    private final Map<PublisherId, Integer> numbers = new HashMap<>();

    // In front of the map, whose nodes and boxes would cost each slice two more cache misses.
    private @Nullable PublisherId[] recent = new PublisherId[16];
    private int[] recentNumbers = new int[recent.length];

    @SuppressWarnings(
            "ReferenceEquality") // Decoding nearly always gives the same object, and otherwise equals decides.
    int assign(PublisherId publisher) {
        if (recent.length < 4 * byNumber.size()) {
            recent = new PublisherId[2 * recent.length];
            recentNumbers = new int[recent.length];
        }
        int slot = (publisher.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(recent.length - 1);
        // Two places for each, or a few busy publishers would keep pushing each other out.
        if (recent[slot] != publisher
                && ((recent[slot ^ 1] == publisher) || (recent[slot] != null && recent[slot ^ 1] == null))) {
            slot ^= 1;
        }
        if (!publisher.equals(recent[slot])) {
            recent[slot] = publisher;
            recentNumbers[slot] = lookUpOrAdd(publisher);
        }
        return recentNumbers[slot];
    }

    private int lookUpOrAdd(PublisherId publisher) {
        Integer number = numbers.get(publisher);
        if (number != null) {
            return number;
        }
        numbers.put(publisher, byNumber.size());
        byNumber.add(publisher);
        return byNumber.size() - 1;
    }

    /** -1 if the publisher is unknown. */
    int find(PublisherId publisher) {
        return numbers.getOrDefault(publisher, -1);
    }

    PublisherId named(int number) {
        return byNumber.get(number);
    }

    List<PublisherId> all() {
        return List.copyOf(byNumber);
    }
}

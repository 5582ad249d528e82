package org.tallystick.storage.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.ledger.log.PublisherId;

/** Numbers publishers in the order first certified, so that each ID is held and saved once for all partitions. */
final class PublisherNumbers {
    private final List<PublisherId> byNumber = new ArrayList<>();
    private final Map<PublisherId, Integer> numbers = new HashMap<>();

    int assign(PublisherId publisher) {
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

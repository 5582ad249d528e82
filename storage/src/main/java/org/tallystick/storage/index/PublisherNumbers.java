package org.tallystick.storage.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.storage.device.KeyValueStore;

/** Numbers publishers in the order first certified, so that the index spends 4 bytes on one instead of 80 or more. */
final class PublisherNumbers {
    private final List<PublisherId> byNumber = new ArrayList<>();
    private final Map<PublisherId, Integer> numbers = new HashMap<>();
    private int saved;

    void load(List<PublisherId> inOrder) {
        inOrder.forEach(this::assign);
        saved = byNumber.size();
    }

    int assign(PublisherId publisher) {
        Integer number = numbers.get(publisher);
        if (number != null) {
            return number;
        }
        numbers.put(publisher, byNumber.size());
        byNumber.add(publisher);
        return byNumber.size() - 1;
    }

    @Nullable
    Integer find(PublisherId publisher) {
        return numbers.get(publisher);
    }

    PublisherId named(int number) {
        return byNumber.get(number);
    }

    int count() {
        return byNumber.size();
    }

    void saveNew(List<KeyValueStore.Entry> entries) {
        for (; saved < byNumber.size(); saved++) {
            entries.add(Tables.entry(Table.PUBLISHERS.key(saved), byNumber.get(saved)));
        }
    }
}

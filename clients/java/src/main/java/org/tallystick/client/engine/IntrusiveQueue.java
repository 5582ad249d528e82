package org.tallystick.client.engine;

import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A queue whose items can leave from anywhere. The links are in the items, so it allocates and hashes nothing, and an
 * item can be in one line only. A mostly idle client pays a cache miss for every object that it touches.
 */
final class IntrusiveQueue<T extends IntrusiveQueue.Item<T>> extends AbstractCollection<T> {
    abstract static class Item<T extends Item<T>> {
        @Nullable
        T ahead;

        @Nullable
        T behind;

        boolean isInLine;
    }

    private @Nullable T first;
    private @Nullable T last;
    private int size;

    /** Returns false, and leaves it in its place, if it is in the line already. */
    @Override
    public boolean add(T item) {
        if (item.isInLine) {
            return false;
        }
        item.isInLine = true;
        item.ahead = last;
        if (last == null) {
            first = item;
        } else {
            last.behind = item;
        }
        last = item;
        size++;
        return true;
    }

    /** Returns whether it was in the line. */
    boolean leave(T item) {
        if (!item.isInLine) {
            return false;
        }
        if (item.ahead == null) {
            first = item.behind;
        } else {
            item.ahead.behind = item.behind;
        }
        if (item.behind == null) {
            last = item.ahead;
        } else {
            item.behind.ahead = item.ahead;
        }
        item.ahead = null;
        item.behind = null;
        item.isInLine = false;
        size--;
        return true;
    }

    @Nullable
    T first() {
        return first;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void clear() {
        while (first != null) {
            leave(first);
        }
    }

    @Override
    public Iterator<T> iterator() {
        return new Iterator<>() {
            private @Nullable T next = first;

            @Override
            public boolean hasNext() {
                return next != null;
            }

            @Override
            public T next() {
                T item = next;
                if (item == null) {
                    throw new NoSuchElementException();
                }
                next = item.behind;
                return item;
            }
        };
    }
}

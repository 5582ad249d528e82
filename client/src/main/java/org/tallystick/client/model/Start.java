package org.tallystick.client.model;

/** Where a subscriber starts reading a partition. A saved {@link Position} is one too. */
public sealed interface Start permits Start.Offset, Start.End, Position {
    /** An offset that the log has not reached yet is waited for. */
    record Offset(long offset) implements Start {
        public Offset {
            if (offset >>> 61 != 0) {
                throw new IllegalArgumentException(offset + " is not an offset");
            }
        }
    }

    record End() implements Start {}

    static Start beginning() {
        return new Offset(0);
    }

    static Start offset(long offset) {
        return new Offset(offset);
    }

    /** After the newest message that any member can prove. */
    static Start end() {
        return new End();
    }
}

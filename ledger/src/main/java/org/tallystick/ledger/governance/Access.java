package org.tallystick.ledger.governance;

/** Who may publish to a topic, and whom honest nodes let read it. Every member's node holds the payloads regardless. */
public record Access(Audience publishers, Audience readers) {
    public static final Access OPEN = new Access(Audience.EVERYONE, Audience.EVERYONE);
    public static final Access CLOSED = new Access(Audience.NOBODY, Audience.NOBODY);

    public Audience of(Right right) {
        return right == Right.PUBLISH ? publishers : readers;
    }

    public Access with(Right right, Audience audience) {
        return right == Right.PUBLISH ? new Access(audience, readers) : new Access(publishers, audience);
    }
}

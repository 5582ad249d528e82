package org.tallystick.ledger.governance;

/** Who may publish to a topic, and whom honest nodes let read it. Every member's node holds the payloads regardless. */
public record Access(AppSet publishers, AppSet readers) {
    public static final Access OPEN = new Access(AppSet.EVERYONE, AppSet.EVERYONE);
    public static final Access CLOSED = new Access(AppSet.NOBODY, AppSet.NOBODY);

    public AppSet of(Right right) {
        return right == Right.PUBLISH ? publishers : readers;
    }

    public Access with(Right right, AppSet appSet) {
        return right == Right.PUBLISH ? new Access(appSet, readers) : new Access(publishers, appSet);
    }
}

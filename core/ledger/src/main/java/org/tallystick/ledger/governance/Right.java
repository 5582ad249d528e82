package org.tallystick.ledger.governance;

/** What an app may be allowed to do with a topic. */
public enum Right {
    PUBLISH("publishers", "publish to"),
    READ("readers", "read");

    private final String holders;
    private final String verb;

    Right(String holders, String verb) {
        this.holders = holders;
        this.verb = verb;
    }

    public String holders() {
        return holders;
    }

    public String verb() {
        return verb;
    }
}

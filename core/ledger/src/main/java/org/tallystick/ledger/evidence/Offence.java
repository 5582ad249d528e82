package org.tallystick.ledger.evidence;

/** The ways in which two votes can conflict. */
public enum Offence {
    FORK("fork", "attested two histories that exclude each other"),
    DOUBLE_VOTE("double-vote", "voted for two batches at one height in one view"),
    TWO_PROPOSALS("two-proposals", "backed two batches at one height in a view in which only it could propose");

    private final String label;
    private final String deed;

    Offence(String label, String deed) {
        this.label = label;
        this.deed = deed;
    }

    /** As in docs/reference/formats.md. */
    public String label() {
        return label;
    }

    /** The rest of a sentence that begins with the culprits' names. */
    public String deed() {
        return deed;
    }
}

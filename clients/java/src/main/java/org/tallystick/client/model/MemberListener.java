package org.tallystick.client.model;

import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.wire.Standing;

/** Hears which member the client uses, and why that changes. It is called on the client's thread and must not block. */
public interface MemberListener {
    MemberListener NONE = change -> {};

    void onLeft(MemberChange change);

    /**
     * The client now uses this member, or its standing has changed. {@link Standing#CUT_OFF} means that no better member
     * was found: reads are possibly stale, and publishes wait.
     */
    default void onUsing(int group, int member, Standing standing) {}

    /** More members than may lie have refused this library's release, so nothing will work until it or they are upgraded. */
    default void onOtherRelease(String advice) {
        System.getLogger(MemberListener.class.getName()).log(System.Logger.Level.WARNING, advice);
    }

    /** For some seconds no node has handed out a key that a reader needs, and it goes on waiting. Each key is reported once. */
    default void onAwaitingKey(String why) {
        System.getLogger(MemberListener.class.getName()).log(System.Logger.Level.WARNING, why);
    }

    /** A mirror has failed, or what it holds of a gap is of no use. The messages come from another, or from the members if they have them. */
    default void onMirrorFailed(String why) {
        System.getLogger(MemberListener.class.getName()).log(System.Logger.Level.WARNING, why);
    }

    /**
     * Members have signed two histories of a partition, which takes more liars than the exchange tolerates. The client passes
     * the evidence to every member. Save {@link ProvenOffence#toFile} too: it needs none of them.
     */
    default void onEvidence(ProvenOffence found) {}
}

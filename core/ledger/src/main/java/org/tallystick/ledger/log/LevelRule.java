package org.tallystick.ledger.log;

import org.tallystick.ledger.roster.AppId;

/**
 * The rules that hold only from a {@link FormatLevel} on. Old logs are replayed for ever, so code asks for a rule by its name, with the
 * level of the batch that it judges. A command that a level has added states that level itself.
 */
public enum LevelRule {
    /** A member can assign rows to its apps beyond the budget. */
    ASSIGNED_ROWS(FormatLevel.SECOND),

    /** An app can ask for a topic to be deleted. */
    DELETION_REQUESTS(FormatLevel.SECOND),

    /** A limit by size needs a least age where other members may publish. */
    SHARED_TOPICS_NEED_A_LEAST_AGE(FormatLevel.SECOND),

    /** A topic's name may not resemble another member's namespace. */
    LOOKALIKE_NAMES_ARE_CLOSED(FormatLevel.SECOND),

    /** The log holds the keys of encrypted topics. */
    ENCRYPTED_TOPICS(FormatLevel.SECOND),

    /** No single leap of the clocks ages a record by more than a stride. */
    AGEING_IN_STRIDES(FormatLevel.SECOND),

    /** A checkpoint is due after each mebibyte of records. */
    FINE_MARKS(FormatLevel.THIRD),

    /** A member is not charged for what an earlier holder of its seat has published. */
    HOLDERS_PAY_FOR_THEIR_OWN(FormatLevel.THIRD),

    /** A session's last bits say whether its start was witnessed twice. Before, they were random. */
    SESSIONS_SHOW_DOUBT(FormatLevel.THIRD),

    /** A change of the roster can be rejected until it is enacted. */
    APPROVED_CHANGES_TAKE_REJECTIONS(FormatLevel.THIRD),

    /** No later holder of its seat can withdraw a proposal. */
    ONLY_THE_PROPOSER_WITHDRAWS(FormatLevel.THIRD),

    /** A charter has no effect if a change of the roster has named one of its keys, or while a replacement is pending. */
    CHARTERS_BRING_NO_KEY_BACK(FormatLevel.THIRD),

    /** An authority key that a change brings in signs its member's name into credentials. */
    CREDENTIALS_NAME_THEIR_MEMBER(FormatLevel.THIRD),

    /** A pending change of a present member's seat closes no names. */
    PENDING_KEYS_CLOSE_NO_NAMES(FormatLevel.THIRD),

    /** A member can always create its registers, and nobody can put them on terms that lose positions. */
    PROTECTED_REGISTERS(FormatLevel.THIRD),

    /** Nodes hand out a chain of keys, which each revocation moves on, and no profile holds its member's secret. */
    CHAINED_KEYS(FormatLevel.FOURTH),
    /** A node signs its word on how far a topic has come, if its connection is of this level. */
    TOPIC_ENDS(FormatLevel.FOURTH),

    /** A credential can be a guest's, and a member can grant its guests rights. */
    GUESTS(FormatLevel.FOURTH),

    /** A guest's credential can renew an earlier one, and go on with its sequence numbers. */
    GUESTS_RENEW(FormatLevel.FIFTH),

    /** When a topic passes to a member, the grants that its guests could not use there end. */
    HEIRS_LOSE_VOID_GRANTS(FormatLevel.FIFTH),

    /** A guest's excerpt says when each group's last recovery was recorded. */
    EXCERPTS_DATE_RECOVERIES(FormatLevel.FIFTH),

    /** An encrypted topic keeps its partitions in a secret order. */
    SECRET_ORDER_OF_PARTITIONS(FormatLevel.FOURTH),

    /** An authority's share of the governance log grows with the number of groups. */
    SHARES_FIT_THE_GROUPS(FormatLevel.FOURTH),

    /** A node that is catching up tells its peers where each gap ends. */
    QUERIES_END_WITH_THE_GAP(FormatLevel.FOURTH),

    /** To Kafka's clients, a record's offset bears the mark of the last recovery before it. */
    KAFKA_OFFSETS_JUMP(FormatLevel.FOURTH),

    /** A recovery's report says if its folder rests on cold history. */
    REPORTS_SHOW_THEIR_FOLDER(FormatLevel.FOURTH),

    /** A change of the roster can add a seat, or vacate one. */
    ADDED_SEATS(FormatLevel.FOURTH);

    private final int since;

    LevelRule(int since) {
        this.since = since;
    }

    /** Whether that level has this kind of app. The nodes of an earlier one would find it malformed. */
    public static boolean isKnownAt(int level, AppId app) {
        return !app.isGuest() || (app.isRenewal() ? GUESTS_RENEW : GUESTS).holdsAt(level);
    }

    public boolean holdsAt(int level) {
        return level >= since;
    }
}

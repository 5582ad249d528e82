package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.log.Retention;

/**
 * A named list of partitions. Their IDs are final once a checkpoint has placed the topic. They are then unique in the exchange and
 * never reused, not even if a recovery loses the topic.
 *
 * @param placements a growth is among them only once a checkpoint has placed it
 * @param createdAtHeight the height of the governance batch that created it
 * @param checksSignatures see {@link CreateTopic}
 * @param isCompacted likewise
 * @param creator the name of its first owner. Only that member ever hands out the keys of an encrypted topic
 * @param owner the name of the member that it counts against. It is the creator, unless that has left
 * @param isDeleted if so, it is closed to all and keeps nothing. Its name stays taken for ever.
 */
public record Topic(
        String name,
        List<Placement> placements,
        long createdAtHeight,
        Retention retention,
        boolean checksSignatures,
        boolean isCompacted,

        String creator,
        String owner,
        Access access,
        boolean isDeleted)
        implements TopicLayout {
    public Topic {
        placements = List.copyOf(placements);
    }

    /** True unless its name is in its creator's namespace. Others rely on such a topic as on their own, so the owner has no say of its own. */
    public boolean isCommon() {
        return !name.startsWith(creator + ".");
    }

    /** Its terms in words, such as "3 partitions and retention 30d, for the publishers customs and the readers customs". */
    public String terms() {
        return partitionCount() + (partitionCount() == 1 ? " partition" : " partitions") + " and retention "
                + Amounts.of(retention) + (checksSignatures ? " (all signatures checked)" : "")
                + (isCompacted ? " (marked as compacted)" : "") + (isEncrypted() ? " (encrypted)" : "")
                + (groups().size() > 1 ? ", in " + groups().size() + " groups" : "")
                + ", for the publishers " + access.publishers() + " and the readers " + access.readers();
    }

    /** Advice for an app that lacks this right. The quorum is given in words. */
    public String howToGet(Right right, String quorum) {
        return right == Right.READ && isEncrypted()
                ? "Only " + creator + " can grant that, with `tally topic readers`."
                : quorum + " can grant that. Any member can propose it with `tally propose access`.";
    }

    @Override
    public Topic withPlacements(List<Placement> others) {
        return with(others, retention, access, isDeleted);
    }

    public Topic with(Access changed) {
        return with(placements, retention, changed, isDeleted);
    }

    Topic with(Retention changed) {
        return with(placements, changed, access, isDeleted);
    }

    Topic passedTo(String heir) {
        return new Topic(
                name,
                placements,
                createdAtHeight,
                retention,
                checksSignatures,
                isCompacted,
                creator,
                heir,
                access,
                isDeleted);
    }

    Topic deleted() {
        return with(placements, Retention.SHORTEST, Access.CLOSED, true);
    }

    private Topic with(List<Placement> layout, Retention kept, Access rights, boolean isGone) {
        return new Topic(
                name, layout, createdAtHeight, kept, checksSignatures, isCompacted, creator, owner, rights, isGone);
    }
}

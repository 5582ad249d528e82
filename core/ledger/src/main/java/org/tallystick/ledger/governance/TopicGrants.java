package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Map;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.roster.Roster;

/**
 * All that the governance log says about one encrypted topic's keys, as of one moment. Nothing in it has been judged for trust.
 *
 * @param hasSecretOrder whether it was created at level 4 or later. Its first grant could not say so, since a recovery can lose that and keep the messages
 * @param grants oldest first
 */
public record TopicGrants(Topic topic, boolean hasSecretOrder, Members members, List<Grant> grants) {
    /**
     * What does not depend on the topic.
     *
     * @param announcements by member, oldest first, and at most one for each of its authority keys
     * @param endings by member, in how many batches it has revoked credentials or had them voided
     */
    public record Members(
            Roster roster,
            int recovery,
            int level,
            Map<String, List<KeyAnnouncement>> announcements,
            Map<String, Long> endings) {
        public List<KeyAnnouncement> announcementsOf(String member) {
            return announcements.getOrDefault(member, List.of());
        }

        /** Whether the topic with this first partition was created after the last recovery, which then has lost none of its grants. */
        public boolean isSinceTheLastRecovery(int topic) {
            return topic > recovery * TopicTable.IDS_PER_RECOVERY;
        }

        /** Of the members that the grant is wrapped for. Only their apps can have its keys. */
        long endingsAmong(KeyGrant.Terms terms) {
            return terms.holders().stream()
                    .mapToLong(member -> endings.getOrDefault(member, 0L))
                    .sum();
        }
    }

    /**
     * @param before the members when it was logged
     * @param step how many endings its holders have had since, up to the next grant. It may lie beyond the chain's end
     */
    public record Grant(KeyGrant signed, Members before, long step) {
        public KeyGrant.Terms terms() {
            return signed.terms();
        }

        /** The key that publishers seal under, or the last that they did. */
        public TopicKeyId presentKey() {
            TopicKeyId first = terms().keyId();
            return first.at((int) Math.min(step, first.version().lastStep));
        }

        /** Whether an app whose credential has ended may hold the chain's last key. */
        public boolean isUsedUp() {
            return step > presentKey().step();
        }

        Grant asOf(Members now) {
            return terms().keyId().version() == TopicKeyId.Version.SINGLE
                    ? this
                    : new Grant(signed, before, now.endingsAmong(terms()) - before.endingsAmong(terms()));
        }
    }

    /** Whether an app of that member would get the same keys from both. */
    public boolean givesTheSameKeysAs(TopicGrants other, String member) {
        return members.recovery == other.members.recovery
                && members.roster.memberNames().equals(other.members.roster.memberNames())
                && members.announcementsOf(topic.creator()).equals(other.members.announcementsOf(topic.creator()))
                && members.announcementsOf(member).equals(other.members.announcementsOf(member))
                && progress().equals(other.progress());
    }

    private List<Map.Entry<Signature, Long>> progress() {
        return grants.stream()
                .map(grant -> Map.entry(grant.signed.signature(), grant.step))
                .toList();
    }
}

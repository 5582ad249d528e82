package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.GroupTree;

/** What a motion's changes would do to the catalog as it stands, and who can grant them. */
public record MotionEffect(List<ChangeEffect> effects, int quorum, int members) {
    public static MotionEffect of(List<Change> changes, Catalog catalog) {
        Group group = catalog.roster().group(GroupTree.ROOT);
        return new MotionEffect(
                changes.stream().map(change -> effectOf(change, catalog)).toList(),
                changes.stream().anyMatch(Change::needsAllMembers) ? group.memberCount() : group.quorum(),
                group.memberCount());
    }

    private static ChangeEffect effectOf(Change change, Catalog catalog) {
        return change.level() > catalog.level()
                ? ChangeEffect.impossible("the exchange has yet to reach level " + change.level() + " of the formats")
                : change.effectOn(catalog);
    }

    /** Why no number of votes can bring it about, or null. */
    public @Nullable String objection() {
        return effects.stream()
                .map(ChangeEffect::objection)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    public List<Difference> differences() {
        return effects.stream()
                .flatMap(changeEffect -> changeEffect.differences().stream())
                .toList();
    }

    /** The members who can grant it without a quorum, all together. Empty if some change takes a quorum. */
    public List<String> owners() {
        List<@Nullable String> owners =
                effects.stream().map(ChangeEffect::ownAffairOf).distinct().toList();
        return owners.stream().anyMatch(Objects::isNull)
                ? List.of()
                : owners.stream().map(Objects::requireNonNull).toList();
    }

    boolean passesWith(List<String> approvers) {
        return approvers.size() >= quorum || (!owners().isEmpty() && approvers.containsAll(owners()));
    }

    /** Such as "customs, or 5 of the 7 members". */
    public String whoCanGrant() {
        String many = quorum + " of the " + members + " members";
        return owners().isEmpty() ? many : String.join(" with ", owners()) + ", or " + many;
    }
}

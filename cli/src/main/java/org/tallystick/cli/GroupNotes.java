package org.tallystick.cli;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.ledger.roster.Roster;

/** Sentences about groups, for stderr. In a summary, groups of which the same is to be said share a line. */
final class GroupNotes {
    private final boolean hasSeveralGroups;
    private final boolean isSummary;
    private final Map<String, List<Integer>> groupsByNote = new LinkedHashMap<>();

    GroupNotes(Roster roster, boolean isSummary) {
        this.isSummary = isSummary;
        this.hasSeveralGroups = roster.groups().size() > 1;
    }

    /** By rising group. */
    void add(int group, String note) {
        groupsByNote.computeIfAbsent(note, _ -> new ArrayList<>()).add(group);
        if (!isSummary) {
            print();
        }
    }

    /** Prints those that were added since the last call. */
    void print() {
        groupsByNote.forEach((note, groups) -> {
            String subject = (groups.size() == 1 ? "Group " : "Groups ") + StatusTables.rangesOf(groups) + ": ";
            System.err.println(hasSeveralGroups ? subject + note : note);
        });
        groupsByNote.clear();
    }
}

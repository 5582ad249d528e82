package org.tallystick.ledger.roster;

import java.util.ArrayList;
import java.util.List;

/**
 * How the governance log spreads. Group 0 orders it, and every other group reads it from its parent. So a node has the
 * same few neighbours however many groups there are, and a new group is always a leaf.
 */
public final class GroupTree {
    public static final int ROOT = 0;
    /** A thousand groups are then at most five steps from the root. */
    public static final int MAX_CHILDREN = 4;

    private GroupTree() {}

    public static int parentOf(int group) {
        if (group <= ROOT) {
            throw new IllegalArgumentException("Group " + group + " has no parent");
        }
        return (group - 1) / MAX_CHILDREN;
    }

    /** They are the groups from 1 up to that number. */
    public static int childrenOfRoot(int groups) {
        return Math.min(groups - 1, MAX_CHILDREN);
    }

    /** Its parent first, and the root last. */
    public static List<Integer> ancestorsOf(int group) {
        var ancestors = new ArrayList<Integer>();
        for (int below = group; below > ROOT; below = parentOf(below)) {
            ancestors.add(parentOf(below));
        }
        return ancestors;
    }

    public static boolean isChild(int group, int ofParent) {
        return group > ROOT && parentOf(group) == ofParent;
    }
}

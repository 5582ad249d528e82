package org.tallystick.consensus.catchup;

import java.util.Arrays;
import java.util.List;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.roster.GroupTree;

/**
 * Which groups a node asks for the governance log: its parent, and the next ancestor too for as long as all nearer ones are silent. So
 * a group that is down cuts off none below it. One that answers is relied on even if it is itself cut off, since it asks further up in
 * its turn. Otherwise an outage of group 0 would bring every node of the exchange to the same few groups.
 */
final class Ancestors {
    private final Environment env;
    private final long silenceMicros;
    private final List<Integer> groups;
    /** By place in {@link #groups} and by member: when it last answered, or last had no question to answer. */
    private final long[][] heardAt;

    private int askedCount = 1;
    private long steppedAt = Clock.NEVER;

    Ancestors(Environment env, long silenceMicros) {
        this.env = env;
        this.silenceMicros = silenceMicros;
        groups = GroupTree.ancestorsOf(env.seat().groupId());
        heardAt = new long[groups.size()][env.seat().size()];
    }

    void ask(int member, ParentQuestion question) {
        for (int i = 0; i < askedCount && env.seat().roster().hasSeat(member); i++) {
            env.effects().askAncestor(groups.get(i), member, question);
        }
    }

    void onAnswer(int group, int member) {
        heardAt[groups.indexOf(group)][member] = env.now();
    }

    /** Once for each heartbeat. */
    void step() {
        int firstUnasked = env.since(steppedAt) > silenceMicros / 2 ? 0 : askedCount;
        steppedAt = env.now();
        for (int i = firstUnasked; i < groups.size(); i++) {
            Arrays.fill(heardAt[i], env.now());
        }
        askedCount = 1;
        while (askedCount < groups.size() && isSilent(heardAt[askedCount - 1])) {
            askedCount++;
        }
    }

    /** It goes by a quorum, so f liars can make a group seem neither dead nor alive. */
    private boolean isSilent(long[] byMember) {
        return env.seat()
                        .seats()
                        .filter(member -> env.since(byMember[member]) < silenceMicros)
                        .count()
                < env.seat().quorum();
    }
}

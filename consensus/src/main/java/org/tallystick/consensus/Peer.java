package org.tallystick.consensus;

import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;

/** What this replica knows of one other node. */
final class Peer {
    /** The peer says that it has {@code latest}. It has said for some time that it has {@code height}. */
    static final class Claim {
        long height;
        long since;
        long latest;
    }

    final int member;

    long heardAt = Context.NEVER;
    long boot;
    long heartbeatNumber;
    boolean saysFit;
    long saidFitAt = Context.NEVER;
    /** Since when it has been fit and deposed nowhere. */
    long wellSince;

    /** True while every height that it has announced is known here. */
    boolean isSurveyed;

    boolean wantsSurvey;
    /** What it held when contact began and this replica still lacks. Null until it has said. */
    @Nullable
    List<Height> head;

    /** By partition, where it says that it is ahead of this replica. */
    final LinkedHashMap<Integer, Claim> claims = new LinkedHashMap<>();

    private @Nullable Signed<Statement.Progress> latest;
    private @Nullable Signed<Statement.Progress> latestOfEarlierBoot;

    Peer(int member) {
        this.member = member;
    }

    boolean isCaughtUpWith() {
        return head != null && head.isEmpty();
    }

    /** After a silence or a restart, nothing that it said before describes it. */
    void loseTouch() {
        isSurveyed = false;
        head = null;
        claims.clear();
    }

    /** Returns true if it is the highest counter yet. */
    boolean witness(Signed<Statement.Progress> progress) {
        if (latest != null
                && progress.statement().counter() <= latest.statement().counter()) {
            return false;
        }
        if (latest != null && latest.statement().boot() != progress.statement().boot()) {
            latestOfEarlierBoot = latest;
        }
        latest = progress;
        return true;
    }

    @Nullable
    Signed<Statement.Progress> lastSeenBeforeThisBoot() {
        return latest != null && latest.statement().boot() != boot ? latest : latestOfEarlierBoot;
    }
}

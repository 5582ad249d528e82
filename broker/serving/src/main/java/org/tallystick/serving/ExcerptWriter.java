package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.GuestExcerpt;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Works out one {@link GuestExcerpt}, all at one governance height. It is made on the shard's thread, and used on one that reads the disk. */
final class ExcerptWriter {
    private final Permissions permissions;
    private final PlacementIndex placements;
    private final String member;
    private final AppId app;
    private final boolean isExpired;

    ExcerptWriter(Session session) {
        permissions = session.shard.permissions;
        placements = session.shard.placements;
        member = session.member;
        app = session.app;
        isExpired = session.isExpired();
    }

    /** It is marked as possibly stale while one of the guest's topics waits for the checkpoint that places it. */
    ToClient.Excerpt answer(ToNode.ExcerptQuery query, LogReader log, SessionReads.Reach reach) {
        Permissions.LogState state = permissions.state();
        long height = state.height();
        CertifiedCheckpoint stating = log.governanceCheckpoint().orElse(null);
        long revokedAt = permissions.revokedAt(member, app);
        boolean hasEnded = isExpired || revokedAt <= height;
        boolean possiblyStale = reach.possiblyStale() || height < reach.height();
        var topics = new ArrayList<Topic>();
        var paths = new ArrayList<InclusionProof>();

        for (String name : hasEnded ? List.<String>of() : permissions.guests().topicsOf(member, app.name(), height)) {
            TopicHistory history = placements.historyOf(name).orElse(null);
            Topic topic = history == null ? null : asSeenByTheGuest(history, height);
            if (topic == null) {
                possiblyStale |= state.hasUnplacedTopics();
            } else if (!topic.access().equals(Access.CLOSED)) {
                int count = topic.placements().size();
                List<PlacementProof> proofs = stating == null ? List.of() : placements.prove(name, stating);
                if (proofs.size() < count) {
                    possiblyStale = true;
                    continue;
                }
                topics.add(topic);
                proofs.subList(0, count).forEach(proof -> paths.add(proof.path()));
            }
        }
        Roster roster = state.roster();
        List<Charter> charters = IntStream.range(
                        roster.foundingGroups(), roster.groups().size())
                .mapToObj(group -> Objects.requireNonNull(roster.charterOf(group)))
                .toList();
        List<GuestExcerpt.Revocation> revocations = revokedAt <= height
                ? List.of(new GuestExcerpt.Revocation(
                        new Revoke(member, app.name(), app.keys().signing()), revokedAt, 0))
                : permissions.guests().revocationsOf(member, app.name(), height);
        var excerpt = new GuestExcerpt(
                isExpired, state.recovery(), state.grownAtHeight(), topics, revocations, charters, state.recoveries());
        return new ToClient.Excerpt(
                query.id(), height, excerpt, topics.isEmpty() ? null : stating, paths, possiblyStale);
    }

    /** Its lists would name the members' apps. */
    private Topic asSeenByTheGuest(TopicHistory history, long height) {
        Access access = Access.CLOSED;
        for (Right right : Right.values()) {
            if (permissions.guests().allows(member, app.name(), history, right, height)) {
                access = access.with(right, AppSet.of(member + "/" + app.name()));
            }
        }
        return history.at(height).with(access);
    }
}

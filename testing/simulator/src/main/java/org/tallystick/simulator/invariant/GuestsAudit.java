package org.tallystick.simulator.invariant;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.tallystick.ledger.governance.AllowGuests;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetGuestRight;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Works out guests' rights from the members' decisions, without the product's table of them, and checks what honest code tells a guest. */
public final class GuestsAudit {
    private final World world;
    private final Supplier<Catalog> latest;

    /** Even one that a recovery has lost was once in force. */
    private final Set<SetGuestRight> everProposed = new HashSet<>();

    GuestsAudit(World world, Supplier<Catalog> latest) {
        this.world = world;
        this.latest = latest;
    }

    public void onProposed(Change change) {
        if (change instanceof SetGuestRight grant) {
            everProposed.add(grant);
        }
    }

    /** No run has two motions about one right under way at a time, so their numbers give their order. */
    boolean mayPublish(AppId guest, int partition, long height) {
        Catalog catalog = latest.get();
        Topic topic =
                catalog.historyOf(partition).map(history -> history.at(height)).orElse(null);
        if (topic == null) {
            return false;
        }
        String member = catalog.roster().memberName(guest.member());
        boolean isGranted = false;
        boolean areAllowed = false;
        for (Decision decision : catalog.decisions().all()) {
            if (decision.state() == Decision.State.ENACTED && decision.height() <= height) {
                for (Change change : decision.motion().changes()) {
                    if (change instanceof SetGuestRight set
                            && set.equals(new SetGuestRight(
                                    member, guest.name(), topic.name(), Right.PUBLISH, set.isGranted()))) {
                        isGranted = set.isGranted();
                    } else if (change instanceof AllowGuests(String name, boolean allowed)
                            && name.equals(topic.name())) {
                        areAllowed = allowed;
                    }
                }
            }
        }
        return isGranted
                && (areAllowed || topic.owner().equals(member))
                && (topic.access().publishers().isEveryone()
                        || topic.access().publishers().members().anyMatch(member::equals));
    }

    /** Call it for all that a node says to a guest, before any lie is made of it. */
    public void onTold(AppId guest, ToClient answer) {
        boolean isItsOwn = switch (answer) {
            case ToClient.Deliver deliver -> mayRead(guest, deliver.range().partition());
            case ToClient.Fetched fetched -> mayRead(guest, fetched.partition());
            case ToClient.Trimmed trimmed -> mayRead(guest, trimmed.proof().partition());
            case ToClient.Located located -> mayRead(guest, located.partition());
            case ToClient.HeadProof head -> mayRead(guest, head.partition());
            case ToClient.LatestCheckpoint checkpoint -> mayRead(guest, checkpoint.partition());
            case ToClient.Heads heads ->
                heads.heights().stream().allMatch(one -> one.height() == 0 || mayRead(guest, one.partition()));
            case ToClient.UnsureHeads heads ->
                heads.heights().stream().allMatch(one -> one.height() == 0 || mayRead(guest, one.partition()));
            case ToClient.Ends ends -> mayRead(guest, ends.ends().topic());
            case ToClient.Placed placed ->
                placed.proofs().stream()
                        .allMatch(proof -> mayKnow(guest, proof.placement().topic()));
            case ToClient.Excerpt shown ->
                shown.excerpt().topics().stream().allMatch(topic -> mayKnow(guest, topic.name()));
            case ToClient.Status status ->
                status.status().views().isEmpty() && status.status().counters().isEmpty();
            case ToClient.HandedKey _, ToClient.WrittenGrant _ -> false;
            default -> true;
        };
        Invariant.GUESTS_SEE_ONLY_THEIR_OWN.require(
                isItsOwn, () -> guest.name() + " was told " + TraceFormat.answer(answer));
        if (answer instanceof ToClient.Deliver) {
            world.coverage().count(Milestone.GUEST_SERVED);
        } else if (answer instanceof ToClient.Failed failed && failed.problem() == QueryError.FORBIDDEN) {
            world.coverage().count(Milestone.GUEST_REFUSED);
        }
    }

    /** A partition without a topic is one that a recovery has lost. */
    private boolean mayRead(AppId guest, int partition) {
        return partition != Catalog.GOVERNANCE_PARTITION
                && latest.get()
                        .topicOf(partition)
                        .map(topic -> wasGranted(guest, topic.name(), Right.READ))
                        .orElse(true);
    }

    private boolean mayKnow(AppId guest, String topic) {
        return wasGranted(guest, topic, Right.READ) || wasGranted(guest, topic, Right.PUBLISH);
    }

    private boolean wasGranted(AppId guest, String topic, Right right) {
        String member = latest.get().roster().memberName(guest.member());
        return topic.matches(member + "\\.guests\\." + guest.name() + "\\.(brief-)?registers")
                || everProposed.contains(new SetGuestRight(member, guest.name(), topic, right, true));
    }
}

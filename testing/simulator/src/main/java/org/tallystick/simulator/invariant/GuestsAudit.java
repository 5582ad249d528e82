package org.tallystick.simulator.invariant;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallystick.ledger.governance.AllowGuests;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetGuestRight;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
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

    /** Even one that a recovery has lost was once in force. Only after such a loss does the audit go by these. */
    private final Set<SetGuestRight> everProposed = new HashSet<>();

    private boolean hasLostDecisions;

    GuestsAudit(World world, Supplier<Catalog> latest) {
        this.world = world;
        this.latest = latest;
    }

    public void onProposed(Change change) {
        if (change instanceof SetGuestRight grant) {
            everProposed.add(grant);
        }
    }

    void onDecisionsLost() {
        hasLostDecisions = true;
    }

    /** No run has two motions about one right under way at a time, so their numbers give their order. */
    boolean has(Right right, AppId guest, int partition, long height) {
        Catalog catalog = latest.get();
        Topic topic =
                catalog.historyOf(partition).map(history -> history.at(height)).orElse(null);
        String member = catalog.roster().memberName(guest.member());
        if (topic == null || catalog.revocations().heightOf(member, guest) <= height) {
            return false;
        }
        boolean isGranted = false;
        boolean areAllowed = false;
        for (Decision decision : catalog.decisions().all()) {
            if (decision.state() == Decision.State.ENACTED && decision.height() <= height) {
                for (Change change : decision.motion().changes()) {
                    if (change instanceof SetGuestRight set
                            && set.equals(
                                    new SetGuestRight(member, guest.name(), topic.name(), right, set.isGranted()))) {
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
                && (topic.access().of(right).isEveryone()
                        || topic.access().of(right).members().anyMatch(member::equals));
    }

    /** Call it for all that a node says to a guest, before any lie is made of it. */
    public void onTold(AppId guest, ToClient answer) {
        boolean isItsOwn = switch (answer) {
            case ToClient.Deliver deliver -> mayRead(guest, deliver.range());
            case ToClient.Fetched fetched ->
                fetched.range() == null ? mayRead(guest, fetched.partition()) : mayRead(guest, fetched.range());
            case ToClient.Logged logged -> maySee(guest, logged.proof().header());
            case ToClient.Latest latest ->
                (latest.proof() == null || maySee(guest, latest.proof().header()))
                        && (latest.expired() == null || mayUse(guest, latest.partition()));
            case ToClient.SliceTrimmed trimmed ->
                mayUse(guest, trimmed.proof().trim().partition());
            case ToClient.FinalSequence last -> mayUse(guest, last.partition());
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

    /** A node shows a batch only once it has the decisions that the batch names, so a right that had ended by then does not do. */
    private boolean mayRead(AppId guest, CertifiedRange range) {
        return hadSince(range.last().header().governanceHeight(), Right.READ, guest, range.partition());
    }

    private boolean mayRead(AppId guest, int partition) {
        return hadSince(0, Right.READ, guest, partition);
    }

    private boolean maySee(AppId guest, SliceHeader slice) {
        return slice.publisher().app().equals(guest) || mayRead(guest, slice.partition());
    }

    private boolean mayUse(AppId guest, int partition) {
        return mayRead(guest, partition) || hadSince(0, Right.PUBLISH, guest, partition);
    }

    private boolean mayKnow(AppId guest, String name) {
        return latest.get().everCreated(name).stream().anyMatch(topic -> mayUse(guest, topic.firstPartition()))
                || Stream.of(Right.values()).anyMatch(right -> needsNoDecision(right, guest, name));
    }

    private boolean hadSince(long sinceHeight, Right right, AppId guest, int partition) {
        Catalog catalog = latest.get();
        Topic topic = catalog.topicOf(partition).orElse(null);
        if (topic == null) {
            return hasLostDecisions && partition != Catalog.GOVERNANCE_PARTITION;
        }
        return needsNoDecision(right, guest, topic.name())
                || LongStream.iterate(catalog.head().height(), height -> height >= sinceHeight, height -> height - 1)
                        .anyMatch(height -> has(right, guest, partition, height));
    }

    private boolean needsNoDecision(Right right, AppId guest, String topic) {
        String member = latest.get().roster().memberName(guest.member());
        return topic.matches(member + "\\.guests\\." + guest.name() + "\\.(brief-)?registers")
                || (hasLostDecisions
                        && everProposed.contains(new SetGuestRight(member, guest.name(), topic, right, true)));
    }
}

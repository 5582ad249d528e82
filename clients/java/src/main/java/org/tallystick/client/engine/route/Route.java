package org.tallystick.client.engine.route;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.MemberSet;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * The way to one group: the member in use, and any side links to others.
 *
 * <p>A member that is only suspected stays in use until a better one has answered, and the suspicion can be withdrawn
 * meanwhile. So when all members are equally bad, the client keeps the connection that it has.
 */
public final class Route {
    private record Suspicion(Object accuser, Reason reason, String detail) {
        boolean sparesReaders() {
            return reason == Reason.SLOW || reason == Reason.DISK_FULL || reason == Reason.STOPPING;
        }
    }

    /** Each change restarts the clocks that judge a member, so a liar must not have an endless supply. An outage takes 3. */
    private static final int CHANGES_OF_STANDING_TOLERATED = 8;

    public final int group;
    public final MemberSet members;
    public final MemberRanking ranking;
    public final OverloadAllowance overload;
    final Scheduler scheduler;

    private final Routes routes;
    private final TrustedRoster trusted;
    private final @Nullable Link[] links;
    private final MemberSearch search;
    private final FreezeDetector freezeDetector;
    private final Scheduler.DeferredTask announce;
    private List<RouteUser> users = List.of();
    private @Nullable Link current;
    private @Nullable Suspicion suspicion;
    private long suspectedAtMicros;

    Route(Routes routes, int group, MemberRanking ranking) {
        this.routes = routes;
        this.scheduler = routes.scheduler;
        this.trusted = routes.trusted;
        this.members = trusted.members;
        this.group = group;
        this.ranking = ranking;
        this.overload = new OverloadAllowance(scheduler, trusted, group);
        this.links = new Link[trusted.roster().members().size()];
        this.search = new MemberSearch(scheduler, this);
        this.freezeDetector = new FreezeDetector(scheduler, this, search::considerGoingHome);
        this.announce = scheduler.deferred(() -> users.forEach(RouteUser::onRouteChanged));
    }

    /** True while the application has disconnected the client, or closed it. */
    public boolean isOffline() {
        return routes.isOffline();
    }

    /** An ID for a question or a subscription, which no other of this client has. */
    public long nextId() {
        return routes.nextId();
    }

    public long requestDeadline() {
        return routes.requestDeadline();
    }

    public void add(RouteUser user) {
        users = Stream.concat(users.stream(), Stream.of(user)).toList();
    }

    public void remove(RouteUser user) {
        users = users.stream().filter(other -> !other.equals(user)).toList();
        withdraw(user);
    }

    boolean isWaitedOn() {
        for (RouteUser user : users) {
            if (user.isWaiting()) {
                return !isOffline();
            }
        }
        return false;
    }

    boolean isReadFrom() {
        return users.stream().anyMatch(RouteUser::isSubscriber);
    }

    /** Call when a user starts waiting. */
    public void wake() {
        freezeDetector.start();
        if (isUnsatisfied()) {
            search.proceed();
        }
    }

    /** Call when a user stops waiting. Away from home the timer runs on, to lead the client back. */
    public void rest() {
        if (!isWaitedOn()) {
            freezeDetector.rest(current == null || current.member != members.home());
        }
    }

    @Nullable
    Link current() {
        return current;
    }

    public boolean uses(Link link) {
        return link.equals(current);
    }

    /** The link to read from, if there is one. */
    public @Nullable Link reader() {
        return current != null && current.standing() != Standing.CATCHING_UP ? current : null;
    }

    /** The link to publish on, if there is one. */
    public @Nullable Link writer() {
        return current != null && current.standing() == Standing.CURRENT ? current : null;
    }

    /** Sends it on each side link that is open, if there is any. */
    void sendAside(ToNode message) {
        for (Link link : links) {
            if (link != null && !uses(link) && link.standing() == Standing.CURRENT) {
                link.send(message);
            }
        }
    }

    /** Every open link whose member answers readers. */
    public List<Link> readableLinks() {
        return Arrays.stream(links)
                .filter(link -> link != null
                        && !link.isClosed()
                        && link.standing() != null
                        && link.standing() != Standing.CATCHING_UP)
                .toList();
    }

    /** Connects if need be. A side link closes by itself when it is left unused. */
    public Link linkTo(int member) {
        Link link = existingLink(member);
        if (link == null) {
            link = new Link(scheduler, trusted, routes.network, this, member);
            links[member] = link;
        }
        return link;
    }

    public @Nullable Link existingLink(int member) {
        Link link = links[member];
        return link == null || link.isClosed() ? null : link;
    }

    /** Looks for a better member. Returns false if the member is under suspicion already. */
    public boolean suspect(Object accuser, Reason reason, String detail) {
        boolean outweighs =
                suspicion == null || (suspicion.sparesReaders() && reason != Reason.SLOW && reason != suspicion.reason);
        if (current == null || !outweighs) {
            return false;
        }
        suspicion = new Suspicion(accuser, reason, detail);
        suspectedAtMicros = scheduler.now();
        if (members.isHomeOnly()) {
            report(current.member, reason, detail);
        }
        search.proceed();
        return true;
    }

    public void withdraw(Object accuser) {
        if (suspicion != null && suspicion.accuser.equals(accuser)) {
            suspicion = null;
        }
    }

    boolean isSuspectedForLessThan(long micros) {
        return suspicion != null && scheduler.now() - suspectedAtMicros < micros;
    }

    public int patienceFactor() {
        return search.patienceFactor();
    }

    /** True while everything waits for another member to be found. */
    boolean seemsFrozen() {
        return suspicion != null && suspicion.reason == Reason.FROZEN;
    }

    long answerMicros() {
        return freezeDetector.answerMicros();
    }

    boolean isUnsatisfied() {
        return writer() == null || suspicion != null;
    }

    /** True if the member in use can at least be read from, for all that the client knows. */
    boolean servesReaders() {
        return reader() != null && (suspicion == null || suspicion.sparesReaders());
    }

    /** Whether the client would be better off with this link than it is now. */
    boolean wouldPrefer(Link link) {
        Standing offered = link.standing();
        if (offered == null || uses(link)) {
            return false;
        }
        if (current == null) {
            return true;
        }
        return offered == Standing.CURRENT ? isUnsatisfied() : offered == Standing.CUT_OFF && !servesReaders();
    }

    void adopt(Link link) {
        Link former = current;
        if (former != null) {
            // A liar that was a last resort may have lost its seat since, and the blame would fall on its successor.
            if (suspicion != null && (suspicion.reason != Reason.LYING || ranking.isLiar(former.member))) {
                blame(former.member, suspicion.reason, suspicion.detail, true);
            } else if (former.standing() != Standing.CURRENT) {
                blameForStanding(former, true);
            } else {
                report(former.member, Reason.RETURNING_HOME, trusted.memberName(link.member) + " is well again");
            }
            former.close();
        }
        current = link;
        suspicion = ranking.isLiar(link.member) && !members.isHomeOnly()
                ? new Suspicion(this, Reason.LYING, "it lied earlier, and was only a last resort")
                : null;
        onStanding(link);
    }

    void blameForStanding(Link link, boolean wasInUse) {
        if (link.standing() == Standing.CUT_OFF) {
            blame(link.member, Reason.CUT_OFF, "it cannot reach a quorum of members", wasInUse);
        } else {
            blame(link.member, Reason.CATCHING_UP, "it is fetching what it missed", wasInUse);
        }
    }

    /** The application hears of each member left, and once of each that could not be had. */
    void blame(int member, Reason reason, String detail, boolean wasInUse) {
        if (ranking.mark(member, reason) || wasInUse) {
            report(member, reason, detail);
        }
    }

    private void report(int member, Reason reason, String detail) {
        var change = new MemberChange(group, member, trusted.memberName(member), reason, detail);
        scheduler.later(() -> routes.listener.onLeft(change));
    }

    void onStanding(Link link) {
        Standing standing = Objects.requireNonNull(link.standing());
        if (uses(link)) {
            scheduler.later(() -> routes.listener.onUsing(group, link.member, standing));
            announce.request();
            if (link.changesOfStanding > CHANGES_OF_STANDING_TOLERATED && !members.isHomeOnly()) {
                suspect(this, Reason.CANNOT_SERVE, "its standing keeps changing");
            }
            wake();
        } else {
            search.onAnswer(link);
        }
    }

    /** A link that is being waited on stays in use until another member has answered, so nothing is held up. */
    void onLeaving(Link link) {
        if (members.isHomeOnly()) {
            return;
        }
        String detail = "its node is about to stop";
        if (uses(link) && isWaitedOn()) {
            if (suspicion == null) {
                search.hurry();
            }
            suspect(link, Reason.STOPPING, detail);
        } else {
            link.fail(Reason.STOPPING, detail);
        }
    }

    void onMessage(Link link, ToClient message) throws InvalidProofException {
        if (uses(link)) {
            withdraw(freezeDetector);
            freezeDetector.onHeard(message);
            if (message instanceof ToClient.Overloaded notice) {
                overload.onNotice(link, notice);
            }
        }
        for (RouteUser user : users) {
            user.onMessage(link, message);
        }
    }

    void onFailed(Link link, Reason reason, String detail) {
        if (uses(link) || search.isTrying(link) || reason == Reason.LYING) {
            blame(link.member, reason, detail, uses(link));
        } else {
            ranking.mark(link.member, reason);
        }
        if (reason == Reason.LYING && members.isHomeOnly()) {
            var error = new ClientException(
                    Failure.BAD_DATA,
                    trusted.memberName(link.member) + " served data that fails verification: " + detail
                            + ". It is damaged or lying. None of that data was accepted. Read from another member.");
            users.forEach(user -> user.onBadData(error));
        }
        if (uses(link)) {
            dropCurrent();
        }
        search.onGone(link);
    }

    public void disconnectIfUnused() {
        if (users.isEmpty()) {
            disconnect();
        }
    }

    /** Closes every link, and blames nobody. */
    void disconnect() {
        for (Link link : links) {
            if (link != null) {
                link.close();
            }
        }
        dropCurrent();
    }

    private void dropCurrent() {
        current = null;
        suspicion = null;
        announce.request();
    }
}

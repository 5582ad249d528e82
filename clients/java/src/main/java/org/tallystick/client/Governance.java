package org.tallystick.client;

import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.engine.DecisionSpread;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.ArchiveStamp;
import org.tallystick.ledger.governance.AssignRows;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.DeletionRequest;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/**
 * Proposals and votes, and the rules that come of them. Any app may read them. A member acts by signing with its authority
 * key, which never leaves this process; the app that carries the signature gains nothing by it. Thread-safe.
 *
 * <p>A call that enacts a decision succeeds only once every group goes by it. Otherwise it fails with {@link Failure#NOT_IN_FORCE}.
 */
public final class Governance {
    public static final Duration USUAL_VALIDITY = Duration.ofDays(14);

    private final TallyClient client;
    private final EngineDriver driver;

    Governance(TallyClient client, EngineDriver driver) {
        this.client = client;
        this.driver = driver;
    }

    /** Works something out from the latest catalog. The function runs on the client's thread, and must not keep the catalog. */
    public <T> CompletableFuture<QueryResult<T>> read(Function<Catalog, T> reader) {
        return client.call(() -> driver.engine.admin().read(reader));
    }

    /** The same, but empty unless a quorum has just shown that the catalog is the latest. */
    public <T> CompletableFuture<Optional<T>> readConfirmed(Function<Catalog, T> reader) {
        return client.call(() -> driver.engine.admin().read(reader, false))
                .thenApply(read -> read.possiblyStale() ? Optional.empty() : Optional.of(read.value()));
    }

    /**
     * The date by which one group's nodes certify, whatever this machine's clock says. If no quorum of them answers, it is this machine's
     * clock, marked as possibly stale.
     */
    public CompletableFuture<QueryResult<Clock>> clock(int group) {
        Objects.checkIndex(group, client.roster().groups().size());
        return client.call(() -> driver.engine.admin().clockLeadMillis(group))
                .thenApply(lead -> new QueryResult<>(
                        Clock.offset(Clock.systemUTC(), Duration.ofMillis(lead.orElse(0L))), lead.isEmpty()));
    }

    /** The same, but it waits for a quorum as long as any request does, and then fails as {@code UNAVAILABLE}. */
    public CompletableFuture<Clock> confirmedClock(int group) {
        Objects.checkIndex(group, client.roster().groups().size());
        return client.call(() -> driver.engine.admin().confirmedClockLeadMillis(group))
                .thenApply(lead -> Clock.offset(Clock.systemUTC(), Duration.ofMillis(lead)));
    }

    /** The whole log with its certificates, for {@link org.tallystick.ledger.governance.GovernanceAudit}. The client keeps it in memory from then on. */
    public CompletableFuture<QueryResult<List<CertifiedRange>>> history() {
        return client.call(() -> driver.engine.admin().history());
    }

    public CompletableFuture<Decision> propose(SigningKey authority, String reason, Change... changes) {
        return propose(authority, reason, USUAL_VALIDITY, List.of(changes));
    }

    /** Proposing counts as approving, so what is the member's own affair is enacted at once. */
    public CompletableFuture<Decision> propose(
            SigningKey authority, String reason, Duration validity, List<Change> changes) {
        long nonce = new SecureRandom().nextLong();
        record Basis(Roster roster, long dateMillis) {}
        return clock(GroupTree.ROOT)
                .thenCompose(clock -> readProven(catalog ->
                        new Basis(catalog.roster(), catalog.dateBy(clock.value().millis()))))
                .thenApply(basis -> OpenMotion.sign(
                        basis.roster().exchange(),
                        authority,
                        new Motion(
                                memberOf(authority, basis.roster()),
                                nonce,
                                basis.dateMillis() + validity.toMillis(),
                                reason,
                                CreateTopic.withOwners(changes, basis.roster()))))
                .thenCompose(this::submit);
    }

    /** @param motion the {@link Motion#digest} of what the member has looked at */
    public CompletableFuture<Decision> vote(SigningKey authority, Digest motion, boolean approves) {
        return read(Catalog::roster)
                .thenCompose(roster -> submit(MotionVote.sign(
                        roster.value().exchange(), authority, motion, memberOf(authority, roster.value()), approves)));
    }

    /**
     * Opens a proposal to delete one of this member's topics, unless one that an app has asked for is open. Any app may that may create
     * topics. It is no vote: the proposal passes only with a quorum that includes this member.
     */
    public CompletableFuture<Decision> requestDeletion(String topic) {
        return client.call(() -> driver.engine.admin().request(new DeletionRequest(topic)));
    }

    /** Raises the member's budget of publisher IDs in a topic, out of its stock. A publisher does that by itself once it is refused. */
    public CompletableFuture<Void> assign(AssignRows command) {
        return client.call(() -> driver.engine.admin().assign(command));
    }

    /** For a proposal that was signed elsewhere. */
    public CompletableFuture<Decision> submit(OpenMotion signed) {
        return client.call(() -> driver.engine.admin().propose(signed).thenCompose(spread()::confirm));
    }

    /** For a vote that was signed elsewhere. */
    public CompletableFuture<Decision> submit(MotionVote signed) {
        return client.call(() -> driver.engine.admin().vote(signed).thenCompose(spread()::confirm));
    }

    /** Begins the epoch that a passed proposal asks for. Any app may. A node whose keys it retires stops at once. */
    public CompletableFuture<Roster> enact(Enactment approved) {
        return client.call(() -> driver.engine.admin().enact(approved).thenCompose(spread()::confirm));
    }

    /**
     * The groups that may still go by older rules than the latest. It waits so long for a quorum of each to have stored the whole
     * governance log. If the result is possibly stale, there may be later decisions that it has not asked about.
     */
    public CompletableFuture<QueryResult<List<Integer>>> groupsBehind(Duration patience) {
        return client.call(() -> driver.engine
                .admin()
                .read(Catalog::head)
                .thenCompose(read -> spread().groupsBehind(patience)
                        .thenApply(behind -> new QueryResult<>(behind, read.possiblyStale()))));
    }

    /**
     * Like {@link #read}, for a value that will be kept or acted on. Without a quorum it may be out of date too, but it never rests on
     * retired keys alone.
     */
    public <T> CompletableFuture<T> readProven(Function<Catalog, T> reader) {
        return client.call(() -> driver.engine.admin().read(reader, false).thenApply(QueryResult::value));
    }

    /** Makes a member's encryption key known, from {@link org.tallystick.config.MemberSecret#announcement}. Any app may carry it. */
    public CompletableFuture<MemberKey> announce(KeyAnnouncement signed) {
        return client.call(() -> driver.engine.encryption().announce(signed));
    }

    /**
     * Gives one of the member's encrypted topics a new key, for these readers. They can open its whole history, and no others can open
     * what is sealed with that key. It takes no vote. Connect as the member's courier, with a profile from {@code ClientProfile.issue}.
     */
    public CompletableFuture<Topic> setReaders(String topic, AppSet readers) {
        return client.call(() -> driver.engine.encryption().setReaders(topic, readers));
    }

    private DecisionSpread spread() {
        return driver.engine.admin().decisionSpread();
    }

    /** Puts an enacted recovery in the governance log. The record is long, so connect as a member's courier. */
    public CompletableFuture<ApprovedRecovery> record(ApprovedRecovery recovery) {
        return client.call(() -> driver.engine.admin().record(recovery));
    }

    /** Logs the hash of an archive for good, and completes with the height of its batch. It takes about 500 bytes of the app's share. */
    public CompletableFuture<Long> stamp(ArchiveStamp stamp) {
        return client.call(() -> driver.engine.admin().stamp(stamp));
    }

    private static int memberOf(SigningKey authority, Roster roster) {
        int member = roster.members().stream().map(Member::authority).toList().indexOf(authority.verifyingKey());
        if (member < 0) {
            throw new ClientException(
                    Failure.NOT_AUTHENTIC,
                    "That is not the present authority key of any member, so nothing was sent. Only a member can propose or vote; an app's key will not do.");
        }
        return member;
    }
}

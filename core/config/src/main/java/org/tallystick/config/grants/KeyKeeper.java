package org.tallystick.config.grants;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.NodeSecrets;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.KeyRegistry;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicKeyId;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.KeyRefusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * The one door through which a member's secret serves apps, which hold none. For one thread at a time.
 *
 * <p>The step and the app's right come from one state of the governance log, and whatever ends a right moves the step or brings a new grant.
 * So a node that lags gives an app nothing that was sealed after its right had ended, and may answer whatever its standing.
 */
public final class KeyKeeper {
    /** Each takes 12 KiB, and some milliseconds to work out again. */
    private static final int KEPT_CHAINS = 1024;

    private final Roster roster;
    private final String member;
    private final Supplier<NodeSecrets> secrets;
    private final RandomGenerator random;
    private final KeyWrapping.Wrapper wrapper;
    private final SignatureCache credentials = new SignatureCache(256);

    /** By the grant's wrapping context and commitment. The one that was used last comes last. */
    private final Map<ByteBuffer, KeyChain> chains = new LinkedHashMap<>(0, 1, true);

    /** @param secrets is asked for each request */
    public KeyKeeper(
            Roster roster,
            String member,
            Supplier<NodeSecrets> secrets,
            RandomGenerator random,
            KeyWrapping.Wrapper wrapper) {
        this.roster = roster;
        this.member = member;
        this.secrets = secrets;
        this.random = random;
        this.wrapper = wrapper;
    }

    /** @param app the connection's */
    public ToClient answer(KeyRegistry log, AppId app, ToNode.KeyRequest request) {
        NodeSecrets held = secrets.get();
        if (held.secrets().isEmpty()) {
            return refuse(request, KeyRefusal.LACKS_SECRET);
        }
        var judge = new GrantJudge(roster, member, held.trustedAuthorities());
        return request instanceof ToNode.KeyQuery query
                ? handOut(log, judge, held, app, query)
                : writeFirstGrant(log, judge, held, app, (ToNode.GrantQuery) request);
    }

    private ToClient handOut(KeyRegistry log, GrantJudge judge, NodeSecrets held, AppId app, ToNode.KeyQuery query) {
        TopicGrants view = log.viewOf(query.topic()).orElse(null);
        TopicGrants.Grant grant = view == null ? null : find(view.grants(), query.grant());
        if (view == null || grant == null) {
            return refuse(query, KeyRefusal.UNKNOWN);
        }
        String holder = holderOf(app, query, log, view.members());
        if (holder == null
                || !GrantJudge.lists(grant.terms(), view.topic(), holder, app.name())
                || !judge.honours(query.pass(), holder, app, grant.before(), view.members())) {
            return refuse(query, KeyRefusal.FORBIDDEN);
        }
        // A quorum could otherwise log a copy of a true grant's wrapped keys, under a list of its own.
        if (!judge.trustedGrants(view).contains(grant)) {
            return refuse(query, KeyRefusal.UNTRUSTED);
        }
        KeyChain chain = chainOf(grant, view, judge, held);
        if (chain == null) {
            return refuse(query, KeyRefusal.LACKS_SECRET);
        }
        TopicKeyId present = grant.presentKey();
        try {
            return new ToClient.HandedKey(
                    query.id(),
                    present.step(),
                    wrapper.wrap(
                            chain.keyAt(present.step()),
                            app.keys().agreement(),
                            judge.wrappingContext(view.topic(), present)));
        } catch (MalformedException unusableKey) {
            return refuse(query, KeyRefusal.FORBIDDEN);
        }
    }

    private static TopicGrants.@Nullable Grant find(List<TopicGrants.Grant> grants, TopicKeyId id) {
        return grants.stream()
                .filter(grant -> grant.terms().keyId().equals(id))
                .findFirst()
                .orElse(null);
    }

    /** The app's member, or null if its credential does not count in that state of the log. */
    private @Nullable String holderOf(AppId app, ToNode.KeyRequest request, KeyRegistry log, TopicGrants.Members now) {
        Roster logged = now.roster();
        if (!request.credential().app().equals(app)
                || !request.credential().wasValidIn(logged.epoch(), logged, credentials)) {
            return null;
        }
        String holder = logged.memberName(app.member());
        return log.isRevoked(holder, app) ? null : holder;
    }

    private @Nullable KeyChain chainOf(TopicGrants.Grant grant, TopicGrants view, GrantJudge judge, NodeSecrets held) {
        var name = ByteBuffer.wrap(new ByteWriter()
                .raw(judge.wrappingContext(view.topic(), grant.terms().keyId()))
                .put(grant.terms().commitment())
                .toArray());
        KeyChain chain = chains.computeIfAbsent(
                name,
                any -> judge.unwrap(grant.terms(), view.topic(), held.secrets()).orElse(null));
        if (chains.size() > KEPT_CHAINS) {
            chains.remove(chains.keySet().iterator().next());
        }
        return chain;
    }

    /**
     * The salt is the node's own, so a grant that is never logged gives away no key of one that is. A topic from before a recovery is
     * refused, because its grant would hold the seeds of all its history.
     */
    private ToClient writeFirstGrant(
            KeyRegistry log, GrantJudge judge, NodeSecrets held, AppId app, ToNode.GrantQuery query) {
        TopicGrants view = log.viewOf(query.topic()).orElse(null);
        TopicGrants.Members now = view == null ? log.members() : view.members();
        if (!member.equals(holderOf(app, query, log, now)) || !judge.honours(query.pass(), member, app, now, now)) {
            return refuse(query, KeyRefusal.FORBIDDEN);
        }
        try {
            var writer = new GrantWriter(judge, held.secrets(), now, query.readers());
            if (query.topic() == 0) {
                return new ToClient.WrittenGrant(query.id(), null);
            }
            if (view == null || !view.grants().isEmpty()) {
                return refuse(query, KeyRefusal.UNKNOWN);
            }
            return view.topic().creator().equals(member)
                            && view.topic().access().readers().equals(query.readers())
                            && now.isSinceTheLastRecovery(query.topic())
                    ? new ToClient.WrittenGrant(query.id(), writer.next(view, random.nextLong(), wrapper))
                    : refuse(query, KeyRefusal.FORBIDDEN);
        } catch (GrantException e) {
            return refuse(query, e.isForTheOwnersSecret ? KeyRefusal.LACKS_SECRET : KeyRefusal.UNTRUSTED);
        }
    }

    private static ToClient refuse(ToNode.KeyRequest request, KeyRefusal reason) {
        return new ToClient.KeyRefused(request.id(), reason);
    }
}

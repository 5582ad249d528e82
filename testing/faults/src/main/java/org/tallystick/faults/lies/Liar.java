package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * One lying node: the families of lies, each applied to what the one before it left. Thread-safe, and so is each client's
 * {@link #towards behaviour}, if the host is.
 */
public final class Liar implements Behaviour {
    private static final int SMALL_BYTES = 4 * Limits.KIB;

    final LiarHost host;
    final Forger forger;
    final TrimForger trims;
    final Rivals rivals;
    private final VoteLies votes;
    private final SpamLies spam;
    private final List<LieFamily> families = new ArrayList<>();
    private final List<LieFamily> added = new ArrayList<>();
    private volatile Statement.Progress progress = new Statement.Progress(0, 0, 0);
    private volatile @Nullable Submission sample;

    public Liar(LiarHost host) {
        this.host = host;
        forger = new Forger(host);
        trims = new TrimForger(host, forger);
        rivals = new Rivals(host.knowledge(), forger);
        votes = new VoteLies(this);
        spam = new SpamLies(this);
        families.addAll(List.of(
                new RetentionLies(this),
                new ProposalLies(this),
                new TagLies(this),
                new NewViewLies(this),
                new ViewLies(this),
                votes,
                new CatchUpLies(this),
                spam,
                new FloodLies(this)));
    }

    /** Adds a family that needs more than every host can give, such as stolen keys. Call it before the liar is used. */
    public void add(LieFamily family) {
        families.add(family);
        added.add(family);
    }

    /** For a host that sends the spam itself, at a rate of its choice. */
    public SpamLies spam() {
        return spam;
    }

    /** Notes what later lies are made from. A host that passes the node's messages by while it is honest calls this instead. */
    public void overhearSaid(PeerMessage message) {
        if (message instanceof Envelope envelope
                && envelope.statements().getFirst() instanceof Statement.Progress latest) {
            progress = latest;
        }
        overhearSlice(message);
    }

    private void overhearSlice(PeerMessage message) {
        if (message instanceof Proposal proposal) {
            Proposal.Entry entry = proposal.entries().getLast();
            if (!entry.authenticators().isEmpty()) {
                Slice slice = entry.batch().slices().getFirst();
                if (sample == null || slice.sizeBytes() < SMALL_BYTES) {
                    sample = new Submission(slice, entry.authenticators().getFirst());
                }
            }
        }
    }

    @Override
    public synchronized List<PeerMessage> say(int peer, PeerMessage message) {
        overhearSaid(message);
        return through(families, message, (family, next) -> family.say(peer, next));
    }

    @Override
    public synchronized List<PeerMessage> hear(int peer, PeerMessage message) {
        overhearSlice(message);
        return through(families, message, (family, next) -> family.hear(peer, next));
    }

    @Override
    public Behaviour towards(Consumer<ToClient> client) {
        var chain = new ArrayList<>(List.of(new StaleAnswers(this), new ClientLies(this, client)));
        chain.addAll(added);
        return new Behaviour() {
            @Override
            public synchronized List<ToClient> tell(ToClient answer) {
                return through(chain, answer, Behaviour::tell);
            }

            @Override
            public synchronized List<ToNode> heed(ToNode request) {
                return through(chain, request, Behaviour::heed);
            }
        };
    }

    /** Gives each family a chance to lie without waiting for the honest code to say something. */
    public synchronized void improvise() {
        families.forEach(LieFamily::improvise);
    }

    private static <T> List<T> through(List<LieFamily> chain, T message, BiFunction<LieFamily, T, List<T>> step) {
        List<T> messages = List.of(message);
        for (LieFamily family : chain) {
            messages = messages.size() == 1
                    ? step.apply(family, messages.getFirst())
                    : messages.stream()
                            .flatMap(next -> step.apply(family, next).stream())
                            .toList();
        }
        return messages;
    }

    Statement.Progress progress() {
        return progress;
    }

    /** A slice that has been proposed, and a small one if there was any. */
    @Nullable
    Submission sample() {
        return sample;
    }

    int member() {
        return host.seat().member();
    }

    /** For the lies that work only if they are told every time. */
    boolean always(Lie lie) {
        return host.eagerness(lie) > 0;
    }

    boolean wants(Lie lie) {
        return host.dice().chance(host.eagerness(lie));
    }

    /** Decides on a lie that cannot fail to be told, and counts it. */
    boolean tells(Lie lie) {
        return wants(lie) && told(lie);
    }

    boolean told(Lie lie) {
        host.onTold(lie);
        return true;
    }

    /** A censor keeps the victims' apps out, and serves the rest well so as to look healthy. */
    List<Submission> uncensored(List<Submission> submissions) {
        if (!always(Lie.CENSORSHIP)) {
            return submissions;
        }
        return submissions.stream()
                .filter(slice ->
                        !(host.isVictim(slice.header().publisher().app().member()) && told(Lie.CENSORSHIP)))
                .toList();
    }

    /** Has the liars cast all three votes on a bundle, without looking at it. */
    void back(Bundle bundle) {
        host.backers().forEach(backer -> backer.votes.castAll(bundle));
    }

    /** The first view, from that one on, in which this member leads the partition. */
    long nextViewLed(int partition, long fromView) {
        long view = fromView;
        while (host.seat().generation().leader(partition, view) != member()) {
            view++;
        }
        return view;
    }

    Envelope sign(List<Statement> statements) {
        return forger.envelope(member(), statements);
    }

    /** Signs statements of its own invention, opened as an honest envelope is. */
    Envelope invent(List<? extends Statement> statements) {
        var all = new ArrayList<Statement>(List.of(progress));
        all.addAll(statements);
        return sign(all);
    }

    List<Integer> peers() {
        return host.seat().seats().filter(peer -> peer != member()).boxed().toList();
    }

    void send(int peer, PeerMessage message) {
        host.send(List.of(peer), message);
    }

    /** Lets the added families lie about an invented message too, for example by forging its signature. */
    void sendThroughAdded(int peer, PeerMessage message) {
        through(added, message, (family, next) -> family.say(peer, next)).forEach(told -> send(peer, told));
    }

    void broadcast(PeerMessage message) {
        host.send(peers(), message);
    }
}

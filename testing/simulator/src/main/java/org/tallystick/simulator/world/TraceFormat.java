package org.tallystick.simulator.world;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Short forms of messages for the trace. "p3 v1 h7 9f2c" is partition 3, view 1, height 7, and the start of the hash. */
public final class TraceFormat {
    private TraceFormat() {}

    public static String message(PeerMessage message, MessageRecord messageRecord) {
        return switch (message) {
            case Proposal proposal -> "PROPOSE " + all(proposal.entries(), TraceFormat::entry);
            case Envelope envelope -> all(envelope.statements(), statement -> statement(statement, messageRecord));
            case BadSignature badSignature -> "bad signature on " + slice(badSignature.header());
            case Relay relay ->
                (relay.isLate() ? "late " : "relay ")
                        + all(relay.submissions(), submission -> slice(submission.header()));
            case Heartbeat heartbeat -> heartbeat(heartbeat);
            case NewViews starts -> "NEW-VIEW " + all(starts.views(), TraceFormat::newView);
            case LockChain chain -> "lock " + proof(chain.proof()) + " " + all(chain.batches(), TraceFormat::batch);
            case HistoryReply reply ->
                "history " + all(reply.ranges(), TraceFormat::range)
                        + (reply.starts().isEmpty() ? "" : " from trim points");
            default -> message.toString();
        };
    }

    public static String request(ToNode request) {
        return switch (request) {
            case ToNode.Publish publish -> "publish " + all(publish.submissions(), each -> slice(each.header()));
            case ToNode.SequenceQuery query -> "sequence? p" + query.partition();
            default -> request.toString();
        };
    }

    public static String answer(ToClient answer) {
        return switch (answer) {
            case ToClient.Logged logged -> "logged " + sliceProof(logged.proof());
            case ToClient.Refused refused ->
                "refused p" + refused.partition() + " #" + refused.firstSequence() + " " + refused.reason();
            case ToClient.Latest latest -> "latest " + (latest.proof() == null ? "none" : sliceProof(latest.proof()));
            case ToClient.Deliver deliver -> "deliver " + range(deliver.range());
            case ToClient.Excerpt shown ->
                "excerpt h" + shown.height() + " " + all(shown.excerpt().topics(), Topic::name)
                        + (shown.excerpt().isExpired() ? " expired" : "") + (shown.possiblyStale() ? " stale" : "");
            case ToClient.Trimmed trimmed ->
                "trimmed p" + trimmed.proof().partition() + " to h"
                        + trimmed.proof().checkpoint().start().height();
            case ToClient.Fetched fetched ->
                "fetched " + (fetched.range() == null ? "nothing" : range(fetched.range()));
            case ToClient.LatestCheckpoint latest -> "checkpoint p" + latest.partition();
            case ToClient.SliceTrimmed trimmed ->
                "trimmed below #" + trimmed.proof().entry().nextSequence();
            case ToClient.HeadProof head ->
                "head p" + head.partition() + " h"
                        + (head.proof() == null ? 0 : head.proof().header().height());
            default -> answer.toString();
        };
    }

    public static String statement(Statement statement, MessageRecord messageRecord) {
        return switch (statement) {
            case Statement.Vote vote -> vote.phase() + all(messageRecord.leavesOf(vote), TraceFormat::leaf);
            case Statement.AskView ask -> (ask.blames() ? "BLAME p" : "ASK p") + ask.partition() + " v" + ask.view();
            case Statement.ViewChange viewChange ->
                "REPORT v" + viewChange.view() + " lock " + leaf(viewChange.lock())
                        + (viewChange.echoes().isEmpty()
                                ? ""
                                : " echoes " + all(viewChange.echoes(), echo -> "" + echo.member()));
            case Statement.LockHeight lock -> "LEFT p" + lock.partition() + " v" + lock.view() + " h" + lock.height();
            case Statement.Progress progress -> "#" + progress.counter();
        };
    }

    public static String leaf(Leaf leaf) {
        return "p" + leaf.partition() + " v" + leaf.view() + " h" + leaf.height() + " " + hash(leaf.batchHash());
    }

    public static String batch(Batch batch) {
        return "p" + batch.partition() + " h" + batch.height() + " " + hash(batch.hash());
    }

    public static String range(CertifiedRange range) {
        return batch(range.last())
                + (range.batches().size() > 1 ? " from h" + range.first().height() : "");
    }

    public static String slice(SliceHeader slice) {
        return slice.publisher().app().name() + " p" + slice.partition() + " #" + slice.firstSequence() + "+"
                + slice.count() + " s" + slice.session() % 100_000;
    }

    private static String sliceProof(SliceProof proof) {
        return slice(proof.header()) + " at " + proof.firstOffset();
    }

    private static String entry(Proposal.Entry entry) {
        Checkpoint checkpoint = entry.batch().checkpoint();
        return leaf(Leaf.of(entry.view(), entry.batch())) + " on "
                + hash(entry.batch().header().parent())
                + (checkpoint != null
                        ? " checkpoint, trims to h" + checkpoint.start().height()
                        : entry.authenticators().isEmpty() ? " inherited" : "");
    }

    private static String proof(QuorumProof proof) {
        return proof.phase() + " " + leaf(proof.leaf());
    }

    private static String newView(NewView start) {
        return "v" + start.view() + " from " + leaf(start.base()) + " by "
                + all(start.viewChanges(), r -> "" + r.signer());
    }

    private static String heartbeat(Heartbeat heartbeat) {
        Heartbeat.Survey survey = heartbeat.survey();
        return (survey == null ? "heartbeat" : "survey")
                + (survey == null || survey.lastSeen() == null
                        ? ""
                        : " saw #" + survey.lastSeen().statement().counter())
                + (heartbeat.fitToLead() ? "" : " unfit")
                + (heartbeat.wantsSurvey() ? " asking " : " ")
                + all(heartbeat.heights(), height -> "p" + height.partition() + " h" + height.height());
    }

    private static String hash(Digest hash) {
        return hash.toString().substring(0, 4);
    }

    private static <T> String all(List<T> items, Function<T, String> describe) {
        return items.stream().map(describe).collect(Collectors.joining(", ", "[", "]"));
    }
}

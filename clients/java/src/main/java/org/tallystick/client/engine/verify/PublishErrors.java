package org.tallystick.client.engine.verify;

import java.time.Instant;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.RecordSealer;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.wire.ToClient;

/** What an application is told when a {@link Sequencer} ends a message without a receipt. */
final class PublishErrors {
    private PublishErrors() {}

    static ClientException idExpired(FinalSequenceProof proof) {
        return new ClientException(
                Failure.ID_EXPIRED,
                "The publisher ID expired before the message was logged, so it is not published. It is safe to send"
                        + " it again under a new ID, which must expire after the partition's certified time. That had reached "
                        + Instant.ofEpochMilli(
                                proof.checkpoint().batch().header().timeMillis()) + ".",
                proof);
    }

    static ClientException receiptExpired(boolean isPinned, SequenceProof proof) {
        return new ClientException(
                Failure.RECEIPT_EXPIRED,
                "The log took " + (isPinned ? "a" : "this") + " message under its sequence number, and has since"
                        + " trimmed it, so there is no receipt. Nothing was logged twice. Do not send it again.",
                proof);
    }

    static ClientException conflict(long sequence, long offset, ToClient.Logged holder, RecordSealer sealer) {
        return ClientException.conflict(
                "Sequence number " + sequence + " already holds different bytes, at offset " + offset
                        + ". This message was not published."
                        + " A resend must repeat the original exactly; a new message needs a new number.",
                holder.proof(),
                holder.recordHashes(),
                sealer);
    }

    static ClientException notCompared() {
        return new ClientException(
                Failure.OUTCOME_UNKNOWN,
                "An earlier message of its run is in conflict with the log, so this one was not published now. The members"
                        + " do not show whether the log already holds it. Send it again under the same number to find out.");
    }

    static ClientException fenced(Encodable proof) {
        return new ClientException(
                Failure.FENCED,
                "Another process has taken over this publisher ID, so the message was not published and this publisher"
                        + " has stopped. Give each process that runs at the same time its own instance number, or leave"
                        + " it out.",
                proof);
    }

    /** For a process that has had no turn in the partition. Only clocks say that the other started later, and not that it still runs. */
    static ClientException outranked(Encodable proof) {
        return new ClientException(
                Failure.FENCED,
                "Another process has used this publisher ID, and the members' clocks date its start after this publisher's."
                        + " So the message was not published and this publisher has stopped. If no other process runs with this"
                        + " instance number, those clocks were wrong: make a new publisher.",
                proof);
    }

    static ClientException gap(long sequence, long expected) {
        return new ClientException(
                Failure.SEQUENCE_GAP,
                "Sequence number " + sequence + " skips numbers: the log expects " + expected
                        + ". The message was not sent. Send the missing ones first, and then this one again.");
    }

    static ClientException refusedAsGap(long sequence, long expected) {
        return ClientException.refusedWithoutProof(
                Failure.SEQUENCE_GAP,
                "The members say that sequence number " + sequence + " skips numbers: the log expects " + expected
                        + ". One that has kept the message may still log it, once, if another process sends the missing ones."
                        + " Send those first, and then this one again under the same number.");
    }

    static ClientException overQuota(int partition) {
        return ClientException.refusedWithoutProof(
                Failure.OVER_QUOTA,
                "The members say that this app or its member has used up its budget of publisher IDs in the partition"
                        + (partition == Catalog.GOVERNANCE_PARTITION
                                ? ", or its share of the governance log"
                                : ", and the app can assign no more to it")
                        + ". A member that has kept the message may still log it, once, so sending it as a new message could publish it twice."
                        + " An expiring ID comes back within 2 minutes of its expiry, which by default is "
                        + PublisherOptions.DEFAULT_ID_LIFE.toMinutes()
                        + " minutes after its first use. A named ID comes back"
                        + " by `tally propose retire-publishers`, and all of an app's by revoking it. A quorum can raise a"
                        + " topic's budget with `tally propose publisher-budget`.");
    }

    static ClientException notAuthentic() {
        return new ClientException(
                Failure.NOT_AUTHENTIC,
                "The members do not accept this app's credential or signature, and this publisher has stopped."
                        + " Check that the profile belongs to this exchange, or ask its member for a new one.");
    }
}

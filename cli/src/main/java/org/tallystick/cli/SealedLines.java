package org.tallystick.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.offline.RecordOpener;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.roster.Roster;

/** Opens the sealed ones among the lines of rescued messages, and counts those that stay sealed. */
final class SealedLines {
    /** A sealed line has this field, since a record opens only for its publisher ID, partition and number. */
    static final String ORIGIN = "originBase64";

    private final IntFunction<Optional<RecordOpener>> openerOf;
    private final String whyNoOpener;
    private final Map<Integer, Optional<RecordOpener>> openers = new HashMap<>();
    private final SortedMap<String, Long> sealedByReason = new TreeMap<>();
    private long opened;

    /** @param openerOf is asked once for each partition ID */
    SealedLines(IntFunction<Optional<RecordOpener>> openerOf, String whyNoOpener) {
        this.openerOf = openerOf;
        this.whyNoOpener = whyNoOpener;
    }

    /** The member itself, with all its secrets. */
    static ClientProfile readerWith(SigningKey authority, int member, Roster roster, KeyringOptions keyring) {
        ClientProfile courier = ClientProfile.issue(roster, member, authority, Courier.NAME);
        return courier.withKeyring(
                keyring.withSecrets(authority, roster, courier.credential().app()));
    }

    /** Puts the content in place of the sealed record, if it can. */
    void open(ObjectNode line) throws IOException {
        if (!line.has(ORIGIN)) {
            return;
        }
        try {
            RecordOrigin origin = ByteReader.decode(
                    bytesOf(line, ORIGIN), in -> new RecordOrigin(in.u32(), PublisherId.read(in), in.u64()));
            RecordOpener opener = openers.computeIfAbsent(origin.partitionId(), openerOf::apply)
                    .orElseThrow(() -> new MalformedException(whyNoOpener));
            byte[] plain = opener.open(bytesOf(line, MessageLines.UNDECODABLE), origin);
            line.remove(ORIGIN);
            line.remove(MessageLines.UNDECODABLE);
            MessageLines.putRecord(line, plain);
            opened++;
        } catch (MalformedException e) {
            sealedByReason.merge(String.valueOf(e.getMessage()), 1L, Long::sum);
        }
    }

    private static byte[] bytesOf(ObjectNode line, String field) throws IOException {
        byte[] bytes = line.path(field).binaryValue();
        if (bytes == null) {
            throw new MalformedException("the line has no " + field);
        }
        return bytes;
    }

    /** Whole lines, or nothing if none was sealed. */
    String summary() {
        var text = new StringBuilder(opened == 0 ? "" : "Opened " + SafeText.count(opened, "sealed message") + ".\n");
        sealedByReason.forEach((reason, count) -> text.append(
                "Left " + SafeText.count(count, "message") + " sealed, because " + SafeText.printable(reason) + ".\n"));
        return sealedByReason.isEmpty()
                ? text.toString()
                : text
                        + "A member that reads their topic can open them with `tally recover open`. If its authority key has"
                        + " changed, it adds --earlier-authority for each key that it had before.\n";
    }
}

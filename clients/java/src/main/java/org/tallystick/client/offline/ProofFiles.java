package org.tallystick.client.offline;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;

/** The one way in. Whatever the bytes are, the answer is a verdict and not an exception. */
public final class ProofFiles {
    /** For a receipt, for evidence, and for each part of an export. */
    static final int MAX_BYTES = 32 * Limits.MIB;

    private static final String RECEIPT_LINE = "tallystick-receipt-1\n";
    private static final Pattern ANY_FIRST_LINE =
            Pattern.compile("(tallystick-(?:receipt|export|evidence|period|renewed)-[0-9]+)\n");
    private static final int LONGEST_LINE_BYTES = 32;

    /** Hears of an export while it is being checked. Only the verdict says whether what it has heard counts. */
    public interface Listener {
        Listener NONE = new Listener() {};

        default void onProgress(long checkedBytes) {}

        default void onBatch(Batch batch) {}

        default boolean wantsMessages() {
            return false;
        }

        default void onMessage(ProvenMessage message) throws IOException {}
    }

    private ProofFiles() {}

    public static FileVerdict check(byte[] file, Roster roster) {
        try {
            return check(new ByteArrayInputStream(file), roster, bytes -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * For a file of any size, since an export is checked one part at a time.
     *
     * @param onProgress hears how many bytes have been checked
     */
    public static FileVerdict check(InputStream file, Roster roster, LongConsumer onProgress) throws IOException {
        return checkTelling(file, roster, new Listener() {
            @Override
            public void onProgress(long checkedBytes) {
                onProgress.accept(checkedBytes);
            }
        });
    }

    public static FileVerdict checkTelling(InputStream file, Roster roster, Listener listener) throws IOException {
        var in = new BufferedInputStream(file);
        try {
            Renewal renewal = Renewal.readFrom(in);
            return renewal == null ? checkOriginal(in, roster, listener) : renewal.judge(in, roster, listener);
        } catch (InvalidProofException e) {
            return FileVerdict.Invalid.of(e);
        }
    }

    static FileVerdict checkOriginal(BufferedInputStream in, Roster roster, Listener listener) throws IOException {
        String start = peekAtStart(in);
        try {
            if (start.startsWith(RECEIPT_LINE)) {
                return checkReceipt(whole(in), roster);
            } else if (PeriodProof.beginsOne(start)) {
                return PeriodProof.decode(whole(in)).verify(roster);
            } else if (start.startsWith(ProvenOffence.FIRST_LINE)) {
                return new FileVerdict.OfEvidence(ProvenOffence.fromFile(whole(in), roster));
            } else if (start.startsWith(ExportWriter.FIRST_LINE)) {
                return new ExportReader(in, listener).verify(roster);
            }
            Matcher other = ANY_FIRST_LINE.matcher(start);
            return other.lookingAt()
                    ? new FileVerdict.Invalid(
                            "the file is of a version that this release cannot read: " + other.group(1), true)
                    : new FileVerdict.Invalid("it does not begin like a receipt, an export or evidence", false);
        } catch (InvalidProofException e) {
            return FileVerdict.Invalid.of(e);
        }
    }

    /** Whether it begins like one of these files, of any version. */
    public static boolean beginsLikeOne(InputStream file) throws IOException {
        return ANY_FIRST_LINE
                .matcher(peekAtStart(new BufferedInputStream(file)))
                .lookingAt();
    }

    static String peekAtStart(BufferedInputStream in) throws IOException {
        in.mark(LONGEST_LINE_BYTES);
        String start = new String(in.readNBytes(LONGEST_LINE_BYTES), StandardCharsets.ISO_8859_1);
        in.reset();
        return start;
    }

    private static FileVerdict checkReceipt(byte[] file, Roster roster) throws InvalidProofException {
        Receipt receipt;
        Roster latest;
        Receipt.Findings findings;
        try {
            receipt = Receipt.decode(file);
            latest = receipt.latestRoster(roster);
            findings = receipt.examine(latest);
        } catch (MalformedException e) {
            throw InvalidProofException.unreadable(" or is not a receipt", e);
        }
        return findings.isSigned()
                ? new FileVerdict.OfReceipt(receipt, latest, findings.isConclusive())
                : new FileVerdict.OfUnsignedReceipt(receipt, latest, findings.isConclusive());
    }

    private static byte[] whole(InputStream in) throws IOException, InvalidProofException {
        byte[] bytes = in.readNBytes(MAX_BYTES + 1);
        InvalidProofException.check(bytes.length <= MAX_BYTES, "the file is too long for its kind");
        return bytes;
    }
}

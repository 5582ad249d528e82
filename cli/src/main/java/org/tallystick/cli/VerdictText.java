package org.tallystick.cli;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.stream.Collectors;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.offline.Exhibit;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.Handover;
import org.tallystick.client.offline.PeriodProof;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/** Says what a file proves. */
final class VerdictText {
    static final String RETIRED_KEYS =
            "NOT CONCLUSIVE. It rests on keys that have since been retired, or on no more members than may lie today, so whoever has"
                    + " obtained those keys could have made it. It is as good as the way in which it was kept.";

    private static final String UNSIGNED =
            "The message is logged, but its sender put a wrong signature on it. That this app published it"
                    + " is the quorum's word only, and the app can disown it. A topic made with --check-signatures takes no such message.";

    private static final String CUT_BY_A_RECOVERY =
            "A recovery may have cut into this period. Messages that it gave up are no longer in the log, even if they had been acknowledged.";

    private static final String OF_VERSION_1 =
            "Its proof is of version 1, which cannot show whether a recovery has cut into the period, or whether these exports"
                    + " hold messages that one gave up.";

    private static final String NOT_FINAL =
            "It was made within 30 s of its end, so a message that was logged afterwards can have a time in it. A copy has those in its next period.";

    private VerdictText() {}

    static String of(Path file, FileVerdict verdict) {
        String valid = (verdict.isConclusive() ? "VALID  " : "NOT CONCLUSIVE  ") + SafeText.printable(file) + "\n";
        return switch (verdict) {
            case FileVerdict.Invalid invalid ->
                "INVALID  " + SafeText.printable(file) + ": " + SafeText.printable(invalid.reason()) + ".";
            case FileVerdict.OfReceipt of -> valid + describe(of.receipt(), of.roster()) + caveat(of.isConclusive());
            case FileVerdict.OfUnsignedReceipt of ->
                "UNSIGNED  " + SafeText.printable(file) + "\n" + describe(of.receipt(), of.roster()) + "\n  " + UNSIGNED
                        + caveat(of.isConclusive());
            case FileVerdict.OfExport of -> valid + describe(of);
            case FileVerdict.OfPeriod of -> valid + describe(of.period()) + caveat(of.isConclusive());
            case FileVerdict.OfEvidence of -> valid + describe(of.found());
        };
    }

    static String meaningOf(FileVerdict.Invalid invalid) {
        return invalid.mayBeSound()
                ? "It cannot be checked with this release and this roster, so it proves nothing here."
                : "It proves nothing. It has been altered, or is not from the exchange of this roster.";
    }

    private static String caveat(boolean isConclusive) {
        return isConclusive
                ? ""
                : "\n  " + RETIRED_KEYS
                        + " `tally anchor` renews a file that it has renewed before, or whose messages are still kept.";
    }

    static String describe(PeriodProof period) {
        TopicLayout topic = period.topic();
        return String.join(
                        "\n",
                        "  period        " + timesOf(period.sinceMillis(), period.untilMillis()),
                        "  topic         " + topic.name() + ", with "
                                + SafeText.count(topic.partitionCount(), "partition"),
                        "  it has        " + SafeText.count(period.messageCount(), "message"))
                + (period.terms() != null && period.terms().isCutByARecovery() ? "\n  " + CUT_BY_A_RECOVERY : "");
    }

    private static String timesOf(long sinceMillis, long untilMillis) {
        return "from " + (sinceMillis == 0 ? "the beginning" : Instant.ofEpochMilli(sinceMillis)) + " until "
                + Instant.ofEpochMilli(untilMillis);
    }

    /** Of a period that is whole. What it cannot show comes first, so that the verdict is the last line. */
    static String of(Path folder, Handover.Finding finding) {
        Exhibit.Period period = finding.period();
        var lines = new ArrayList<String>();
        String name = SafeText.printable(folder);
        Boolean isCut = period.isCutByARecovery();
        if (isCut == null || isCut) {
            lines.add("NOTE  " + name + ": " + (isCut == null ? OF_VERSION_1 : CUT_BY_A_RECOVERY));
        }
        if (!finding.isFinal()) {
            lines.add("NOTE  " + name + ": " + NOT_FINAL);
        }
        if (finding.hasOlder()) {
            lines.add("NOTE  " + name + ": It also has messages from before its beginning.");
        }
        String heading = !finding.isConclusive() ? "NOT CONCLUSIVE" : finding.isFinal() ? "WHOLE" : "WHOLE SO FAR";
        lines.add(heading + "  " + name + ": " + SafeText.count(period.messageCount(), "message") + " of "
                + period.topic() + ", " + timesOf(period.sinceMillis(), period.untilMillis()) + ".");
        return String.join("\n", lines);
    }

    static String describe(FileVerdict.OfExport export) {
        ChainAudit.Extent extent = export.extent();
        BatchHeader first = extent.first();
        ChainHead last = extent.last();
        String offsets =
                extent.records() == 0 ? "" : ", at offsets " + first.firstOffset() + " to " + (last.nextOffset() - 1);
        return String.join(
                        "\n",
                        "  export of     " + SafeText.count(extent.records(), "message") + offsets,
                        topicLine(export.placement(), last.partition()),
                        "  logged        " + Instant.ofEpochMilli(first.timeMillis()) + " to "
                                + Instant.ofEpochMilli(last.timeMillis()),
                        "  heights       " + first.height() + " to " + last.height() + ", with none missing",
                        "  chain hash    " + last.hash())
                + (extent.unsignedRecords() == 0 ? "" : "\n  " + unsigned(extent.unsignedRecords()))
                + caveat(export.isConclusive());
    }

    private static String topicLine(Placement placement, int partition) {
        return "  topic         " + placement.topic() + ", partition " + placement.indexOf(partition) + ", in group "
                + placement.groupOf(partition);
    }

    static String unsigned(long records) {
        return SafeText.count(records, "record")
                + " in the log without a right signature, which the publisher can disown.";
    }

    private static String describe(ProvenOffence found) {
        return String.join(
                        "\n",
                        "  evidence that " + found.charge(),
                        "  one vote      " + describe(found.evidence().first()),
                        "  the other     " + describe(found.evidence().second()),
                        "  signed with   "
                                + found.culprits().stream()
                                        .map(VerdictText::keyOf)
                                        .collect(Collectors.joining(", "))
                                + " in group " + found.evidence().group())
                + caveat(found.isConclusive());
    }

    private static String keyOf(ProvenOffence.Culprit culprit) {
        return culprit.name() + "'s " + (culprit.isKeyRetired() ? "retired " : "") + "node key";
    }

    private static String describe(QuorumProof votes) {
        Leaf leaf = votes.leaf();
        return votes.phase() + " in view " + leaf.view() + " at height " + leaf.height() + " for " + leaf.batchHash();
    }

    private static String describe(Receipt receipt, Roster roster) {

        AppId app = receipt.publisher().app();
        return String.join(
                        "\n",
                        contentOf(ProvenMessage.of(receipt, roster)),
                        topicLine(receipt.provenance().placement(), receipt.partitionId()),
                        "  publisher     " + receipt.publisherMember(roster) + "/" + app.name()
                                + (app.isGuest()
                                        ? ", a guest until " + Instant.ofEpochMilli(app.guestUntilMillis())
                                        : "")
                                + ", instance " + receipt.publisher().instance() + ", sequence " + receipt.sequence(),
                        "  logged at     offset " + receipt.offset() + " in " + roster.name() + ", "
                                + Instant.ofEpochMilli(receipt.timeMillis()),
                        "  chain hash    " + receipt.chainHash(),
                        "  certified by  " + signersOf(receipt, roster))
                + (receipt.messageKey() == null
                        ? ""
                        : "\n  Its key shows what the publisher sealed. Whether the readers could open it too, any of them can check with `tally open`.");
    }

    private static String signersOf(Receipt verified, Roster roster) {
        try {
            return String.join(
                    ", ",
                    verified.provenance()
                            .rosterProof()
                            .verifierFor(roster, verified.group())
                            .signersOf(
                                    verified.proof().batch().header(),
                                    verified.proof().batch().certificate()));
        } catch (InvalidProofException e) {
            throw new IllegalStateException("A receipt that was valid no longer is", e);
        }
    }

    private static String contentOf(ProvenMessage message) {
        if (message.isSealed()) {
            return "  message       (encrypted; a reader can add its key with `tally open`)";
        }
        Content content = message.content().orElse(null);
        if (content == null) {
            return "  not a record  " + SafeText.exact(message.record());
        }
        var lines = new ArrayList<String>();
        lines.add(content.value() == null ? "  no value" : "  message       " + SafeText.exact(content.value()));
        if (content.key() != null) {
            lines.add("  key           " + SafeText.exact(content.key()));
        }
        for (Header header : content.headers()) {
            // Only the first bare = ends the name.
            String name = SafeText.exact(header.name().getBytes(StandardCharsets.UTF_8))
                    .replace("=", "\\=");
            lines.add("  header        " + name + (header.value() == null ? "" : "=" + SafeText.exact(header.value())));
        }
        if (content.timestampMillis() != null) {
            lines.add(
                    "  timestamp     " + Instant.ofEpochMilli(content.timestampMillis()) + ", by the publisher's word");
        }
        return String.join("\n", lines);
    }
}

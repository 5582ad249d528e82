package org.tallystick.client.offline;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;

/** What a file proves. */
public sealed interface FileVerdict {
    /** As docs/reference/formats.md gives them, for comparing verifiers. */
    Map<String, Object> fields();

    default boolean isValid() {
        return !(this instanceof Invalid || this instanceof OfUnsignedReceipt);
    }

    /** False if it is invalid, or if whoever has obtained retired keys could have made it. */
    boolean isConclusive();

    /** A receipt whose message is logged, under a right signature or a wrong one. */
    sealed interface WithReceipt extends FileVerdict {
        Receipt receipt();

        Roster roster();

        default ProvenMessage message() {
            return ProvenMessage.of(receipt(), roster());
        }
    }

    default String toJson() {
        return new ObjectMapper().valueToTree(fields()).toString();
    }

    /**
     * @param reason the rest of a sentence
     * @param mayBeSound whether it may take only another release or a later roster to verify it
     */
    record Invalid(String reason, boolean mayBeSound) implements FileVerdict {
        static Invalid of(InvalidProofException flaw) {
            return new Invalid(String.valueOf(flaw.getMessage()), flaw.mayBeSound());
        }

        @Override
        public boolean isConclusive() {
            return false;
        }

        @Override
        public Map<String, Object> fields() {
            return inOrder("valid", false, "reason", reason);
        }
    }

    /** @param roster with any changes that the receipt proves */
    record OfReceipt(Receipt receipt, Roster roster, boolean isConclusive) implements WithReceipt {
        @Override
        public Map<String, Object> fields() {
            PublisherId publisher = receipt.publisher();
            Map<String, Object> fields = valid("receipt", isConclusive, receipt.partitionId());
            putPlace(fields, receipt.provenance().placement(), receipt.partitionId());
            Map<String, Object> who = inOrder(
                    "member",
                    receipt.publisherMember(roster),
                    "app",
                    publisher.app().name());
            if (publisher.app().isGuest()) {
                who.put("guestUntilMillis", Long.toString(publisher.app().guestUntilMillis()));
            }
            fields.put("publisher", who);
            fields.put("offset", Long.toString(receipt.offset()));
            fields.put("timeMillis", Long.toString(receipt.timeMillis()));
            fields.put("chainHash", receipt.chainHash().toString());
            fields.put("instance", Long.toString(publisher.instance()));
            fields.put("expiresAtMillis", Long.toString(publisher.expiresAtMillis()));
            fields.put("sequence", Long.toString(receipt.sequence()));
            fields.put("recordHash", Records.hashOf(receipt.record()).toString());
            if (receipt.messageKey() != null) {
                fields.put("openedRecord", HexFormat.of().formatHex(receipt.plain()));
            }
            return fields;
        }
    }

    /** The message is logged, but under a wrong signature, so who published it is the quorum's word only. */
    record OfUnsignedReceipt(Receipt receipt, Roster roster, boolean isConclusive) implements WithReceipt {
        @Override
        public Map<String, Object> fields() {
            Map<String, Object> fields = new OfReceipt(receipt, roster, isConclusive).fields();
            fields.put("valid", false);
            fields.put("kind", "unsigned-receipt");
            fields.put("reason", "the message is logged, but the publisher's signature is wrong");
            return fields;
        }
    }

    /** @param isConclusive whether both the placement and the batches are */
    record OfExport(Placement placement, ChainAudit.Extent extent, boolean isConclusive) implements FileVerdict {
        @Override
        public Map<String, Object> fields() {
            Map<String, Object> fields =
                    valid("export", isConclusive, extent.first().partition());
            putPlace(fields, placement, extent.first().partition());
            fields.put("firstOffset", Long.toString(extent.first().firstOffset()));
            fields.put("nextOffset", Long.toString(extent.last().nextOffset()));
            fields.put("firstHeight", Long.toString(extent.first().height()));
            fields.put("lastHeight", Long.toString(extent.last().height()));
            fields.put("chainHash", extent.last().hash().toString());
            fields.put("unsigned", Long.toString(extent.unsignedRecords()));
            return fields;
        }
    }

    /** It says which messages the period has. Only exports can show them. */
    record OfPeriod(PeriodProof period, boolean isConclusive) implements FileVerdict {
        @Override
        public Map<String, Object> fields() {
            Map<String, Object> fields =
                    valid("period", isConclusive, period.topic().firstPartition());
            fields.put("topic", period.topic().name());
            fields.put("sinceMillis", Long.toString(period.sinceMillis()));
            fields.put("untilMillis", Long.toString(period.untilMillis()));
            fields.put("closedUntilMillis", Long.toString(period.closedUntilMillis()));
            PeriodProof.Terms terms = period.terms();
            if (terms != null) {
                fields.put("terms", inOrder("ofACopy", terms.isOfACopy(), "cutByARecovery", terms.isCutByARecovery()));
            }
            fields.put(
                    "partitions",
                    period.stretches().stream().map(OfPeriod::fieldsOf).toList());
            fields.put(
                    "lastHashes",
                    period.stretches().stream()
                            .map(stretch -> Objects.toString(stretch.lastHash(), ""))
                            .toList());
            return fields;
        }

        private static Map<String, Object> fieldsOf(PeriodProof.Stretch stretch) {
            Map<String, Object> fields =
                    inOrder("partitionId", stretch.partitionId(), "firstOffset", Long.toString(stretch.firstOffset()));
            fields.put("nextOffset", Long.toString(stretch.nextOffset()));
            return fields;
        }
    }

    record OfEvidence(ProvenOffence found) implements FileVerdict {
        @Override
        public boolean isConclusive() {
            return found.isConclusive();
        }

        @Override
        public Map<String, Object> fields() {
            Map<String, Object> fields = valid("evidence", found.isConclusive(), found.partition());
            fields.put("offence", found.offence().label());
            fields.put("group", found.evidence().group());
            fields.put("height", Long.toString(found.height()));
            fields.put(
                    "culprits",
                    found.culprits().stream().map(OfEvidence::fieldsOf).toList());
            return fields;
        }

        private static Map<String, Object> fieldsOf(ProvenOffence.Culprit culprit) {
            Map<String, Object> fields = inOrder("member", culprit.member(), "name", culprit.name());
            fields.put("retired", culprit.isKeyRetired());
            return fields;
        }
    }

    private static Map<String, Object> valid(String kind, boolean isConclusive, int partition) {
        Map<String, Object> fields = inOrder("valid", true, "kind", kind);
        fields.put("conclusive", isConclusive);
        fields.put("partitionId", partition);
        return fields;
    }

    private static void putPlace(Map<String, Object> fields, Placement placement, int partition) {
        fields.put("topic", placement.topic());
        fields.put("partition", placement.indexOf(partition));
        fields.put("group", placement.groupOf(partition));
    }

    private static Map<String, Object> inOrder(String name, Object value, String nextName, Object nextValue) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put(name, value);
        fields.put(nextName, nextValue);
        return fields;
    }
}

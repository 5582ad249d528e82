package org.tallystick.checker.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Receipts from after changes of the roster, taken from the published vectors. */
class ProvenChangeTest {
    private static final Path VECTORS = Path.of("../../docs/vectors");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "plain",
                "after-changes",
                "names-a-lost-height",
                "change-at-its-expiry",
                "of-a-former-member",
                "of-its-successor",
                "credential-kept"
            })
    void aValidReceiptNamesItsMemberUnderAnEarlyOrALateRosterFile(String name) throws Exception {
        JsonNode vector = new ObjectMapper()
                .readTree(VECTORS.resolve("vectors.json").toFile()).findParents("file").stream()
                        .filter(each -> each.required("name").asText().equals("receipts/" + name))
                        .findFirst()
                        .orElseThrow();
        String member = vector.requiredAt("/verdict/publisher/member").asText();

        assertThat(verifierOfEpoch(0).verify(receipt(name)).member()).isEqualTo(member);
        assertThat(verifierOfEpoch(3).verify(receipt(name)).member()).isEqualTo(member);
    }

    @ParameterizedTest
    @CsvSource({
        "change-skipped, a change of the roster is missing",
        "change-expired, after it had expired",
        "change-with-four-approvals, too few members approved",
        "change-approved-twice, an approval does not count",
        "key-retired-before, signature is wrong",
        "epoch-backdated, another epoch",
        "epoch-falls, does not follow",
        "former-members-app-afterwards, credential is not from its member",
        "successors-app-beforehand, credential is not from its member",
        "credential-voided, credential is not from its member"
    })
    void aReceiptThatBreaksARuleOfChangesIsRefused(String name, String why) {
        assertThatThrownBy(() -> verifierOfEpoch(0).verify(receipt(name))).hasMessageContaining(why);
    }

    @ParameterizedTest
    @CsvSource({
        "fifth-member, joiner-4",
        "old-batch-in-a-larger-view, customs",
        "newcomer-in-an-added-group, customs",
        "group-chartered-by-five, customs",
        "four-of-the-remaining-six, customs",
        "group-chartered-beside-a-vacant-seat, customs"
    })
    void aReceiptOfAGrownExchangeIsProvenFromItsFourFounders(String name, String member) throws Exception {
        assertThat(verifierOf("four-0").verify(receipt(name)).member()).isEqualTo(member);
    }

    @ParameterizedTest
    @CsvSource({"seat-not-accepted, too few members approved", "seat-accepted-by-a-founder, signature is wrong"})
    void aSeatNeedsItsMembersAcceptance(String name, String why) {
        assertThatThrownBy(() -> verifierOf("four-0").verify(receipt(name))).hasMessageContaining(why);
    }

    @ParameterizedTest
    @CsvSource({
        "three-of-five, too few members attested",
        "new-batch-in-a-smaller-view, of other members",
        "view-of-more-members, of other members",
        "quorum-from-before-the-charter, of other members",
        "newcomer-in-a-smaller-view, a signer is not in the roster",
        "leaver-in-a-later-view, a signer is not in the roster",
        "smaller-quorum-in-an-earlier-view, too few members attested",
        "new-batch-by-the-earlier-members, of other members",
        "founders-view-in-a-group-of-their-size, of other members",
        "publisher-that-has-left, member is not in the roster",
        "three-members-left, fewer than four",
        "publisher-before-its-seat, member is not in the roster"
    })
    void aReceiptIsJudgedByTheMembersOfItsOwnView(String name, String why) {
        assertThatThrownBy(() -> verifierOf("four-0").verify(receipt(name))).hasMessageContaining(why);
    }

    @Test
    void changingAnyByteSpoilsAReceiptWithChanges() throws IOException {
        ReceiptVerifier verifier = verifierOfEpoch(0);
        byte[] receipt = receipt("after-changes");
        for (int i = 0; i < receipt.length; i++) {
            byte[] changed = receipt.clone();
            changed[i] ^= (byte) (1 << (i % 8));
            assertThatThrownBy(() -> verifier.verify(changed), "byte %d", i)
                    .isInstanceOf(InvalidReceiptException.class);
        }
    }

    private static ReceiptVerifier verifierOfEpoch(int epoch) throws IOException {
        return verifierOf("harbour-" + epoch);
    }

    private static ReceiptVerifier verifierOf(String roster) throws IOException {
        return new ReceiptVerifier(VECTORS.resolve("roster-" + roster + ".json"));
    }

    private static byte[] receipt(String name) throws IOException {
        return Files.readAllBytes(VECTORS.resolve("receipts/" + name + ".receipt"));
    }
}

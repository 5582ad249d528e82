package org.tallystick.checker.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.checker.CheckRules;
import org.tallystick.checker.HistoryChecker;
import org.tallystick.checker.Violation;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;
import org.tallystick.checker.history.Recorder;

/** Wrong receipts are refused. That the real system's receipts pass is shown by the acceptance module. */
class ReceiptVerifierTest {
    private static final ObservedMessage MESSAGE =
            new ObservedMessage(0, Fingerprint.of(ReceiptForge.APP), 5, Fingerprint.of(ReceiptForge.VALUE));

    @TempDir
    Path directory;

    private final ReceiptForge forge = new ReceiptForge("tidewater");
    private Path roster;
    private ReceiptVerifier verifier;

    @BeforeEach
    void readRoster() throws IOException {
        roster = forge.writeRoster(directory.resolve("roster.json"));
        verifier = new ReceiptVerifier(roster);
    }

    @Test
    void aDescendantsCertificateAndAVoteThatLeavesOutAnotherLeafAreFine() throws Exception {
        long chainHash = verifier.verify(forge.receipt()).chainHash();
        forge.descendants = 2;
        forge.leftOut = new byte[] {0b01};
        assertThat(verifier.verify(forge.receipt()).shows(MESSAGE, 44, chainHash))
                .isTrue();
    }

    @Test
    void aReceiptNamesItsTopicAndItsMember() throws Exception {
        assertThat(verifier.verify(forge.receipt()))
                .extracting(
                        ReceiptVerifier.Proven::topic,
                        ReceiptVerifier.Proven::partition,
                        ReceiptVerifier.Proven::member)
                .containsExactly(ReceiptForge.TOPIC, 1, "m1");
    }

    @Test
    void changingAnyByteOrTheLengthSpoilsAReceipt() {
        forge.descendants = 1;
        byte[] receipt = forge.receipt();
        for (int i = 0; i < receipt.length; i++) {
            byte[] changed = receipt.clone();
            changed[i] ^= (byte) (1 << (i % 8));
            byte[] cut = Arrays.copyOf(receipt, i);
            assertThatThrownBy(() -> verifier.verify(changed), "byte %d", i)
                    .isInstanceOf(InvalidReceiptException.class);
            assertThatThrownBy(() -> verifier.verify(cut), "length %d", i).isInstanceOf(InvalidReceiptException.class);
        }
        assertThatThrownBy(() -> verifier.verify(Arrays.copyOf(receipt, receipt.length + 1)))
                .hasMessageContaining("left over");
    }

    @Test
    void wellSignedReceiptsThatBreakARuleAreRefused() {
        expectRefusal("too few members", wrong -> wrong.signers = List.of(0, 1, 2, 3));
        expectRefusal("counted twice", wrong -> wrong.signers = List.of(0, 1, 2, 3, 3));
        expectRefusal("not in the roster", wrong -> wrong.signers = List.of(0, 1, 2, 3, 7));
        expectRefusal("not attestations", wrong -> wrong.phase = 1);
        expectRefusal("leaves this batch out", wrong -> wrong.leftOut = new byte[] {0b10});
        expectRefusal("zero byte", wrong -> wrong.leftOut = new byte[] {0});
        expectRefusal("another epoch", wrong -> wrong.epoch = 1);
        expectRefusal("another partition", wrong -> wrong.slicePartition = 8);
        expectRefusal("another batch", wrong -> wrong.leafHeightError = 1);
        expectRefusal("publisher's signature", wrong -> wrong.authorKey = 51);
        expectRefusal("credential is not from its member", wrong -> wrong.issuerKey = 52);
        expectRefusal("not in the topic", wrong -> wrong.firstPartition = 5);
        expectRefusal("not in the topic", wrong -> wrong.firstPartition = 10);
        expectRefusal("another group hosts", wrong -> wrong.hostingGroup = 1);
        expectRefusal("not in the checkpoint", wrong -> wrong.placements = 3);
        expectRefusal("not of the governance log", wrong -> wrong.checkpointPartition = 9);
        expectRefusal("too few members", wrong -> wrong.placementSigners = List.of(0, 1, 2, 3));
        expectRefusal("does not follow", wrong -> {
            wrong.descendants = 1;
            wrong.descendantGroup = 1;
        });
        expectRefusal("does not follow", wrong -> {
            wrong.descendants = 1;
            wrong.descendantOffsetError = 1;
        });
        assertThatThrownBy(() -> verifier.verify(new ReceiptForge("elsewhere").receipt()))
                .hasMessageContaining("signature is wrong");
    }

    @Test
    void theNeutralKeySignsNothing() {
        // With key and R neutral and S = 0, the verification equation holds for every message.
        byte[] neutral = new byte[32];
        neutral[0] = 1;
        assertThat(new SignatureChecker().verify(neutral, ReceiptForge.VALUE, Arrays.copyOf(neutral, 64)))
                .isFalse();
    }

    @Test
    void theCheckerReportsAReceiptThatIsInvalidOrProvesSomethingElse() throws Exception {
        byte[] receipt = forge.receipt();
        long chainHash = verifier.verify(receipt).chainHash();
        try (var recorder = Recorder.create(directory, "load")) {
            recorder.receipt(MESSAGE, 44, chainHash, receipt);

            recorder.receipt(MESSAGE, 45, chainHash, receipt);
            recorder.receipt(MESSAGE, 44, chainHash + 1, receipt);
            recorder.receipt(new ObservedMessage(0, 1, 5, MESSAGE.content()), 44, chainHash, receipt);
            recorder.receipt(new ObservedMessage(0, MESSAGE.publisher(), 4, MESSAGE.content()), 44, chainHash, receipt);
            recorder.receipt(new ObservedMessage(0, MESSAGE.publisher(), 5, 666), 44, chainHash, receipt);
            forge.signers = List.of(0, 1);
            recorder.receipt(MESSAGE, 44, chainHash, forge.receipt());
        }

        var verdict = HistoryChecker.judge(directory, CheckRules.forMembers(7).withRoster(roster));
        assertThat(verdict.violations()).isEqualTo(Map.of(Violation.BAD_RECEIPT, 6L));
        assertThat(verdict.receiptsVerified()).isEqualTo(1);
    }

    @Test
    void theCheckerReportsAReceiptThatNamesAnotherTopicOrMember() throws Exception {
        byte[] receipt = forge.receipt();
        long chainHash = verifier.verify(receipt).chainHash();
        List<Long> origins = List.of(
                Fingerprint.ofOrigin(ReceiptForge.TOPIC, 1, "m1", ReceiptForge.APP),
                Fingerprint.ofOrigin("another", 1, "m1", ReceiptForge.APP),
                Fingerprint.ofOrigin(ReceiptForge.TOPIC, 1, "m2", ReceiptForge.APP));
        try (var recorder = Recorder.create(directory, "load")) {
            for (int partition = 0; partition < origins.size(); partition++) {
                var message =
                        new ObservedMessage(partition, MESSAGE.publisher(), MESSAGE.sequence(), MESSAGE.content());
                recorder.sent(message, 1_000);
                recorder.abandoned(message);
                recorder.origin(message, origins.get(partition));
                recorder.receipt(message, 44, chainHash, receipt);
            }
        }

        var verdict = HistoryChecker.judge(directory, CheckRules.forMembers(7).withRoster(roster));
        assertThat(verdict.violations()).isEqualTo(Map.of(Violation.WRONG_ORIGIN, 2L));
        assertThat(verdict.violationsByPartition()).containsOnlyKeys(1, 2);
    }

    private void expectRefusal(String why, Consumer<ReceiptForge> flaw) {
        var wrong = new ReceiptForge("tidewater");
        flaw.accept(wrong);
        assertThatThrownBy(() -> verifier.verify(wrong.receipt())).hasMessageContaining(why);
    }
}

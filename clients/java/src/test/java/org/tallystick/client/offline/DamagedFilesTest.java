package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteWriter;

/** Whatever is done to a file, the answer is a verdict, and never that of something which was not signed. */
class DamagedFilesTest {
    private static final int MUTATIONS = 10_000;
    private static final List<String> EXHAUSTED = List.of(
            "receipts/through-descendants.receipt",
            "exports/whole-log.export",
            "periods/one-batch.period",
            "evidence/fork-at-two-heights.evidence");

    @Test
    void noChangedByteAndNoCutGoesUnnoticed() throws Exception {
        Map<String, ProofVector> all = VectorsTest.all();
        for (String name : EXHAUSTED) {
            ProofVector proofVector = Objects.requireNonNull(all.get(name));
            for (int at = 0; at < proofVector.bytes().length; at++) {
                byte[] changed = proofVector.bytes().clone();
                changed[at] ^= (byte) (1 << at % 8);
                for (byte[] damaged : List.of(changed, Arrays.copyOf(proofVector.bytes(), at))) {
                    assertThat(ProofFiles.check(damaged, proofVector.roster()))
                            .as("%s at byte %d", name, at)
                            .isInstanceOf(FileVerdict.Invalid.class);
                }
            }
        }
    }

    @Test
    void splicesAndExtremeNumbersProveNothingNew() throws Exception {
        List<ProofVector> vectors = List.copyOf(VectorsTest.all().values());
        Set<String> truths = vectors.stream()
                .filter(proofVector ->
                        proofVector.isValid() || proofVector.expected().contains("unsigned-receipt"))
                .map(proofVector -> claimOf(ProofFiles.check(proofVector.bytes(), proofVector.roster())))
                .collect(Collectors.toSet());
        var random = new Random(1);
        for (int i = 0; i < MUTATIONS; i++) {
            ProofVector proofVector = vectors.get(random.nextInt(vectors.size()));
            byte[] donor = vectors.get(random.nextInt(vectors.size())).bytes();
            FileVerdict verdict = ProofFiles.check(mutate(proofVector.bytes(), donor, random), proofVector.roster());
            if (!(verdict instanceof FileVerdict.Invalid)) {
                assertThat(claimOf(verdict))
                        .as("mutation %d, of %s", i, proofVector.name())
                        .isIn(truths);
            }
        }
    }

    /** A splice may well carry another roster's changes, and so make a true file more or less conclusive. */
    private static String claimOf(FileVerdict verdict) {
        return verdict.toJson().replaceAll("\"(conclusive|retired)\":\\w+", "");
    }

    private static byte[] mutate(byte[] file, byte[] donor, Random random) {
        int at = random.nextInt(file.length + 1);
        int end = Math.min(file.length, at + random.nextInt(9));
        byte[] middle = new byte[end - at];
        switch (random.nextInt(5)) {
            case 0 -> random.nextBytes(middle);
            case 1 -> Arrays.fill(middle, (byte) (random.nextBoolean() ? 0xff : 0x7f));
            case 2 -> middle = new byte[random.nextInt(9)];
            case 3 -> {
                middle = Arrays.copyOfRange(donor, Math.min(donor.length, at), donor.length);
                end = file.length;
            }
            default -> {}
        }
        return new ByteWriter()
                .raw(file, 0, at)
                .raw(middle)
                .raw(file, end, file.length - end)
                .toArray();
    }
}

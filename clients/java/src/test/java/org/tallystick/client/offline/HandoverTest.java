package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.offline.HandoverVectors.Case;
import org.tallystick.ledger.log.Batch;

class HandoverTest {
    private final HandoverVectors vectors = new HandoverVectors();

    HandoverTest() throws IOException {}

    @Test
    void whateverIsDoneToItsFilesAValidHandoverHasExactlyTheMessagesOfItsPeriods() throws IOException {
        int valid = 0;
        for (int seed = 0; seed < 600; seed++) {
            Case one = vectors.drawn(seed);
            Handover handover = vectors.judge(one);
            if (handover.isValid()) {
                var logged = new HashSet<String>();
                one.files().stream()
                        .map(given -> vectors.truths.get(given.file()))
                        .filter(Objects::nonNull)
                        .flatMap(truth -> truth.batches().stream())
                        .forEach(batch -> logged.addAll(messagesOf(batch)));
                List<String> rows = rowsOf(one, handover);
                assertThat(rows).as(one.toString()).containsExactlyInAnyOrderElementsOf(logged);
                assertThat(rows.stream().map(row -> row.substring(0, row.indexOf(' '))))
                        .as(one.toString())
                        .doesNotHaveDuplicates();
                valid++;
            }
        }
        assertThat(valid).isBetween(150, 450);
    }

    @Test
    void anExportOfALostBranchDoesNotStandInForAPart() throws IOException {
        Handover handover = judge("all -all-1.export +lost-1.export");

        assertThat(handover.isValid()).isFalse();
        assertThat(handover.periods().get(0).lacks())
                .singleElement()
                .asString()
                .contains("offsets 0 to 7 of partition 1", "other messages");
    }

    @Test
    void periodsOfTwoBranchesMakeNoTableTogether() throws IOException {
        assertThat(judge("lost").isValid()).isTrue();
        assertThat(judge("short lost").periods()).hasSize(2).noneMatch(Handover.Finding::isWhole);
    }

    @Test
    void aCopyThatIsSplicedAcrossARecoveryIsNotValid() throws IOException {
        assertThat(judge("copy-1 lost-copy-2").isValid()).isTrue();
        assertThat(judge("copy-1 lost-copy-2 copy-3").periods())
                .extracting(Handover.Finding::isWhole)
                .containsExactly(true, false, true);
    }

    @Test
    void furtherProofsAndFilesNeitherHideNorDoubleAMessage() throws IOException {
        Case one = vectors.of("", "+short.period all +all-1.export +one.receipt +last-day.period");

        assertThat(rowsOf(one, vectors.judge(one))).hasSize(16).doesNotHaveDuplicates();
    }

    @Test
    void partsWithoutTheirProofAreNotValid() throws IOException {
        Handover handover = judge("all -all.period -all-2.export");

        assertThat(handover.isValid()).isFalse();
        assertThat(handover.partsWithoutProof()).containsExactly(0);
    }

    @Test
    void onlyACopyMayHaveNoHoleWhateverItsFoldersAreCalled() throws IOException {
        assertThat(judge("short last-day").isValid()).isTrue();
        assertThat(judge("copy-1 copy-3").periods().get(1).lacks())
                .singleElement()
                .asString()
                .contains("all between");
    }

    @Test
    void aPeriodWhoseWordsCameAtOnceIsFinalOnlyBesideItsSuccessor() throws IOException {
        assertThat(judge("copy-1 copy-2 copy-3").periods())
                .extracting(Handover.Finding::isFinal)
                .containsExactly(true, true, false);
        assertThat(judge("copy-1").periods()).noneMatch(Handover.Finding::isFinal);
        assertThat(judge("copy-1 copy-2 -copy-2-1.export").periods()).noneMatch(Handover.Finding::isFinal);
    }

    private Handover judge(String words) throws IOException {
        return vectors.judge(vectors.of("", words));
    }

    private static List<String> messagesOf(Batch batch) {
        return LongStream.range(batch.firstOffset(), batch.nextOffset())
                .mapToObj(offset -> batch.partition() + "/" + offset + " " + batch.hash())
                .toList();
    }

    private List<String> rowsOf(Case one, Handover handover) throws IOException {
        var found = new ArrayList<String>();
        for (Handover.Rows rows : handover.rows()) {
            var in = new ByteArrayInputStream(vectors.bytesOf(one.files().get(rows.file())));
            ProofFiles.checkTelling(in, vectors.roster, new ProofFiles.Listener() {
                @Override
                public boolean wantsMessages() {
                    return true;
                }

                @Override
                public void onMessage(ProvenMessage message) {
                    if (message.offset() >= rows.firstOffset() && message.offset() < rows.nextOffset()) {
                        found.add(message.batch().partition() + "/" + message.offset() + " "
                                + message.batch().hash());
                    }
                }
            });
        }
        return found;
    }
}

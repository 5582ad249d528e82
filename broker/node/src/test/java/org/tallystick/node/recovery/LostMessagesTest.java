package org.tallystick.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

class LostMessagesTest {
    private static final PrivateKeys KEYS = PrivateKeys.generate(new Random(1));

    private final ExchangeFolder files;

    LostMessagesTest(@TempDir Path folder) {
        files = Founding.onLoopback(folder, 4);
    }

    @Test
    void eachMessageOfEveryLostBranchIsWrittenOnce() throws IOException {
        var lost = new LostMessages(files.roster());
        lost.add(branchOf("kept", "common", "first branch"), 1);
        lost.add(branchOf("kept", "common", "second branch", "its end"), 1);

        var written = new ArrayList<String>();
        lost.writeTo(new Rescue.Sink() {
            @Override
            public void add(Rescue.Found found) {
                written.add(found.firstOffset() + " "
                        + new String(found.slice().records().toList().getFirst(), UTF_8));
            }

            @Override
            public void sync() {}
        });

        assertThat(written).containsExactly("1 common", "2 first branch", "2 second branch", "3 its end");
    }

    private Rescue.Locked branchOf(String... texts) {
        return new Rescue.Locked(logOf(files, texts));
    }

    /** A batch of partition 1 for each text. */
    static List<Batch> logOf(ExchangeFolder files, String... texts) {
        Digest exchange = files.roster().exchange();
        var credential = Credential.issue(exchange, files.authority(0), new AppId(0, "app", KEYS.publicKeys()));
        var batches = new ArrayList<Batch>();
        ChainHead head = ChainHead.genesis(exchange, 1);
        for (String text : texts) {
            var records = Records.of(List.of(text.getBytes(UTF_8)));
            var header = new SliceHeader(new PublisherId(credential.app(), 0), 1, 0, batches.size(), 1, records.root());
            Authorship signed = Authorship.sign(exchange, credential, KEYS.signing(), List.of(header))
                    .getFirst();
            batches.add(Batch.after(head, 0, 0, 1, 0, List.of(new Slice(header, signed, records))));
            head = batches.getLast().head();
        }
        return batches;
    }
}

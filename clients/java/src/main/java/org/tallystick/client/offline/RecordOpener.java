package org.tallystick.client.offline;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Catalog;

/** Opens sealed records of one topic that no log holds any more, such as those that a recovery has given up. It needs no network. */
public final class RecordOpener {
    private final TopicKeys keys;

    private RecordOpener(TopicKeys keys) {
        this.keys = keys;
    }

    /**
     * Empty unless the catalog has an encrypted topic with that partition ID. It does not keep the catalog.
     *
     * @param reader must hold its member's secret
     */
    public static Optional<RecordOpener> of(int partitionId, Catalog catalog, ClientProfile reader) {
        var holder = new KeyHolder(new Identity(reader.roster(), reader.credential(), reader.keys(), reader.keyring()));
        return catalog.topicOf(partitionId)
                .filter(topic -> !catalog.keys().grantsOf(topic).isEmpty())
                .map(topic -> new RecordOpener(new TopicKeys(topic, catalog, holder)));
    }

    /** @throws MalformedException that says why it cannot be opened */
    public byte[] open(byte[] record, RecordOrigin origin) {
        SealedRecord sealed = SealedRecord.decode(ByteBuffer.wrap(record));
        return sealed.open(keys.messageKey(sealed, origin), origin);
    }
}

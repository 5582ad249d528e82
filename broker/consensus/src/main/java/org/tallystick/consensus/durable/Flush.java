package org.tallystick.consensus.durable;

import java.util.List;
import org.tallystick.consensus.message.Statement;

/** One group commit: records to sync, and the statements that may be signed once they are. */
public final class Flush {
    final List<JournalRecord> records;
    final List<Statement> statements;

    public Flush(List<JournalRecord> records, List<Statement> statements) {
        this.records = records;
        this.statements = statements;
    }

    public List<Statement> statements() {
        return statements;
    }
}

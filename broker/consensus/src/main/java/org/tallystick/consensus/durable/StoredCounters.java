package org.tallystick.consensus.durable;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement.Progress;

/** What is left of a run of {@link JournalRecord.Witnessed} and {@link JournalRecord.WitnessedUnchecked} records. */
public final class StoredCounters {
    private final Map<Integer, Signed<Progress>> checked = new TreeMap<>();
    private final Map<Integer, Signed<Progress>> unchecked = new TreeMap<>();

    public void putChecked(Signed<Progress> progress) {
        checked.put(progress.signer(), progress);
        unchecked.remove(progress.signer());
    }

    public void putUnchecked(Signed<Progress> progress) {
        unchecked.put(progress.signer(), progress);
    }

    /** A peer's first entry is checked, and its second is not. An unchecked one alone, as a damaged journal may leave, is left out. */
    public List<Signed<Progress>> toList() {
        return Stream.concat(
                        checked.values().stream(),
                        unchecked.values().stream().filter(each -> checked.containsKey(each.signer())))
                .toList();
    }

    /** Takes the next entry of {@link #toList}. */
    public void restore(Signed<Progress> progress) {
        (checked.containsKey(progress.signer()) ? unchecked : checked).put(progress.signer(), progress);
    }

    public boolean isEmpty() {
        return checked.isEmpty() && unchecked.isEmpty();
    }

    public void moveTo(List<JournalRecord> records) {
        checked.values().forEach(progress -> records.add(new JournalRecord.Witnessed(progress)));
        unchecked.values().forEach(progress -> records.add(new JournalRecord.WitnessedUnchecked(progress)));
        checked.clear();
        unchecked.clear();
    }
}

package org.tallystick.fuzz;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.fuzz.subject.Subject;

/** What Jazzer calls, in a process of its own. With several targets, an input's first byte chooses among them. */
public final class JazzerEntry {
    private static final List<Subject> SUBJECTS = new ArrayList<>();

    private JazzerEntry() {}

    public static void fuzzerInitialize(String[] labels) throws Exception {
        for (String label : labels) {
            SUBJECTS.add(FuzzTarget.labelled(label).subject());
        }
    }

    public static void fuzzerTestOneInput(byte[] input) throws Exception {
        if (SUBJECTS.size() == 1) {
            SUBJECTS.getFirst().run(input);
        } else {
            SUBJECTS.get(Subject.choiceOf(input, SUBJECTS.size())).run(Subject.restOf(input));
        }
    }
}

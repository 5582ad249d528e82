package org.tallystick.fuzz;

import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.transport.CertificateSubject;
import org.tallystick.transport.FramingSubject;

/** What can be fuzzed. Each subject's documentation says what it must withstand. */
enum FuzzTarget {
    PEER_MESSAGES(PeerMessageSubject::new),
    CLIENT_MESSAGES(ClientMessageSubject::new),
    CHECKPOINTS(CheckpointSubject::new),
    RECORDS(RecordSubject::new),
    JOURNAL(JournalSubject::new),
    INDEX(IndexSubject::new),
    CERTIFICATES(CertificateSubject::new),
    FRAMING(FramingSubject::new),
    CONFIG_FILES(ConfigSubject::new),
    LYING_PEER(LyingPeerSubject::new),
    LYING_SERVER(LyingServerSubject::new),
    LYING_CLIENT(LyingClientSubject::new);

    @SuppressWarnings("ImmutableEnumChecker") // A constructor reference has no state.
    private final Callable<Subject> subject;

    FuzzTarget(Callable<Subject> subject) {
        this.subject = subject;
    }

    static FuzzTarget labelled(String label) {
        return Arrays.stream(values())
                .filter(fuzzTarget -> fuzzTarget.label().equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("There is no target " + label + ". Choose from "
                        + Arrays.stream(values()).map(FuzzTarget::label).toList()));
    }

    String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Subject subject() throws Exception {
        return subject.call();
    }
}

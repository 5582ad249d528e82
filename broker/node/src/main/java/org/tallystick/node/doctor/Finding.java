package org.tallystick.node.doctor;

import java.util.Collection;
import java.util.stream.Collectors;

/** @param advice what to do about it; empty if all is well */
public record Finding(Verdict verdict, String subject, String text, String advice) {
    public enum Verdict {
        OK,
        /** It could not be checked. */
        SKIPPED,
        /** The node works, but should not be left so. */
        WARNING,
        /** The node will not start, or cannot do its part. */
        PROBLEM
    }

    Finding inGroups(Collection<Integer> groups) {
        String numbers = groups.stream().map(String::valueOf).collect(Collectors.joining(", "));
        return new Finding(
                verdict, subject, (groups.size() == 1 ? "Group " : "Groups ") + numbers + ": " + text, advice);
    }

    static Finding ok(String subject, String text) {
        return new Finding(Verdict.OK, subject, text, "");
    }

    static Finding skipped(String subject, String text, String advice) {
        return new Finding(Verdict.SKIPPED, subject, text, advice);
    }

    static Finding warning(String subject, String text, String advice) {
        return new Finding(Verdict.WARNING, subject, text, advice);
    }

    static Finding problem(String subject, String text, String advice) {
        return new Finding(Verdict.PROBLEM, subject, text, advice);
    }
}

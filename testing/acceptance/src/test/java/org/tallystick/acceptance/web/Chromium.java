package org.tallystick.acceptance.web;

import java.io.IOException;
import org.tallystick.ledger.roster.Address;

/** One look at a node's console in a real browser. */
public final class Chromium {
    private Chromium() {}

    /** Waits until an element that the selector picks matches the pattern, and gives the text of the whole page. */
    public static String awaitText(Address node, String page, String selector, String pattern)
            throws IOException, InterruptedException {
        NodeJs.install();
        return NodeJs.run(
                "env",
                "ADDRESS=http://" + node + "/#/" + page,
                "SELECTOR=" + selector,
                "WANTED=" + pattern,
                "npm",
                "run",
                "--silent",
                "--prefix",
                "clients/console",
                "look");
    }
}

package org.tallystick.faults.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.control.FaultSwitches;
import org.tallystick.node.local.ExchangeFolder;

/** For the demo: a node that, whenever it leads, tells half the members one story and half another. */
public final class TwoFacedNodeMain {
    private TwoFacedNodeMain() {}

    /** Takes the node's configuration file, the exchange's folder, and the number of the node's member. */
    public static void main(String[] args) throws IOException {
        int member = Integer.parseInt(args[2]);
        var alone = new BitSet();
        alone.set(member);
        new FaultSwitches(FaultyNodeMain.switchesFile(ExchangeFolder.open(Path.of(args[1])), member, 0))
                .set(Fault.EQUIVOCATE, alone, 0);
        FaultyNodeMain.main(new String[] {args[0], args[1], Long.toString(1L << member)});
    }
}

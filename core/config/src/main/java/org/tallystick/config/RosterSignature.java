package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;

/** One member's word that a roster has its keys right, and that it will run an exchange with the others listed. */
public record RosterSignature(int member, Signature signature) {
    /**
     * @param own the signer's own copy of its member file
     * @throws ConfigException if the roster misstates it, or the key is not its authority's
     */
    public static RosterSignature sign(Roster roster, MemberFile own, SigningKey authority) {
        if (!own.member().authority().equals(authority.verifyingKey())) {
            throw new ConfigException("That is not the authority key that the member file of "
                    + own.member().name() + " names, so nothing was signed. Use your own copy of your own file.");
        }
        return new RosterSignature(own.placeIn(roster), authority.sign(message(roster)));
    }

    /** The member's consent to a group that is to join the roster. */
    public static RosterSignature sign(Roster roster, Charter draft, int member, SigningKey authority) {
        return new RosterSignature(member, authority.sign(draft.message(roster.exchange())));
    }

    /** @throws ConfigException unless it is a member's signature of this very roster */
    public static RosterSignature read(Path file, Roster roster) {
        return JsonFile.read(file, "signature", in -> parse(in, roster).requireValid(in, roster));
    }

    public void write(Path file, Roster roster) {
        JsonFile.write(file, toJson(roster));
    }

    static RosterSignature parse(JsonSection in, Roster roster) {
        return new RosterSignature(in.member("member", roster), new Signature(in.hex("signature", Signature.BYTES)));
    }

    RosterSignature requireValid(JsonSection in, Roster roster) {
        if (!roster.members().get(member).authority().verifies(message(roster), signature)) {
            throw in.wrong(
                    "signature",
                    "is not that of " + roster.memberName(member) + " for the roster with fingerprint "
                            + roster.exchange() + ". Ask that member which fingerprint it signed");
        }
        return this;
    }

    ObjectNode toJson(Roster roster) {
        return JsonFile.newObject().put("member", roster.memberName(member)).put("signature", signature.toString());
    }

    /** Addresses are left out, so that a node can move. */
    private static byte[] message(Roster roster) {
        return SignaturePurpose.ROSTER.message(roster.exchange(), out -> {
            out.u32(roster.epoch()).string(roster.name()).list(roster.members());
            out.u32(roster.groups().size());
            roster.groups().forEach(group -> group.nodes().forEach(node -> out.put(node.keys())));
        });
    }
}

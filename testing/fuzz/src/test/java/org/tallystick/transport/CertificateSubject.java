package org.tallystick.transport;

import java.io.ByteArrayInputStream;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.world.SimulatedMembers;

/** Any certificate, and any identity claim inside one. Only the holder of a key may pass for its owner. */
public final class CertificateSubject implements Subject {
    private static final int CLAIM = 0;
    private static final int CERTIFICATE = 1;

    private final SimulatedMembers founders = SimulatedMembers.of(4);
    private final Roster roster = founders.roster();
    private final SimulatedMembers.App app = founders.app(0, "desk");
    private final List<IdentityClaim> claims = List.of(
            IdentityClaim.sign(
                    LevelRange.OWN,
                    roster,
                    new RemoteIdentity.Node(0, 1),
                    founders.nodeKeys(1).signing(),
                    TlsKey.publicKey()),
            IdentityClaim.sign(
                    LevelRange.OWN,
                    roster,
                    new RemoteIdentity.App(app.credential()),
                    app.keys().signing(),
                    TlsKey.publicKey()));

    @Override
    public List<byte[]> seeds() throws CertificateException {
        var seeds = new ArrayList<byte[]>();
        for (IdentityClaim claim : claims) {
            seeds.add(Subject.choosing(CLAIM, claim.encode()));
            seeds.add(Subject.choosing(CERTIFICATE, TlsKey.certify(claim).getEncoded()));
        }
        return seeds;
    }

    @Override
    public void run(byte[] input) {
        byte[] bytes = Subject.restOf(input);
        try {
            RemoteIdentity peer =
                    Subject.choiceOf(input, 2) == CLAIM ? ownerOf(bytes, TlsKey.publicKey()) : ownerOf(parse(bytes));
            Subject.require(claims.stream().anyMatch(claim -> claim.peer().equals(peer)), "a forged identity passed");
        } catch (TransportException | CertificateException expected) {
            // The promised ways to fail.
        }
    }

    private RemoteIdentity ownerOf(X509Certificate certificate) throws TransportException {
        return ownerOf(TlsKey.claimIn(certificate), certificate.getPublicKey());
    }

    private RemoteIdentity ownerOf(byte[] claim, PublicKey tlsKey) throws TransportException {
        IdentityClaim.Holder holder = IdentityClaim.decode(claim).check(tlsKey, roster);
        holder.requireCurrent(roster);
        return holder.peer();
    }

    private static X509Certificate parse(byte[] bytes) throws CertificateException {
        try {
            return (X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(bytes));
        } catch (RuntimeException e) {
            // The JDK's parser runs inside the TLS handshake, where any exception only ends the connection.
            throw new CertificateException(e);
        }
    }
}

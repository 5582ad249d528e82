package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

/**
 * What members have signed in answer to this client's nonce, whoever relayed it. That is as good as their answers on connections of
 * their own: each is later than the nonce, and made with a key in use. An answer that names a later roster than the client's does not count,
 * so a quorum also shows that no change has been missed.
 */
public final class ProvenStandings {
    private final TrustedRoster trusted;
    private final int group;
    private final Digest challenge;
    private final List<SignedStanding> answers;

    public ProvenStandings(TrustedRoster trusted, int group, Digest nonce, ToClient.Standings relayed) {
        this.trusted = trusted;
        this.group = group;
        this.challenge = relayed.path().rootFrom(MerkleTree.leafHash(nonce));
        this.answers = relayed.answers().stream()
                .sorted(Comparator.comparingLong(answer -> -answer.report().dateMillis()))
                .toList();
    }

    /** Those of a quorum, or none. */
    public List<SignedStanding.Report> ofAQuorum() {
        return latest(trusted.members.quorum());
    }

    /** A date that f + 1 members' clocks have reached, and so an honest one's. */
    public OptionalLong dateMillis() {
        return latest(trusted.members.maxFaulty() + 1).stream()
                .mapToLong(SignedStanding.Report::dateMillis)
                .min();
    }

    /** So many different members' with the latest dates, or none. It checks no more signatures than that takes. */
    private List<SignedStanding.Report> latest(int count) {
        var reports = new ArrayList<SignedStanding.Report>(count);
        var tried = new BitSet();
        for (SignedStanding answer : answers) {
            SignedStanding.Report report = answer.report();
            boolean isNew = !tried.get(answer.member());
            tried.set(answer.member());
            // P7: a node that is catching up may have lost what it knew with its disk.
            if (isNew
                    && report.standing() != Standing.CATCHING_UP
                    && report.epoch() <= trusted.roster().epoch()
                    && answer.answers(challenge, trusted.roster(), group)) {
                reports.add(report);
            }
            if (reports.size() == count) {
                return reports;
            }
        }
        return List.of();
    }
}

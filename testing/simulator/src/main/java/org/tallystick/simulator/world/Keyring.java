package org.tallystick.simulator.world;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Roster;

/** Every secret key of one run, the latest roster that any node has proof of, and which retired keys have leaked. */
public final class Keyring {
    private final Map<VerifyingKey, PrivateKeys> nodes = new HashMap<>();
    private final Map<VerifyingKey, SigningKey> authorities = new HashMap<>();
    private Roster latest;
    private int leakedEpochs;
    private IntConsumer onNewSeat = _ -> {};

    public Keyring(SimulatedMembers founders) {
        latest = founders.roster();
        for (int member = founders.size(); member < SimulatedMembers.MOST; member++) {
            SigningKey key = founders.authority(member);
            authorities.put(key.verifyingKey(), key);
        }
        for (int member : founders.members()) {
            authorities.put(founders.authority(member).verifyingKey(), founders.authority(member));
            for (int group = 0; group < latest.groups().size(); group++) {
                PrivateKeys keys = founders.inGroup(group).nodeKeys(member);
                nodes.put(keys.signing().verifyingKey(), keys);
            }
        }
    }

    /** With every group, added or not. */
    public Roster latest() {
        return latest;
    }

    public void onLearned(Roster roster) {
        int seats = latest.members().size();
        latest = amend(latest, roster);
        IntStream.range(seats, latest.members().size()).forEach(onNewSeat);
    }

    /** It is called as soon as any node has proof of the seat. */
    public void setOnNewSeat(IntConsumer onNewSeat) {
        this.onNewSeat = onNewSeat;
    }

    /** Gives a roster the other's later changes, as a connection does, and none of its groups. */
    public static Roster amend(Roster roster, Roster other) {
        Roster amended = roster;
        while (amended.epoch() < other.epoch()) {
            amended = amended.with(other.seatHistory().amendments().get(amended.epoch()));
        }
        return amended;
    }

    public PublicKeys newNodeKeys(Dice dice) {
        var keys = PrivateKeys.generate(dice);
        nodes.put(keys.signing().verifyingKey(), keys);
        return keys.publicKeys();
    }

    public VerifyingKey newAuthority(Dice dice) {
        var key = SigningKey.generate(dice);
        authorities.put(key.verifyingKey(), key);
        return key.verifyingKey();
    }

    public PrivateKeys nodeKeys(Roster roster, int group, int member) {
        return Objects.requireNonNull(
                nodes.get(roster.group(group).node(member).keys().signing()));
    }

    public SigningKey authority(int member) {
        return Objects.requireNonNull(
                authorities.get(latest.members().get(member).authority()));
    }

    public Optional<SigningKey> leakedAuthority(int member) {
        Roster then = latest.asOf(leakedEpochs);
        return (member < then.members().size() ? then.seatHistory().authoritiesOf(member) : List.<VerifyingKey>of())
                .stream().skip(1).findFirst().map(authorities::get);
    }

    /** The liars get every key that has been retired so far. */
    public void leakRetiredKeys() {
        leakedEpochs = latest.epoch();
    }

    /** The keys of the epochs before this one have leaked, if they are retired. */
    public int leakedEpochs() {
        return leakedEpochs;
    }

    public boolean hasLeaked(int epoch, int group, int member) {
        return latest.keyPeriods(group, member).stream()
                .anyMatch(key -> key.from() <= epoch && epoch <= key.through() && key.through() < leakedEpochs);
    }
}

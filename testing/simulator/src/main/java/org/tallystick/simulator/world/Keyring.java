package org.tallystick.simulator.world;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/** Every secret key of one run, the latest roster that any node has proof of, and which retired keys have leaked. */
public final class Keyring {
    private final Map<VerifyingKey, PrivateKeys> nodes = new HashMap<>();
    private final Map<VerifyingKey, SigningKey> authorities = new HashMap<>();
    private Roster latest;
    private int leakedEpochs;
    private Consumer<SeatChange> onResize = _ -> {};
    private List<Integer> homes;

    public Keyring(SimulatedMembers founders) {
        latest = founders.roster();
        homes = founders.members();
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
        while (latest.epoch() < roster.epoch()) {
            Amendment next = roster.seatHistory().amendments().get(latest.epoch());
            boolean resizes = next.change().vacates() || next.change().addsASeatTo(latest);
            latest = latest.with(next);
            if (resizes) {
                onResize.accept(next.change());
            }
        }
    }

    /** The latest in which the seat has a member. */
    public Roster lastWith(int member) {
        OptionalInt departure = latest.seatHistory().departureOf(member);
        return departure.isEmpty() ? latest : latest.asOf(departure.getAsInt() - 1);
    }

    /** The founders that will never leave. */
    public List<Integer> homes() {
        return homes;
    }

    public void setHomes(List<Integer> homes) {
        this.homes = List.copyOf(homes);
    }

    /** It is called as soon as any node has proof that a member has come or left. */
    public void setOnResize(Consumer<SeatChange> onResize) {
        this.onResize = onResize;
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
                authorities.get(latest.seatHistory().lastHolderOf(member).authority()));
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

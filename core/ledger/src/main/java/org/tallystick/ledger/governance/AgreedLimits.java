package org.tallystick.ledger.governance;

import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Roster;

/** The limits that the members have agreed on, and what each has laid down for its own apps. */
public final class AgreedLimits {
    /** By member, or by the empty name for all. */
    private final Map<String, Map<Limit, Long>> limits = new HashMap<>();

    private final Map<String, Map<String, Long>> appRates = new HashMap<>();
    private final Map<String, Map<String, Long>> appBytes = new HashMap<>();
    private final Map<String, AppSet> creators = new HashMap<>();

    private final Supplier<Roster> roster;

    AgreedLimits(Supplier<Roster> roster) {
        this.roster = roster;
    }

    /** @param member empty for the value that holds for those without one of their own */
    public long limit(Limit limit, String member) {
        return limitAmong(roster.get().generation().size(), limit, member);
    }

    /** What it would be with so many members. That matters only where no quorum has set it. */
    public long limitAmong(int members, Limit limit, String member) {
        Long own = limits.getOrDefault(member, Map.of()).get(limit);
        return own != null
                ? own
                : limits.getOrDefault("", Map.of())
                        .getOrDefault(limit, FoundingLimits.of(limit, roster.get(), members));
    }

    /** In bytes a second. A member can only lower the agreed limit. */
    public long rateOf(String member, String app) {
        return Math.min(limit(Limit.APP_RATE, member), appRatesOf(member).getOrDefault(app, Retention.UNLIMITED));
    }

    /** The rates that a member has set for single apps. */
    public Map<String, Long> appRatesOf(String member) {
        return Collections.unmodifiableMap(appRates.getOrDefault(member, Map.of()));
    }

    /** How much of what the app has published one group may hold, as far as its member's own word goes. */
    public long bytesOf(String member, String app) {
        Map<String, Long> caps = appBytes.get(member);
        return caps == null
                ? Retention.UNLIMITED
                : caps.getOrDefault(app, caps.getOrDefault(SetAppBytes.EACH_APP, Retention.UNLIMITED));
    }

    /** The caps that a member has set for its apps. */
    public Map<String, Long> appBytesOf(String member) {
        return Collections.unmodifiableMap(appBytes.getOrDefault(member, Map.of()));
    }

    /** The apps that may create topics for a member: all its own, until it says otherwise. */
    public AppSet creatorsOf(String member) {
        AppSet chosen = creators.get(member);
        return chosen != null ? chosen : AppSet.of(member);
    }

    void set(Limit limit, String member, long value) {
        limits.computeIfAbsent(member, any -> new EnumMap<>(Limit.class)).put(limit, value);
    }

    void setRate(String member, String app, long bytesPerSecond) {
        appRates.computeIfAbsent(member, any -> new HashMap<>()).put(app, bytesPerSecond);
    }

    void setBytes(String member, String app, long bytes) {
        appBytes.computeIfAbsent(member, any -> new HashMap<>()).put(app, bytes);
    }

    void setCreators(String member, AppSet apps) {
        creators.put(member, apps);
    }
}

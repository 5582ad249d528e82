package org.tallystick.bench.broker;

/** A client began to use this member's node in this group. */
public record MemberUse(String client, int group, int member, long atMicros) {
    public MemberUse laterBy(long micros) {
        return new MemberUse(client, group, member, atMicros + micros);
    }
}

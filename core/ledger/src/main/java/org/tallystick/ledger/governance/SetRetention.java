package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Names;

/** Changes how much of a topic is kept. Within its own namespace a member may lengthen that alone, up to its limit. */
public record SetRetention(String topic, Retention retention) implements Change {
    static final int TYPE = 18;

    public SetRetention {
        Names.require(topic);
    }

    @Override
    public String subject() {
        return "retention of topic " + topic;
    }

    @Override
    public int level() {
        return retention.level();
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        return catalog.withTopic(topic, found -> {
            if (catalog.has(LevelRule.PROTECTED_REGISTERS) && letsRegistersInUseExpire(found)) {
                return ChangeEffect.impossible("running apps would lose what they keep in '" + topic
                        + "'. Keep it for at least " + Amounts.of(TopicCreationRules.shortestFor(found))
                        + ", and give a limit by size that least age");
            }
            boolean isOwnAffair = !found.isCommon()
                    && retention.isAtLeast(found.retention())
                    && retention.millis() <= catalog.rules().limit(Limit.RETENTION, found.owner());
            return ChangeEffect.of(
                    isOwnAffair ? found.owner() : null,
                    List.of(new Difference(subject(), Amounts.of(found.retention()), Amounts.of(retention))),
                    () -> catalog.change(topic, latest -> latest.with(retention)));
        });
    }

    private boolean letsRegistersInUseExpire(Topic found) {
        long keptMillis = retention.bytes() == Retention.UNLIMITED ? retention.millis() : retention.leastMillis();
        return TopicCreationRules.holdsRegisters(found)
                && !retention.isAtLeast(found.retention())
                && keptMillis < TopicCreationRules.shortestFor(found).millis();
    }

    static SetRetention read(ByteReader in) {
        in.skip(1);
        return new SetRetention(in.string(Names.MAX_LENGTH), Retention.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic).put(retention);
    }
}

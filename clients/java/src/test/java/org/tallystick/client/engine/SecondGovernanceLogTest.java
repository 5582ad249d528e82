package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.MemberSecret;
import org.tallystick.config.SecretTopics;
import org.tallystick.config.TopicKeyring;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.Topic;

/** A quorum certifies a second governance log, in which another topic has the partition IDs of a secret one that member 1 reads. */
class SecondGovernanceLogTest {
    private static final String SECRET = "member-0.payments";
    private static final AppSet READERS = AppSet.of("member-0", "member-1");

    private final ScriptedExchange real = withAnnouncedKeys();
    private final ScriptedExchange second = withAnnouncedKeys();
    private final Topic secret = create(real, 0, SECRET, READERS);
    private final Receipt payment =
            real.await(real.appOf(0, "desk").publisher().send(OutgoingMessage.ofText(SECRET, "pay 100")));

    @Test
    void theSeedsOfAnotherTopicOfTheOwnerOpenNothing() {
        AppSet withRival = AppSet.of("member-0", "member-3");
        Topic bulletin = create(second, 0, "member-0.bulletin", withRival);
        assertThat(bulletin.firstPartition()).isEqualTo(secret.firstPartition());
        second.log.loseGovernanceAbove(
                second.log.of(Catalog.GOVERNANCE_PARTITION).size());
        second.statePlacements();

        // The owner does what it is told to do after any recovery.
        second.await(second.appOf(0, Courier.NAME).engine.encryption().setReaders(bulletin.name(), withRival));

        assertPaymentStaysSealedFor(3, bulletin);
    }

    @Test
    void aRivalCannotPassTheWrappedKeyOffAsThatOfItsOwnTopic() {
        // Apps draw their salts by their number, and the two keys must have different IDs.
        second.appOf(3, "spare");
        Topic news = create(second, 3, "member-3.news", AppSet.of("member-1", "member-3"));
        assertThat(news.firstPartition()).isEqualTo(secret.firstPartition());
        ScriptedExchange.App rival = second.appOf(3, Courier.NAME);
        KeyGrant.Terms copied = real.log.catalog.keys().grantsOf(secret).get(0).terms();
        TopicKeyring keyring = rival.identity.keyring();
        second.await(rival.publisher()
                .sendCommand(KeyGrant.sign(
                        second.log.roster.exchange(),
                        news.name(),
                        keyring.open(second.log.roster.exchange(), rival.identity.keys())
                                .get(0)
                                .granting(),
                        new KeyGrant.Terms(
                                copied.topic(),
                                1,
                                news.access().readers(),
                                copied.keyId(),
                                copied.commitment(),
                                copied.wrappedKeys(),
                                copied.earlierKeys()))));
        assertThat(second.log.catalog.keys().grantsOf(news)).hasSize(2);

        // Otherwise member 1 would hand the payment's key to whoever asked it to open one of the rival's own news.
        assertPaymentStaysSealedFor(1, news);
    }

    @Test
    void anAppThatIsShownBothLogsDoesNotSealUnderTheKeyOfTheRivalsTopic() {
        second.appOf(3, "spare");
        Topic news = create(second, 3, "member-3.news", AppSet.of("member-1", "member-3"));
        assertThat(news.firstPartition()).isEqualTo(secret.firstPartition());
        Catalog rivals = second.log.catalog;
        ScriptedExchange.App app = second.appOf(1, "payer", new SecretTopics(SECRET, "member-0"));
        var publisher = app.publisher();
        second.await(second.appOf(3, "author").publisher().send(OutgoingMessage.ofText(news.name(), "hello")));
        app.subscriber().seek(new TopicPartition(news.name(), 0), Start.beginning());
        second.runUntil(() -> app.messages.size() == 1);

        // An app that has only read drops the log by then, and replays the other from the start.
        second.runFor(20_000);
        second.log.of(Catalog.GOVERNANCE_PARTITION).clear();
        second.log.of(Catalog.GOVERNANCE_PARTITION).addAll(real.log.of(Catalog.GOVERNANCE_PARTITION));
        second.log.catalog = real.log.catalog;
        Receipt sent = second.await(publisher.send(OutgoingMessage.ofText(SECRET, "pay 200")));

        var keys = new TopicKeys(news, rivals, holderOfTheSecretOf(3));
        assertThat(keys.canSeal()).as("the rival has its own topic's key").isTrue();
        assertStaysSealed(sent, keys);
    }

    private void assertPaymentStaysSealedFor(int member, Topic other) {
        var keys = new TopicKeys(other, second.log.catalog, holderOfTheSecretOf(member));
        assertStaysSealed(payment, keys);
    }

    /** An ordinary app has no key before it has asked a node, and so would open nothing in any case. */
    private KeyHolder holderOfTheSecretOf(int member) {
        var holder = new KeyHolder(second.appOf(member, Courier.NAME).identity);
        assertThat(holder.secrets()).isNotEmpty();
        return holder;
    }

    private static void assertStaysSealed(Receipt receipt, TopicKeys keys) {
        SealedRecord record = SealedRecord.decode(ByteBuffer.wrap(receipt.record()));
        assertThatThrownBy(() -> record.open(keys.messageKey(record, receipt.origin()), receipt.origin()))
                .isInstanceOf(MalformedException.class);
    }

    private static Topic create(ScriptedExchange exchange, int owner, String name, AppSet readers) {
        CreateTopic command =
                new CreateTopic(name, 1).with(new Access(readers, readers)).encrypted();
        return exchange.await(exchange.appOf(owner, "desk").engine.createTopic(command))
                .topic();
    }

    /** All such exchanges have the same roster and keys. */
    private static ScriptedExchange withAnnouncedKeys() {
        var exchange = new ScriptedExchange();
        exchange.log.namesGovernanceHeights = true;
        EncryptionEngine announcer = exchange.appOf(0, "announcer").engine.encryption();
        for (int member = 0; member < 4; member++) {
            exchange.await(announcer.announce(MemberSecret.announcement(
                    exchange.log.roster.exchange(), "member-" + member, List.of(exchange.log.authority(member)))));
        }
        return exchange;
    }
}

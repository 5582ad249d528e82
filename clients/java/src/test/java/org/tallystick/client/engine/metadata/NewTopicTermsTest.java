package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;

/** An app that is told that its topic exists may rely on the owner and the terms that it asked for. */
class NewTopicTermsTest {
    private static final AppSet OWN = AppSet.of("member-0");

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    @Test
    void aNewTopicIsForItsMemberAloneWhateverItsName() {
        assertThat(List.of("cargo", "member-0.cargo"))
                .map(name -> create(new CreateTopic(name, 1)).access())
                .containsOnly(new Access(OWN, OWN));
    }

    @Test
    void namingOneListDoesNotOpenTheOther() {
        assertThat(create(new CreateTopic("news", 1, Retention.DEFAULT, false, 1, null, AppSet.EVERYONE))
                        .access())
                .isEqualTo(new Access(OWN, AppSet.EVERYONE));
        assertThat(create(new CreateTopic("inbox", 1, Retention.DEFAULT, false, 1, AppSet.EVERYONE, null))
                        .access())
                .isEqualTo(new Access(AppSet.EVERYONE, OWN));
    }

    @Test
    void aTopicOnOtherTermsIsNotTakenForTheOneAskedFor() {
        create(new CreateTopic("cargo", 3));
        int commands = exchange.log.slices(Catalog.GOVERNANCE_PARTITION).size();

        for (CreateTopic other : List.of(
                new CreateTopic("cargo", 9),
                new CreateTopic("cargo", 3, Retention.FOREVER),
                new CreateTopic("cargo", 3, Retention.DEFAULT, true),
                new CreateTopic("cargo", 3).with(Access.OPEN))) {
            ClientException refusal = exchange.failureOf(app.engine.createTopic(other));

            assertThat(refusal.failure()).isEqualTo(Failure.TOPIC_DIFFERS);
            assertThat(refusal).hasMessageContaining("already exists with 3 partitions and retention 30d");
        }
        assertThat(exchange.log.slices(Catalog.GOVERNANCE_PARTITION)).hasSize(commands);
    }

    private Topic create(CreateTopic command) {
        return exchange.await(app.engine.createTopic(command)).topic();
    }
}

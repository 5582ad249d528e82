package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/** P2, P3 and P6: two members with real keys lie, and no client is fooled or kept out. */
class LiarsTest {
    private static final Integer[] LIARS = {1, 4};
    private static final Duration DRAG = Duration.ofMillis(500);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void everyMessageIsLoggedOnceAndReadAlikeWhileTwoMembersTellEachKindOfLie() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            try (var load = Load.start(recordedExchange, recordedExchange.createTopic("releases", 14))) {
                load.awaitProgress();
                for (Fault lie :
                        List.of(Fault.EQUIVOCATE, Fault.CENSOR, Fault.DRAG, Fault.STALE, Fault.TAMPER, Fault.SPAM)) {
                    endure(lie, recordedExchange, load);
                }
            }
            recordedExchange.judge();
        }
    }

    @Test
    void aSubscriberRejectsTamperedDataAndNamesTheLiar() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partitions = recordedExchange.createTopic("releases", 14);
            var publisher = recordedExchange.publisherAt(0);
            for (int round = 0; round < 10; round++) {
                publisher.publishToEach(partitions);
            }

            // A member that is held up for a moment is rightly left as frozen, before it has shown a forgery.
            List<MemberChange> changes = readPastTampering(recordedExchange, publisher, partitions);
            for (int repeats = 0; repeats < 20 && wasOnlyFrozen(changes); repeats++) {
                changes = readPastTampering(recordedExchange, publisher, partitions);
            }
            assertThat(accusedIn(changes)).as("%s", changes).isNotEmpty();
            recordedExchange.judge();
        }
    }

    /** Returns what a subscriber was told that knew the topics, and was free to leave its lying member. */
    private static List<MemberChange> readPastTampering(
            RecordedExchange recordedExchange, RecordedPublisher publisher, List<TopicPartition> partitions) {
        // A liar may withhold the governance log from a newcomer. That proves nothing, so the newcomer may leave
        // without accusing it. Only a subscriber that gets as far as the messages is sure to be shown a forgery.
        var informed = recordedExchange.subscriber(4, ClientOptions.DEFAULT).knowingTheTopics();

        recordedExchange.during(recordedExchange.begin(Fault.TAMPER, LIARS), () -> {
            try (var captive = recordedExchange
                            .subscriber(1, ClientOptions.DEFAULT.withOnlyMember(1))
                            .fromStart(partitions);
                    var free = informed.fromStart(partitions);
                    var newcomer = recordedExchange
                            .subscriber(4, ClientOptions.DEFAULT)
                            .fromStart(partitions)) {
                Wait.until("the captive subscriber had noticed", () -> {
                    publisher.publishToEach(partitions);
                    return !captive.errors.isEmpty();
                });
                assertThat(captive.errors).extracting(ClientException::failure).containsOnly(Failure.BAD_DATA);

                free.awaitOffsets(recordedExchange.acknowledgedEnds());
                assertThat(accusedIn(free.memberChanges)).isSubsetOf(LIARS);

                newcomer.awaitOffsets(recordedExchange.acknowledgedEnds());
                assertThat(newcomer.memberChanges)
                        .extracting(MemberChange::member)
                        .contains(4);
                assertThat(accusedIn(newcomer.memberChanges)).isSubsetOf(LIARS);
            }
        });
        return informed.memberChanges;
    }

    private static List<Integer> accusedIn(List<MemberChange> changes) {
        return changes.stream()
                .filter(change -> change.reason() == MemberChange.Reason.LYING)
                .map(MemberChange::member)
                .toList();
    }

    private static boolean wasOnlyFrozen(List<MemberChange> changes) {
        return accusedIn(changes).isEmpty()
                && changes.stream()
                        .anyMatch(change -> change.member() == 4 && change.reason() == MemberChange.Reason.FROZEN);
    }

    @Test
    void notEvenItsOwnMemberCanSpeakForAnAppOrUseUpItsSequenceNumbers() throws Exception {
        try (var recordedExchange = RecordedExchange.ofSeven(folder)) {
            var partition = recordedExchange.createTopic("releases", 1).getFirst();
            recordedExchange.subscriberAt(3);
            Identity desk = RecordedExchange.newApp(recordedExchange.exchange, 1, "customs-desk");
            var genuine = recordedExchange.publisher(desk, ClientOptions.DEFAULT, PublisherOptions.DEFAULT);
            genuine.publishToEach(List.of(partition));

            // The member issues a credential with the same name. That makes another publisher, with its own numbers.
            var namesake = recordedExchange.publisher(
                    RecordedExchange.newApp(recordedExchange.exchange, 1, "customs-desk"),
                    ClientOptions.DEFAULT,
                    PublisherOptions.DEFAULT);
            namesake.publishToEach(List.of(partition, partition));
            assertThat(namesake.library().id()).isNotEqualTo(genuine.library().id());

            // A rival member issues a credential in the first one's name. The message is not recorded as sent, so the
            // checker objects if it reaches the log.
            var keys = PrivateKeys.generate(new SecureRandom());
            var issuedByARival = Credential.issue(
                    desk.roster().exchange(),
                    recordedExchange.exchange.authority(4),
                    new AppId(1, "customs-desk", keys.publicKeys()));
            var impostor = new Identity(withAuthorityOf(4, 1, desk.roster()), issuedByARival, keys);
            try (var client = recordedExchange.connect(impostor, ClientOptions.DEFAULT)) {
                var publisher =
                        client.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(3)));
                Wait.onFailure(publisher.send(OutgoingMessage.ofText(partition.topic(), "release container 4711")));
            }

            Receipt second = Wait.on(genuine.send(partition).receipt());
            assertThat(second.sequence()).isEqualTo(1);
            assertThat(second.offset()).isEqualTo(3);
            recordedExchange.judge();
        }
    }

    /** Liars soon lose their partitions and their clients, so each lie gets fresh ones to work on. */
    private static void endure(Fault lie, RecordedExchange recordedExchange, Load load) {
        var fresh = recordedExchange.createTopic(lie.label(), 7);
        var publishers = List.of(
                recordedExchange.publisherAt(1),
                recordedExchange.publisherAt(5),
                // Member 1 censors the apps of member 2, and this one starts out at its censor.
                recordedExchange.publisher(
                        recordedExchange.newApp(2), ClientOptions.DEFAULT.withHome(1), PublisherOptions.DEFAULT));
        try (var episode = recordedExchange.begin(lie, DRAG, LIARS);
                var atALiar =
                        recordedExchange.subscriber(4, ClientOptions.DEFAULT).fromStart(fresh)) {
            Wait.until(lie + " had taken effect", () -> {
                publishers.forEach(publisher -> publisher.sendToEach(fresh));
                publishers.forEach(RecordedPublisher::awaitAnswers);
                load.awaitProgress();
                return episode.fired() > 0;
            });
            var ends = recordedExchange.acknowledgedEnds();
            ends.keySet().retainAll(fresh);
            atALiar.awaitOffsets(ends);
        }
    }

    /** The library checks its own credential first, so the impostor gives it a roster under which that passes. */
    private static Roster withAuthorityOf(int rival, int victim, Roster roster) {
        var members = new ArrayList<>(roster.members());
        members.set(
                victim,
                new Member(
                        roster.memberName(victim), roster.members().get(rival).authority()));
        members.set(
                rival,
                new Member(
                        roster.memberName(rival), roster.members().get(victim).authority()));
        return new Roster(roster.exchange(), roster.name(), members, roster.groups());
    }
}

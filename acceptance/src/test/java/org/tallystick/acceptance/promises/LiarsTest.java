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
import org.tallystick.adversary.Fault;
import org.tallystick.client.engine.Identity;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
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
        try (var trial = Trial.ofSeven(folder)) {
            try (var load = Load.start(trial, trial.createTopic("releases", 14))) {
                load.awaitProgress();
                for (Fault lie :
                        List.of(Fault.EQUIVOCATE, Fault.CENSOR, Fault.DRAG, Fault.STALE, Fault.TAMPER, Fault.SPAM)) {
                    endure(lie, trial, load);
                }
            }
            trial.judge();
        }
    }

    @Test
    void aSubscriberRejectsTamperedDataAndNamesTheLiar() throws Exception {
        try (var trial = Trial.ofSeven(folder)) {
            var partitions = trial.createTopic("releases", 14);
            var publisher = trial.publisherAt(0);
            for (int round = 0; round < 10; round++) {
                publisher.publishToEach(partitions);
            }

            trial.during(trial.begin(Fault.TAMPER, LIARS), () -> {
                try (var captive = trial.subscriber(1, ClientOptions.DEFAULT.withOnlyMember(1))
                                .fromStart(partitions);
                        var free = trial.subscriber(4, ClientOptions.DEFAULT).fromStart(partitions)) {
                    Wait.until("the captive subscriber had noticed", () -> {
                        publisher.publishToEach(partitions);
                        return !captive.errors.isEmpty();
                    });
                    assertThat(captive.errors)
                            .extracting(ClientException::failure)
                            .containsOnly(Failure.BAD_DATA);

                    free.awaitOffsets(trial.acknowledgedEnds());
                    assertThat(free.memberChanges)
                            .filteredOn(change -> change.reason() == MemberChange.Reason.LYING)
                            .extracting(MemberChange::member)
                            .isNotEmpty()
                            .isSubsetOf(LIARS);
                }
            });
            trial.judge();
        }
    }

    @Test
    void notEvenItsOwnMemberCanSpeakForAnAppOrUseUpItsSequenceNumbers() throws Exception {
        try (var trial = Trial.ofSeven(folder)) {
            var partition = trial.createTopic("releases", 1).getFirst();
            trial.subscriberAt(3);
            Identity desk = Trial.newApp(trial.exchange, 1, "customs-desk");
            var genuine = trial.publisher(desk, ClientOptions.DEFAULT, PublisherOptions.DEFAULT);
            genuine.publishToEach(List.of(partition));

            // The member issues a credential with the same name. That makes another publisher, with its own numbers.
            var namesake = trial.publisher(
                    Trial.newApp(trial.exchange, 1, "customs-desk"), ClientOptions.DEFAULT, PublisherOptions.DEFAULT);
            namesake.publishToEach(List.of(partition, partition));
            assertThat(namesake.library().id()).isNotEqualTo(genuine.library().id());

            // A rival member issues a credential in the first one's name. The message is not recorded as sent, so the
            // checker objects if it reaches the log.
            var keys = PrivateKeys.generate(new SecureRandom());
            var issuedByARival = Credential.issue(
                    desk.roster().exchange(),
                    trial.exchange.authority(4),
                    new AppId(1, "customs-desk", keys.publicKeys()));
            var impostor = new Identity(withAuthorityOf(4, 1, desk.roster()), issuedByARival, keys);
            try (var client = trial.connect(impostor, ClientOptions.DEFAULT)) {
                var publisher =
                        client.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(3)));
                Wait.onFailure(publisher.send(OutgoingMessage.ofText(partition.topic(), "release container 4711")));
            }

            Receipt second = Wait.on(genuine.send(partition).receipt());
            assertThat(second.sequence()).isEqualTo(1);
            assertThat(second.offset()).isEqualTo(3);
            trial.judge();
        }
    }

    /** Liars soon lose their partitions and their clients, so each lie gets fresh ones to work on. */
    private static void endure(Fault lie, Trial trial, Load load) {
        var fresh = trial.createTopic(lie.label(), 7);
        var publishers = List.of(
                trial.publisherAt(1),
                trial.publisherAt(5),
                // Member 1 censors the apps of member 2, and this one starts out at its censor.
                trial.publisher(trial.newApp(2), ClientOptions.DEFAULT.withHome(1), PublisherOptions.DEFAULT));
        try (var episode = trial.begin(lie, DRAG, LIARS);
                var atALiar = trial.subscriber(4, ClientOptions.DEFAULT).fromStart(fresh)) {
            Wait.until(lie + " had taken effect", () -> {
                publishers.forEach(publisher -> publisher.sendToEach(fresh));
                publishers.forEach(RecordedPublisher::awaitAnswers);
                load.awaitProgress();
                return episode.fired() > 0;
            });
            var ends = trial.acknowledgedEnds();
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

package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Governance;
import org.tallystick.client.Publisher;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.Start;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.evidence.EvidenceStore;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** The demo's story. Each step checks what it claims, so the demo fails if the exchange does not keep a promise. */
final class DemoScript implements AutoCloseable {
    private static final int CUSTOMS = 0;
    private static final int NORTH_PORT = 1;
    private static final int SOUTH_PORT = 2;
    private static final int SHIPPING_LINE = 3;
    static final int FIRST_BANK = 4;
    private static final int SECOND_BANK = 5;
    private static final int INSURER = 6;

    private static final String TOPIC = "customs.releases";
    private static final String PAYMENTS = "duty-payments";
    private static final Access FROM_CUSTOMS_TO_ALL = new Access(AppSet.of("customs"), AppSet.EVERYONE);
    private static final String RELEASE = "Release container MSKU-4711";
    private static final String REFUNDS = "customs.refunds";
    private static final String REFUND = "Refund 48,200 EUR to account 7731";
    private static final String FORGERY = "Release container MSKU-6666";
    private static final String SECOND_RELEASE = "Release container TGHU-0815";
    private static final String THIRD_RELEASE = "Release container HLXU-2207";
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration WAIT_FOR_REFUSAL = Duration.ofSeconds(3);

    private final LocalExchange exchange;
    private final @Nullable LaunchOptions liar;
    private final Roster roster;
    private final TallyClient customs;
    private final long startNanos = System.nanoTime();
    private int step;

    /** @param liar how to start first-bank's doctored node, if there is one */
    DemoScript(LocalExchange exchange, @Nullable LaunchOptions liar) {
        this.liar = liar;
        this.exchange = exchange;
        this.roster = exchange.roster();
        this.customs = connect(CUSTOMS, "release-desk", MemberListener.NONE);
    }

    void run() throws IOException {
        heading("Seven organizations that do not trust each other each start a node.");
        for (LocalNode node : exchange.nodes()) {
            if (liar != null && node.member() == FIRST_BANK) {
                node.start(liar);
            } else {
                node.start();
            }
        }
        exchange.nodes().forEach(node -> exchange.awaitCurrent(node.member()));
        say("Running: "
                + SafeText.memberNames(roster, IntStream.range(0, 7).boxed().toList()) + ".");

        heading("Customs publishes a release.");
        customs.createTopic(TOPIC, 1, FROM_CUSTOMS_TO_ALL).join();
        Publisher desk = customs.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(PATIENCE));
        Receipt receipt = publish(desk, RELEASE);

        verifyAtBank(receipt);
        keepASecret();
        alterOneDisk();
        if (liar != null) {
            nameTheLiar(desk);
        }

        heading("Two members are killed, one of them this partition's leader. The exchange carries on.");
        kill(NORTH_PORT);
        kill(FIRST_BANK);
        publish(desk, SECOND_RELEASE);
        read(SECOND_BANK, MemberListener.NONE, RELEASE, SECOND_RELEASE);

        voteOutFirstBank(desk);
        loseTheQuorum();

        System.out.printf(
                Locale.ROOT,
                "%nDone in %.0f s. For an exchange of your own: ./tally dev --dir /tmp/exchange%n",
                (System.nanoTime() - startNanos) / 1e9);
    }

    private void verifyAtBank(Receipt receipt) {
        heading("A bank reads it from its own node, and trusts nothing but the members' public keys.");
        Message message = read(FIRST_BANK, MemberListener.NONE, RELEASE).getFirst();
        expect(message.chainHash().equals(receipt.chainHash()), "the bank and customs see different histories");
        say("Its chain hash is the one on the receipt that customs holds: "
                + message.chainHash().toString().substring(0, 16) + "...");

        byte[] file = receipt.encode();
        expect(flawIn(file).isEmpty(), "the receipt does not verify");
        say("That receipt (" + SafeText.count(file.length, "byte")
                + ") also verifies offline, for an auditor or a court.");
        Optional<String> flaw = flawIn(DemoTampering.replace(file, RELEASE, FORGERY));
        expect(flaw.isPresent(), "an altered receipt verifies");
        say("With another container number in it, it does not: " + flaw.orElseThrow() + ".");
    }

    private void keepASecret() throws IOException {
        heading("Customs tells first-bank something that its rivals must not know.");
        DevCommand.announceKeys(exchange.folder());
        var forOneBank = new Access(AppSet.of("customs"), AppSet.of("first-bank"));
        customs.createTopic(new CreateTopic(REFUNDS, 1).with(forOneBank).encrypted())
                .join();
        Receipt receipt = customs.newPublisher(PublisherOptions.DEFAULT)
                .send(OutgoingMessage.ofText(REFUNDS, REFUND))
                .join();
        int rival = receipt.signers().stream()
                .filter(member -> member != CUSTOMS && member != FIRST_BANK)
                .findFirst()
                .orElseThrow();
        expect(
                DemoTampering.replaceInLog(exchange.folder().dataFolder(rival), REFUND, REFUND)
                        .isEmpty(),
                "the message is on a disk in the clear");
        say(roster.memberName(rival) + " has stored and certified it, and finds no trace of its text on its own disk.");
        try (TallyClient snoop = connect(rival, "snoop", MemberListener.NONE)) {
            snoop.open(receipt).join();
            expect(false, "a member that is no reader opened the message");
        } catch (CompletionException e) {
            say("It tries its own keys. " + Tally.unwrap(e).getMessage());
        }
        try (TallyClient bank = connect(FIRST_BANK, "refunds", MemberListener.NONE)) {
            String text = SafeText.printable(bank.open(receipt).join().content().value());
            expect(text.equals(REFUND), "the reader opened another text");
            say("first-bank opens it: \"" + text + "\".");
        }
    }

    private void alterOneDisk() throws IOException {
        heading("Someone edits the release on first-bank's disk.");
        List<Path> files = DemoTampering.replaceInLog(exchange.folder().dataFolder(FIRST_BANK), RELEASE, FORGERY);
        expect(!files.isEmpty(), "the release is not on first-bank's disk");
        say("first-bank/data/" + files.getFirst().getFileName() + " now says \"" + FORGERY + "\".");

        var changes = new CopyOnWriteArrayList<MemberChange>();
        read(
                FIRST_BANK,
                change -> {
                    changes.add(change);
                    say("The bank's client reports: " + change);
                },
                RELEASE);
        expect(
                changes.stream()
                        .anyMatch(change -> change.member() == FIRST_BANK
                                && (change.reason() == MemberChange.Reason.CANNOT_SERVE
                                        || change.reason() == MemberChange.Reason.LYING)),
                "nobody noticed the damage");
        say("The damage was caught, and the forgery never reached the application.");
    }

    private void nameTheLiar(Publisher desk) throws IOException {
        heading(
                "first-bank runs doctored software. As a leader, it shows half the members one batch and half another.");
        customs.createTopic(PAYMENTS, 3, FROM_CUSTOMS_TO_ALL).join();
        int ledByTheLiar = FIRST_BANK - customs.topic(PAYMENTS).join().firstPartition();
        Receipt receipt = desk.send(
                        OutgoingMessage.ofText(PAYMENTS, "Duty paid").withPartition(ledByTheLiar))
                .join();
        say("Neither finds a quorum. Another member takes over, and the message is logged once, at offset "
                + receipt.offset() + ".");
        for (LocalNode node : exchange.nodes()) {
            if (node.member() != FIRST_BANK) {
                exchange.await(
                        node.member(),
                        "holding evidence",
                        _ -> evidenceAt(node.member()).isPresent());
            }
        }
        byte[] file = Files.readAllBytes(evidenceAt(SECOND_BANK).orElseThrow());
        say("The members compare what first-bank signed. All six others now hold evidence ("
                + SafeText.count(file.length, "byte") + ").");
        if (ProofFiles.check(file, roster) instanceof FileVerdict.OfEvidence(ProvenOffence found)) {
            expect(found.names().equals(roster.memberName(FIRST_BANK)), "the evidence names " + found.names());
            say("It verifies offline: " + found.charge() + ".");
        } else {
            expect(false, "the evidence does not verify");
        }
    }

    private Optional<Path> evidenceAt(int member) {
        try (Stream<Path> files =
                Files.list(exchange.folder().dataFolder(member).resolve(EvidenceStore.FOLDER))) {
            return files.filter(file -> file.toString().endsWith(ProvenOffence.FILE_SUFFIX))
                    .findFirst();
        } catch (IOException notYet) {
            return Optional.empty();
        }
    }

    private void voteOutFirstBank(Publisher desk) {
        heading("The five that still run vote first-bank out. Of six members, four are enough to agree.");
        Governance governance = customs.governance();
        var leave = new ChangeSeat(SeatChange.leaving(roster.epoch() + 1, FIRST_BANK));
        Decision decision = governance
                .propose(exchange.folder().authority(CUSTOMS), "It has lied", leave)
                .join();
        for (int member : List.of(SOUTH_PORT, SHIPPING_LINE, SECOND_BANK, INSURER)) {
            decision = governance
                    .vote(exchange.folder().authority(member), decision.motion().digest(), true)
                    .join();
        }
        Roster smaller = governance.enact(Enactment.of(decision, roster)).join();
        say("The members are now " + String.join(", ", smaller.presentNames()) + ".");
        kill(SOUTH_PORT);
        publish(desk, THIRD_RELEASE);
    }

    private void loseTheQuorum() {
        heading("One more is killed. Three are too few to agree, so publishes are refused. Reads still work.");
        kill(SHIPPING_LINE);
        exchange.await(CUSTOMS, "cut off", status -> status.standing() == Standing.CUT_OFF);
        exchange.await(SECOND_BANK, "cut off", status -> status.standing() == Standing.CUT_OFF);
        Publisher impatient = customs.newPublisher(PublisherOptions.DEFAULT.withDeliveryTimeout(WAIT_FOR_REFUSAL));
        try {
            publish(impatient, "Release container CSQU-3054");
            expect(false, "a message was acknowledged by three members");
        } catch (CompletionException e) {
            say("Customs gets no acknowledgement: " + Tally.unwrap(e).getMessage());
        }
        List<Message> messages = read(SECOND_BANK, MemberListener.NONE, RELEASE, SECOND_RELEASE, THIRD_RELEASE);
        expect(messages.stream().allMatch(Message::possiblyStale), "reads are not marked as possibly stale");
        say("They are marked as possibly stale, as the node cannot rule out newer ones.");
    }

    private Receipt publish(Publisher publisher, String text) {
        long sentNanos = System.nanoTime();
        Receipt receipt = publisher.send(OutgoingMessage.ofText(TOPIC, text)).join();
        say("\"" + text + "\" is acknowledged at offset " + receipt.offset() + " after "
                + (System.nanoTime() - sentNanos) / 1_000_000 + " ms.");
        say("Signed as stored by " + SafeText.memberNames(roster, receipt.signers()) + ".");
        return receipt;
    }

    /** A new app of the member reads from the beginning, so nothing comes from a client's memory. */
    private List<Message> read(int member, MemberListener listener, String... expected) {
        var messages = new ArrayList<Message>();
        try (TallyClient client = connect(member, "trade-finance", listener);
                Subscriber subscriber = client.newSubscriber()) {
            subscriber.subscribe(TOPIC, Start.beginning()).join();
            while (messages.size() < expected.length) {
                List<Message> more = subscriber.poll(PATIENCE);
                expect(!more.isEmpty(), "a release was not delivered");
                messages.addAll(more);
            }
        }
        expect(messages.stream().map(Message::text).toList().equals(List.of(expected)), "other messages were read");
        for (Message message : messages) {
            say(roster.memberName(member) + " verifies \"" + message.text() + "\" from " + message.publisherMember()
                    + "/" + message.publisherApp() + ", served by " + roster.memberName(message.sourceMember()) + ".");
        }
        return messages;
    }

    private Optional<String> flawIn(byte[] receiptFile) {
        try {
            Receipt.verified(receiptFile, roster);
            return Optional.empty();
        } catch (InvalidProofException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private void kill(int member) {
        exchange.node(member).kill();
        say("kill -9 " + roster.memberName(member));
    }

    private TallyClient connect(int member, String app, MemberListener listener) {
        return TallyClient.connect(
                exchange.folder().issue(member, app),
                ClientOptions.DEFAULT.withRequestTimeout(PATIENCE).withListener(listener));
    }

    private void heading(String text) {
        System.out.println((step == 0 ? "" : "\n") + ++step + ". " + text);
    }

    private static void say(String text) {
        System.out.println("   " + text);
    }

    private static void expect(boolean condition, String otherwise) {
        if (!condition) {
            throw new CommandException("The demo failed: " + otherwise + ". This is a bug. Please report it.");
        }
    }

    @Override
    public void close() {
        customs.close();
    }
}

package org.tallystick.client.engine;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.engine.metadata.GovernanceReader;
import org.tallystick.client.engine.metadata.KeyWatch;
import org.tallystick.client.engine.metadata.TopicDirectory;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PartitionOrder;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.grants.GrantException;
import org.tallystick.config.grants.GrantWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.governance.MemberKey;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicGrants;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.proof.InvalidProofException;

/** Writes what encrypted topics need to the governance log: members' keys, and the grants of this member's topics. */
public final class EncryptionEngine {
    private final RandomGenerator random;
    private final TrustedRoster trusted;
    private final AdminEngine admin;
    private final TopicDirectory topics;
    private final Routes routes;
    private final KeyHolder holder;
    private final FirstGrants firstGrants;
    private KeyWrapping.Wrapper wrapper = KeyWrapping::wrap;

    EncryptionEngine(
            Scheduler scheduler, TrustedRoster trusted, AdminEngine admin, TopicDirectory topics, Routes routes) {
        this.random = scheduler.random();
        this.trusted = trusted;
        this.admin = admin;
        this.topics = topics;
        this.routes = routes;
        this.holder = topics.keyHolder;
        this.firstGrants = new FirstGrants(scheduler, routes, holder);
    }

    public EncryptionEngine wrappingWith(KeyWrapping.Wrapper other) {
        wrapper = other;
        return this;
    }

    public CompletableFuture<MemberKey> announce(KeyAnnouncement record) {
        return admin.submit(
                record,
                "announcement",
                catalog -> Optional.of(record).filter(catalog.keys()::holds).map(KeyAnnouncement::key),
                catalog -> catalog.keys().objectionTo(record));
    }

    /** The keys are checked first, as a topic's name is taken for ever. A crash may leave a topic without a grant, and the next call adds that. */
    public CompletableFuture<TopicCreation> create(CreateTopic command) {
        AppSet readers = Objects.requireNonNull(command.ownedBy(admin.member()).readers());
        return prepareFirstGrant(catalog -> catalog.everCreated(command.name()).isPresent(), null, readers)
                .thenCompose(checked -> admin.decisionSpread().ruleOutAPlainNamesakeOf(command.name()))
                .thenCompose(checked -> admin.create(command))
                .thenCompose(creation -> find(command.name())
                        .thenCompose(topic -> grantFirst(topic, readers))
                        .thenApply(topic -> creation));
    }

    private CompletableFuture<Topic> grantFirst(Topic topic, AppSet readers) {
        // Another app of the member may be creating it too.
        Predicate<Catalog> isDone = catalog -> !catalog.keys().grantsOf(topic).isEmpty();
        return prepareFirstGrant(isDone, topic, readers)
                .thenCompose(grant ->
                        grant.isPresent() ? log(grant.get(), isDone) : CompletableFuture.completedFuture(topic));
    }

    /**
     * Empty if none is needed.
     *
     * @param topic null to find out only whether one could be written
     */
    private CompletableFuture<Optional<KeyGrant>> prepareFirstGrant(
            Predicate<Catalog> isNeedless, @Nullable Topic topic, AppSet readers) {
        var written = new CompletableFuture<Optional<KeyGrant>>();
        Function<Catalog, CompletableFuture<Void>> attempt = catalog -> {
            if (isNeedless.test(catalog)) {
                written.complete(Optional.empty());
            } else if (holder.secrets().isEmpty()) {
                requireAPassAndReaders(catalog, topic, readers);
            } else {
                var writer = writerIn(catalog, readers);
                written.complete(Optional.ofNullable(topic).map(found -> nextGrant(writer, found, catalog)));
            }
            return firstGrants.ask(catalog.roster(), topic == null ? 0 : topic.firstPartition(), readers, written);
        };
        return firstGrants
                .untilANodeHelps(() -> withCatalog(attempt).thenCompose(asked -> asked))
                .thenCompose(helped -> written);
    }

    /** What a node would refuse for good is refused here, with its reason. */
    private void requireAPassAndReaders(Catalog catalog, @Nullable Topic topic, AppSet readers) {
        TopicGrants.Members members = catalog.keys().members();
        GrantWriter.recipientsOf(holder.judge, members, readers);
        if (!holder.hasAPassThatCounts(members, members)) {
            throw noKey(holder.hasAPass() ? KeyHolder.OUTDATED_PASS : KeyHolder.NO_PASS);
        }
        if (topic != null && !members.isSinceTheLastRecovery(topic.firstPartition())) {
            throw new ClientException(
                    Failure.NO_EFFECT,
                    "No key was handed out: after a recovery, stating the readers takes the authority key of "
                            + topic.creator() + ", and `tally topic readers`.");
        }
    }

    private GrantWriter writerIn(Catalog catalog, AppSet readers) {
        return new GrantWriter(holder.judge, holder.secrets(), catalog.keys().members(), readers);
    }

    private KeyGrant nextGrant(GrantWriter writer, Topic topic, Catalog catalog) {
        return writer.next(catalog.keys().viewOf(topic), random.nextLong(), wrapper);
    }

    private static ClientException noKey(@Nullable String why) {
        return new ClientException(Failure.NO_KEY, "No key was handed out: " + why + ".");
    }

    public CompletableFuture<Topic> setReaders(String name, AppSet readers) {
        return find(name)
                .thenCompose(topic -> {
                    if (!topic.isEncrypted() || !topic.creator().equals(admin.member())) {
                        throw new ClientException(
                                Failure.NO_EFFECT,
                                "Nothing has changed: "
                                        + (topic.isEncrypted()
                                                ? "only " + topic.creator() + " says who reads " + name + "."
                                                : name + " is not encrypted. See `tally propose access`."));
                    }
                    return withCatalog(catalog -> nextGrant(writerIn(catalog, readers), topic, catalog))
                            .thenCompose(grant -> log(
                                    grant,
                                    catalog -> catalog.keys().grantsOf(topic).stream()
                                            .anyMatch(
                                                    logged -> logged.signature().equals(grant.signature()))));
                })
                .thenCompose(admin.decisionSpread()::confirm);
    }

    private CompletableFuture<Topic> log(KeyGrant grant, Predicate<Catalog> isDone) {
        return admin.submit(
                grant,
                "list of readers",
                catalog -> {
                    topics.learnKeys(catalog);
                    return catalog.topicOf(grant.terms().topic()).filter(topic -> isDone.test(catalog));
                },
                catalog -> catalog.keys().objectionTo(grant, admin.app));
    }

    /** The receipt with the key of its one message. */
    public CompletableFuture<Receipt> open(Receipt receipt) {
        return findWith(receipt.topicPartition()).thenCompose(topic -> {
            if (!topic.isEncrypted()) {
                return CompletableFuture.completedFuture(receipt);
            }
            requireLogged(receipt, topic);
            return keyOf(receipt.topicPartition(), receipt.offset(), receipt.record(), receipt.origin())
                    .thenApply(receipt::openedWith);
        });
    }

    /** The key that opens this one record of an encrypted topic. */
    public CompletableFuture<byte[]> keyOf(TopicPartition place, long offset, byte[] sealed, RecordOrigin origin) {
        return findWith(place)
                .thenCompose(topic -> {
                    if (!topic.isEncrypted() || topic.indexOf(origin.partitionId()) != place.partition()) {
                        throw new ClientException(
                                Failure.NO_SUCH_TOPIC, "A recovery has lost the topic " + place.topic() + ".");
                    }
                    SealedRecord record = SealedRecord.decode(ByteBuffer.wrap(sealed));
                    KeyWatch watch = topics.keysOf(topic);
                    var ready = new CompletableFuture<TopicKeys>();
                    if (watch.keys().lacksKeyOf(record)) {
                        watch.awaitKey(
                                record,
                                topic.groupOf(place.partition()),
                                routes.requestDeadline(),
                                () -> true,
                                error -> {
                                    if (error == null) {
                                        ready.complete(watch.keys());
                                    } else {
                                        ready.completeExceptionally(error);
                                    }
                                });
                    } else {
                        ready.complete(watch.keys());
                    }
                    return ready.thenApply(keys -> {
                        byte[] key = keys.messageKey(record, origin);
                        record.open(key, origin);
                        return key;
                    });
                })
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error.getCause() instanceof MalformedException why
                                ? new ClientException(
                                        Failure.UNREADABLE,
                                        "The message at offset " + offset + " of " + place + " cannot be opened: "
                                                + why.getMessage() + ".")
                                : error));
    }

    public CompletableFuture<PartitionOrder> partitionOrderOf(TopicLayout layout) {
        return find(layout.name()).thenCompose(topic -> {
            if (!topic.isEncrypted() || topic.firstPartition() != layout.firstPartition()) {
                throw new ClientException(
                        Failure.NO_SUCH_TOPIC, "A recovery has lost the topic " + layout.name() + ".");
            }
            return topics.keysOf(topic).awaitTheOrder(routes.requestDeadline()).thenApply(keys -> keys.orderOf(layout));
        });
    }

    /** Otherwise a rival could pass one message off as another, which is in dispute, and get its key. */
    private void requireLogged(Receipt receipt, Topic topic) {
        try {
            InvalidProofException.check(
                    receipt.examine(trusted.roster()).isConclusive(),
                    "it rests on retired keys, so renew it first with `tally anchor`");
            InvalidProofException.check(
                    topic.placements().contains(receipt.provenance().placement()), "a recovery has lost its topic");
        } catch (InvalidProofException e) {
            throw new ClientException(
                    Failure.BAD_DATA, "The receipt was not opened, because it is not valid: " + e.getMessage() + ".");
        }
    }

    /** The topic may have grown by that partition since it was found. */
    private CompletableFuture<Topic> findWith(TopicPartition partition) {
        return find(partition.topic()).thenCompose(topic -> {
            if (!topic.isEncrypted() || partition.partition() < topic.partitionCount()) {
                return CompletableFuture.completedFuture(topic);
            }
            var looked = new CompletableFuture<Void>();
            topics.locate(partition, place -> looked.complete(null), error -> {
                if (error.failure() == Failure.NO_SUCH_TOPIC) {
                    looked.complete(null);
                } else {
                    looked.completeExceptionally(error);
                }
            });
            return looked.thenCompose(none -> find(partition.topic()));
        });
    }

    private CompletableFuture<Topic> find(String name) {
        var result = new CompletableFuture<Topic>();
        topics.describe(name, routes.requestDeadline(), result::complete, result::completeExceptionally);
        return result;
    }

    private <T> CompletableFuture<T> withCatalog(Function<Catalog, T> reader) {
        var read = new CompletableFuture<Catalog>();
        topics.governance.readAll(
                GovernanceReader.Assurance.QUORUM,
                (catalog, isConfirmed) -> read.complete(catalog),
                read::completeExceptionally);
        return read.thenApply(catalog -> {
            try {
                return reader.apply(catalog);
            } catch (GrantException e) {
                throw noKey(e.getMessage());
            }
        });
    }
}

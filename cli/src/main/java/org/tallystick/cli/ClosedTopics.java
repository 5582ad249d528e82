package org.tallystick.cli;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;

/** The topics that the governance log has closed to an auditor since its audit began. Thread-safe. */
final class ClosedTopics {
    private final TallyClient client;
    private final List<Topic> audited;
    private final String member;
    private final String app;
    private final Map<String, String> reasonByName = new TreeMap<>();

    ClosedTopics(TallyClient client, List<Topic> audited, String member, String app) {
        this.client = client;
        this.audited = audited;
        this.member = member;
        this.app = app;
    }

    /** Reads the governance log again if need be. If that fails, the members' refusal stays a problem. */
    synchronized boolean includes(AuditedLog log) {
        return audited.stream()
                .filter(topic -> topic.indexOf(log.partition()) >= 0)
                .anyMatch(topic -> reasonByName.computeIfAbsent(topic.name(), this::whyClosed) != null);
    }

    private @Nullable String whyClosed(String name) {
        return client.governance()
                .read(catalog -> whyClosed(name, catalog))
                .thenApply(QueryResult::value)
                .exceptionally(_ -> Optional.empty())
                .join()
                .orElse(null);
    }

    private Optional<String> whyClosed(String name, Catalog catalog) {
        if (catalog.topic(name).isEmpty()) {
            return catalog.everCreated(name).map(_ -> name + ", which was deleted during the audit");
        }
        return catalog.topic(name)
                .filter(topic -> !topic.access().readers().includes(member, app))
                .map(_ -> name + ", which " + member + "/" + app + " may no longer read");
    }

    synchronized List<String> reasons() {
        return List.copyOf(reasonByName.values());
    }
}

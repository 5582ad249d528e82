package org.tallystick.client.offline;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.roster.Roster;

/**
 * True files of one topic, and hand-overs that are put together from them. Two of its three partitions have four batches, on the
 * days 1 to 4. A recovery has given up another branch of the first of those, from day 2 on.
 */
final class HandoverVectors {
    static final long DAY = 86_400_000;
    private static final int BUSY = 3;
    private static final int OTHER = 4;
    private static final PeriodProof.Bounds EMPTY = new PeriodProof.Bounds(null, null, null);

    /** A file under some name. */
    record Given(String name, String file) {}

    record Case(String name, List<Given> files) {}

    /** What a period was made from. */
    record Truth(List<Batch> batches) {}

    private final ProofFactory exchange = new ProofFactory("quay", 4);
    private final List<Batch> kept = chain(BUSY, "kept");
    private final List<Batch> lost = chain(BUSY, "lost");
    private final List<Batch> other = chain(OTHER, "kept");

    final Roster roster = exchange.roster;
    final Map<String, byte[]> files = new TreeMap<>();
    final Map<String, Truth> truths = new HashMap<>();

    /** By the name of a period, the files of its folder. */
    private final Map<String, List<Given>> folders = new LinkedHashMap<>();

    HandoverVectors() throws IOException {
        period("all", kept, 1, 4, DAY, false);
        period("short", kept, 1, 2, DAY, false);
        period("last-day", kept, 4, 4, DAY, false);
        period("lost", lost, 1, 4, DAY, false);
        period("copy-1", kept, 1, 1, 0, true);
        period("copy-2", kept, 2, 3, 0, true);
        period("lost-copy-2", lost, 2, 3, 0, true);
        period("copy-3", kept, 4, 4, 0, true);
        files.put(
                "one.receipt", exchange.receipt(exchange.certified(kept.get(1))).encode());
        byte[] whole = Objects.requireNonNull(files.get("all-1.export"));
        files.put("cut-off.export", ProofVector.Maker.resized(whole, -9));
    }

    private static long startOf(int day) {
        return ProofFactory.TIME_MILLIS + day * DAY;
    }

    private List<Batch> chain(int partition, String branch) {
        var batches = new ArrayList<Batch>();
        ChainHead head = exchange.genesis(partition);
        for (int day = 1; day <= 4; day++) {
            if (day == 1 && branch.equals("lost")) {
                batches.add(kept.get(0));
            } else {
                List<byte[]> records = Stream.of("a", "b")
                        .map(text -> ProofFactory.recordOf(branch + "-" + text))
                        .toList();
                var slice = exchange.slice(partition, head.nextOffset(), records);
                batches.add(Batch.after(head, 0, 0, startOf(day) + 1, 0, List.of(slice)));
            }
            head = batches.get(day - 1).head();
        }
        return batches;
    }

    /** @param lateMillis how long after its end the words were given */
    private void period(String name, List<Batch> busy, int firstDay, int lastDay, long lateMillis, boolean isOfACopy)
            throws IOException {
        var bounds = new ArrayList<>(List.of(EMPTY));
        var hashes = new ArrayList<Digest>();
        var inside = new ArrayList<Batch>();
        var folder = new ArrayList<Given>();
        for (List<Batch> log : List.of(busy, other)) {
            List<Batch> part = log.subList(firstDay - 1, lastDay);
            var out = new ByteArrayOutputStream();
            var writer = new ExportWriter(out, exchange.provenance());
            writer.add(exchange.certified(part.toArray(Batch[]::new)));
            writer.finish();
            String file = name + "-" + bounds.size() + ".export";
            files.put(file, out.toByteArray());
            folder.add(new Given(name + "/period-part-000" + bounds.size() + ".export", file));
            bounds.add(new PeriodProof.Bounds(
                    firstDay == 1 ? null : header(log.get(firstDay - 2)), null, header(log.get(Math.min(lastDay, 3)))));
            hashes.add(log.get(lastDay - 1).hash());
            inside.addAll(part);
        }
        long until = startOf(lastDay + 1);
        var said = new TopicEnds.Draft(2, 3, until + lateMillis, List.of(0L, 4L, 4L));
        files.put(
                name + ".period",
                PeriodVectors.period(
                        exchange,
                        startOf(firstDay),
                        until,
                        List.of(PeriodVectors.word(exchange, said, exchange.quorum())),
                        bounds,
                        new PeriodProof.Terms(isOfACopy, false, hashes)));
        truths.put(name + ".period", new Truth(inside));
        folder.add(new Given(name + "/whole.period", name + ".period"));
        folders.put(name, folder);
    }

    private CertifiedHeader header(Batch batch) {
        return CertifiedHeader.of(exchange.certified(batch), 0);
    }

    /** Each word is the folder of a period, a file to be left out after a minus, or a file to be added under its own name after a plus. */
    Case of(String name, String words) {
        var given = new ArrayList<Given>();
        for (String word : words.split(" ", -1)) {
            String file = word.substring(1);
            switch (word.charAt(0)) {
                case '-' -> given.removeIf(one -> one.file.equals(file));
                case '+' -> given.add(new Given("added-" + given.size() + "/" + file, file));
                default -> given.addAll(Objects.requireNonNull(folders.get(word)));
            }
        }
        return new Case(name, given);
    }

    List<Case> named() {
        return List.of(
                of("whole", "all"),
                of("part-left-out", "all -all-2.export"),
                of("proof-left-out", "all -all.period -all-2.export"),
                of("part-of-a-lost-branch", "all -all-1.export +lost-1.export"),
                of("part-twice-and-a-receipt", "all +all-1.export +one.receipt"),
                of("a-shorter-proof-too", "+short.period all"),
                of("two-branches", "all lost"),
                of("two-periods-apart", "short last-day"),
                of("copy", "copy-1 copy-2 copy-3"),
                of("copy-spliced-across-a-recovery", "copy-1 lost-copy-2 copy-3"),
                of("copy-with-a-hole", "copy-1 copy-3"));
    }

    /** Some folders, whose files are then added to, dropped, doubled, renamed, swapped and shuffled. */
    Case drawn(int seed) {
        var random = new Random(seed * 7919L);
        var given = new ArrayList<Given>();
        List<List<Given>> all = List.copyOf(folders.values());
        List<String> pool = List.copyOf(files.keySet());
        for (int i = random.nextInt(3); i >= 0; i--) {
            all.get(random.nextInt(all.size())).stream()
                    .filter(one -> !given.contains(one))
                    .forEach(given::add);
        }
        for (int i = random.nextInt(4); i > 0 && given.size() > 1; i--) {
            int at = random.nextInt(given.size());
            String name = i + "/"
                    + List.of("whole.period", "period-part-0001.export", "x").get(random.nextInt(3));
            String any = pool.get(random.nextInt(pool.size()));
            switch (random.nextInt(5)) {
                case 0 -> given.add(new Given(name, any));
                case 1 -> given.remove(at);
                case 2 -> given.add(new Given(name, given.get(at).file));
                case 3 -> given.set(at, new Given(name, given.get(at).file));
                default -> given.set(at, new Given(given.get(at).name, any));
            }
        }
        Collections.shuffle(given, random);
        return new Case("drawn-" + seed, given);
    }

    byte[] bytesOf(Given given) {
        return Objects.requireNonNull(files.get(given.file));
    }

    Handover judge(Case one) throws IOException {
        var edges = new PeriodEdges();
        var exhibits = new Exhibit[one.files.size()];
        for (boolean arePeriods : List.of(true, false)) {
            for (int i = 0; i < exhibits.length; i++) {
                byte[] bytes = bytesOf(one.files.get(i));
                if (PeriodEdges.isAPeriod(new ByteArrayInputStream(bytes)) == arePeriods) {
                    PeriodEdges.Watch watch = edges.watch();
                    FileVerdict verdict = ProofFiles.checkTelling(new ByteArrayInputStream(bytes), roster, watch);
                    exhibits[i] = watch.exhibitOf(Path.of(one.files.get(i).name), verdict, false);
                }
            }
        }
        return Handover.judge(List.of(exhibits));
    }

    /** One line of handovers.json. */
    String jsonOf(Case one) throws IOException {
        Handover handover = judge(one);
        ObjectNode json = new ObjectMapper().createObjectNode().put("name", one.name);
        ObjectNode names = json.putObject("files");
        one.files.forEach(given -> names.put(given.name, given.file));
        ObjectNode verdict =
                json.putObject("verdict").put("valid", handover.isValid()).put("conclusive", handover.isConclusive());
        var periods = verdict.putArray("periods");
        handover.periods()
                .forEach(found -> periods.addObject()
                        .put("file", found.file())
                        .put("whole", found.isWhole())
                        .put("conclusive", found.isConclusive())
                        .put("final", found.isFinal())
                        .put("hasOlder", found.hasOlder()));
        var parts = verdict.putArray("partsWithoutProof");
        handover.partsWithoutProof().forEach(parts::add);
        var rows = verdict.putArray("rows");
        handover.rows()
                .forEach(some -> rows.addObject()
                        .put("file", some.file())
                        .put("partitionId", some.partitionId())
                        .put("firstOffset", Long.toString(some.firstOffset()))
                        .put("nextOffset", Long.toString(some.nextOffset())));
        return json.toString();
    }
}

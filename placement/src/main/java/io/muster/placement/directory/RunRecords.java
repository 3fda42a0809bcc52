package io.muster.placement.directory;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.Invocation;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;

/**
 * What the drivers of Python's runs last said of them, by their namespaces' generations. It is kept here since it must outlive the
 * namespace, and be read by those who may reach no object. Only readers look into a report.
 */
final class RunRecords {
    static final int MOST_REPORT_BYTES = 48 << 10;
    static final long MOST_BYTES = 4 << 20;
    static final long KEPT_MILLIS = TimeUnit.DAYS.toMillis(7);

    /** On the group's clock, which stands while no driver could be heard. */
    static final long CRASHED_AFTER_MILLIS = 15_000;

    private static final String RUNNING = "running";
    private static final String CANCELLED = "cancelled";
    private static final List<String> DRIVERS_STATES = List.of(RUNNING, "finished", "failed", CANCELLED);

    private final NavigableMap<Long, Run> byGeneration = new TreeMap<>();
    private final Tenants tenants;
    private long bytes;

    RunRecords(Tenants tenants) {
        this.tenants = tenants;
    }

    private record Run(String name, long driver, String state, long heardAt, byte[] report) {
        String stateAt(long now) {
            return state.equals(RUNNING) && now - heardAt > CRASHED_AFTER_MILLIS ? "crashed" : state;
        }

        boolean isKeptAt(long now) {
            return now - heardAt <= KEPT_MILLIS;
        }

        long bytes() {
            return 256 + 2L * name.length() + report.length;
        }
    }

    /** A report that comes late, from an earlier driver or from before its driver's last, changes nothing. */
    void note(Arguments in, Invocation call, BiPredicate<String, Long> isNamespace) {
        String name = in.text("NAME");
        long generation = in.integer("GENERATION");
        long driver = in.integer("DRIVER", 0, Long.MAX_VALUE);
        String state = in.text("STATE");
        byte[] report = in.bytes("REPORT");
        in.end();
        if (!DRIVERS_STATES.contains(state)) {
            throw in.bad("STATE must be one of " + DRIVERS_STATES);
        } else if (report.length > MOST_REPORT_BYTES) {
            throw new Refusal(Status.TOO_LARGE, "a run's report has at most " + MOST_REPORT_BYTES + " bytes");
        } else if (!isNamespace.test(name, generation)) {
            throw new Refusal(Status.FAILED, "there is no namespace " + name + " of that generation");
        }
        Run old = byGeneration.get(generation);
        if (old == null || driver > old.driver || (driver == old.driver && old.state.equals(RUNNING))) {
            put(generation, new Run(name, driver, state, call.now(), report));
            forgetOldest(call.now(), old == null);
        }
        call.complete(Values.result(null));
    }

    /** A row has a name, a generation, a state, and the milliseconds since the last report. The latest namespace comes first. */
    void list(Arguments in, Invocation call) {
        in.end();
        long now = call.now();
        call.complete(Values.result(byGeneration.descendingMap().entrySet().stream()
                .filter(each -> each.getValue().isKeptAt(now))
                .map(each -> {
                    Run run = each.getValue();
                    return List.of(run.name, each.getKey(), run.stateAt(now), Math.max(0, now - run.heardAt));
                })
                .toList()));
    }

    void report(Arguments in, Invocation call) {
        String name = in.text("NAME");
        Run run = byGeneration.get(in.integer("GENERATION"));
        in.end();
        call.complete(Values.result(run != null && run.name.equals(name) ? run.report : null));
    }

    void onDropped(long generation, long now) {
        Run run = byGeneration.get(generation);
        if (run != null && run.stateAt(now).equals(RUNNING)) {
            put(generation, new Run(run.name, run.driver, CANCELLED, now, run.report));
        }
    }

    void shiftTimes(long millis) {
        byGeneration.replaceAll((_, run) -> new Run(run.name, run.driver, run.state, run.heardAt + millis, run.report));
    }

    boolean isEmpty() {
        return byGeneration.isEmpty();
    }

    long bytes() {
        return bytes;
    }

    void write(ByteWriter out) {
        out.varint(byGeneration.size());
        byGeneration.forEach((generation, run) -> out.varint(generation)
                .text(run.name)
                .varint(run.driver)
                .text(run.state)
                .signed(run.heardAt)
                .blob(run.report));
    }

    void restore(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            put(in.varint(), new Run(in.text(), in.varint(), in.text(), in.signed(), in.blob()));
        }
    }

    private void put(long generation, Run run) {
        Run old = byGeneration.put(generation, run);
        bytes += run.bytes() - (old == null ? 0 : old.bytes());
    }

    /** Whoever has the most makes way. Only a new run looks for those that have expired, so that the usual report costs no search. */
    private void forgetOldest(long now, boolean isNewRun) {
        if (!isNewRun && bytes <= MOST_BYTES) {
            return;
        }
        List<Long> oldestFirst = byGeneration.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(Run::heardAt)))
                .map(Map.Entry::getKey)
                .toList();
        Map<String, Share> shares = new TreeMap<>();
        for (long generation : oldestFirst) {
            Run run = Objects.requireNonNull(byGeneration.get(generation));
            if (run.isKeptAt(now)) {
                String owner = Objects.requireNonNullElse(tenants.prefixOf(run.name), "");
                Share share = shares.computeIfAbsent(owner, _ -> new Share());
                share.oldestFirst.add(generation);
                share.bytes += run.bytes();
            } else {
                forget(generation);
            }
        }
        while (bytes > MOST_BYTES) {
            Share largest = Collections.max(shares.values(), Comparator.comparingLong(share -> share.bytes));
            largest.bytes -= forget(largest.oldestFirst.remove());
        }
    }

    private long forget(long generation) {
        long freed = Objects.requireNonNull(byGeneration.remove(generation)).bytes();
        bytes -= freed;
        return freed;
    }

    /** The records of one tenant, or of all runs that belong to none. */
    private static final class Share {
        final Queue<Long> oldestFirst = new ArrayDeque<>();
        long bytes;
    }
}

package io.muster.simulation.oldlogs;

import io.muster.node.entry.Commands;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.simulation.oldlogs.RandomOperations.Operation;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Writes random logs in an earlier release's format, byte by byte, since this release's writers may change. */
final class RandomLogs {
    private static final long FORGET_AFTER_MILLIS = 20_000;
    private static final int ENTRIES_PER_SNAPSHOT = 100;
    private static final int ENTRIES_PER_ERA = 250;
    private static final long AMPLE_BYTES = 1L << 40;

    // A header's flags.
    private static final int GENERATED = 1;
    private static final int NAMED_OF_FORMAT_1 = 2;
    private static final int STEP = 3;
    private static final int RETRY = 4;
    private static final int LOGGED = 8;
    private static final int WITHDRAW = 16;
    private static final int POSITIONAL_OF_FORMAT_2 = 32;
    private static final int NONCE = 64;
    private static final int PLACE = 128;
    private static final int NAMED = 33;
    private static final int POSITIONAL = 34;

    /** What a copy of format 4 may ask for: nothing, a withdrawal, a longer limit or a lapse. */
    private static final int[] OF_COPIES = {0, 0, WITHDRAW, WITHDRAW, LOGGED, WITHDRAW | LOGGED};

    @SuppressWarnings("ArrayRecordComponent")
    private record Call(Operation operation, byte[] bytes) {}

    private Release release;
    private final Random random;
    private final RandomOperations operations;
    private final List<Call> calls = new ArrayList<>();
    private final List<String> objectByTag = new ArrayList<>();
    private final Map<String, Long> counts = new HashMap<>();
    private ReleasedGroups groups;
    private RandomWorkers workers;
    private long time;

    private RandomLogs(Release release, long seed) {
        this.release = release;
        random = new Random(seed);
        operations = new RandomOperations(random, release.format);
        if (release.format >= 5) {
            workers = new NumberedWorkers(
                    random,
                    operations,
                    () -> withAttempt(header(GENERATED, "", 0)).toArray());
        }
    }

    /** One cluster's history, and then that of a cluster into which it was restored. */
    static List<History> record(Release release, long seed, int entries) {
        return record(new RandomLogs(release, seed), Long.toString(seed), entries);
    }

    /** The same, of few objects that make their callers wait, and of named workers that are run again and again. */
    static List<History> recordWaitsAndReruns(Release release, long seed, int entries) {
        RandomLogs logs = new RandomLogs(release, seed);
        logs.operations.keepToWaits();
        if (release.format == 4) {
            logs.workers = new PositionalWorkers(logs.random, logs.operations);
        }
        return record(logs, "waits-" + seed, entries);
    }

    private static List<History> record(RandomLogs logs, String name, int entries) {
        History first = logs.found("random-" + name);
        logs.logAlone(RandomOperations.range(0, "deploy", 1L, new byte[] {1}, deployedTypes()));
        logs.run(entries, true);
        List<byte[]> pieces = logs.groups.piecesOfBackup();
        History restored = logs.found("restored-" + name);
        logs.restore(pieces);
        logs.run(entries / 5, true);
        return List.of(first, restored);
    }

    /** A later release loads one of an earlier one's snapshots, replays the entries after it, and goes on. */
    static History recordUpgrade(Release earlier, Release later, long seed, int entries) {
        RandomLogs logs = new RandomLogs(earlier, seed);
        List<History.Event> events = logs.found("").events();
        logs.logAlone(RandomOperations.range(0, "deploy", 1L, new byte[] {1}, deployedTypes()));
        logs.run(entries, false);
        logs.release = later;
        logs.begin("upgraded-from-" + earlier.format + "-" + seed);
        int first = events.size() / 4;
        while (!(events.get(first) instanceof History.Snapshot snapshot)) {
            first++;
        }
        logs.groups.load(0, snapshot.chunks(), snapshot.digest());
        for (History.Event event : events.subList(first + 1, events.size())) {
            switch (event) {
                case History.Step step -> logs.groups.apply(0, step.entry());
                case History.Snapshot _ -> logs.groups.snapshot(0);
            }
        }
        logs.run(entries / 3, false);
        return logs.groups.history;
    }

    private static Map<String, Object> deployedTypes() {
        return Map.of("turn", new TreeMap<>(Map.of("add", "changes", "get", "reads", "take", "waits")));
    }

    private History found(String name) {
        begin(name);
        groups.found(0, Slots.COUNT);
        return groups.history;
    }

    private void begin(String name) {
        groups = new ReleasedGroups(release, name, FORGET_AFTER_MILLIS);
        groups.onAnswer = (tag, result) -> {
            if (tag < objectByTag.size()) {
                operations.onResult(objectByTag.get(tag.intValue()), result);
            }
        };
    }

    private void restore(List<byte[]> pieces) {
        logAlone(RandomOperations.range(0, "restore-begin", 1L, "backup"));
        ByteWriter batch = new ByteWriter();
        long number = 0;
        for (int i = 0; i < pieces.size(); i++) {
            batch.raw(pieces.get(i));
            if (random.nextInt(20) == 0 || i == pieces.size() - 1) {
                logAlone(RandomOperations.range(0, "restore-load", 1L, ++number, batch.take(), true));
            }
        }
        logAlone(RandomOperations.range(0, "restore-finish", 1L));
        groups.snapshot(0);
    }

    private void run(int entries, boolean splits) {
        for (int entry = 1; entry <= entries; entry++) {
            Map<Integer, List<Call>> byGroup = new TreeMap<>();
            for (int left = random.nextInt(1, 6); left > 0; left--) {
                Call call = draw();
                byGroup.computeIfAbsent(groups.ownerOf(call.operation.slot()), _ -> new ArrayList<>())
                        .add(call);
            }
            long elapsed = random.nextInt(40) == 0 ? random.nextInt(6000) : random.nextInt(60);
            time += elapsed;
            byGroup.forEach((group, some) -> {
                log(group, elapsed, random.nextInt(12) == 0, some);
                if (random.nextInt(3) == 0) {
                    groups.runDeployedCalls(group, AMPLE_BYTES);
                }
            });
            if (entry % ENTRIES_PER_ERA == 0) {
                operations.beginEra();
            }
            if (splits && entry == entries * 3 / 4) {
                ByteWriter split = new ByteWriter().u8(Commands.SPLIT).varint(Slots.COUNT / 2);
                groups.apply(0, (release.format < 4 ? split : split.u8(release.format)).toArray());
            }
            if (entry % ENTRIES_PER_SNAPSHOT == 0 || entry == entries) {
                groups.ids().forEach(groups::snapshot);
            }
        }
    }

    private Call draw() {
        long namespace = random.nextInt(8) == 0 ? 2 : 0;
        int draw = random.nextInt(100);
        if ((draw < 8 || (workers != null && draw >= 88)) && !calls.isEmpty()) {
            Call earlier =
                    calls.get(calls.size() - 1 - random.nextInt(Math.min(calls.size(), 1 << random.nextInt(11))));
            byte[] copy = earlier.bytes.clone();
            if (release.format >= 4) {
                return new Call(earlier.operation, alteredCopy(copy));
            }
            copy[0] |= (byte) (release.format > 1 && draw < 3 ? WITHDRAW | RETRY : RETRY);
            return new Call(earlier.operation, copy);
        }
        if (draw < 16) {
            return unrecorded(
                    operations.ofNode(Slots.ofName("{k}"), namespace, slot -> groups.nextNumber(groups.ownerOf(slot))),
                    namespace);
        }
        if (workers != null && draw < 18) {
            return unrecorded(workers.ofNode(), 0);
        }
        if (workers != null && draw < 55) {
            ByteWriter out = new ByteWriter();
            Operation operation = workers.writeNext(out);
            calls.add(new Call(operation, out.toArray()));
            return calls.getLast();
        }
        Operation operation = operations.next();
        calls.add(new Call(
                operation,
                withAttempt(header(anyKind(), operation.name(), namespace))
                        .raw(operation.bytes())
                        .toArray()));
        return calls.getLast();
    }

    private byte[] alteredCopy(byte[] call) {
        ByteReader in = new ByteReader(call);
        ByteWriter out = new ByteWriter().u8(in.u8() | RETRY | OF_COPIES[random.nextInt(OF_COPIES.length)]);
        out.varint(in.varint());
        long limit = in.varint();
        out.varint(random.nextInt(4) > 0 ? limit : random.nextInt(2) * 5000L + 1);
        return out.raw(call, in.position(), in.remaining()).toArray();
    }

    private ByteWriter withAttempt(ByteWriter header) {
        if (release.format < 4 || random.nextInt(4) == 0) {
            return header;
        }
        int kind = header.array()[0];
        boolean hasPlace = release.format == 4 && (kind == STEP || kind == NAMED) && random.nextBoolean();
        header.array()[0] |= (byte) (hasPlace ? NONCE | PLACE : NONCE);
        return (hasPlace ? header.i64(random.nextInt(1, 4)) : header).i32(random.nextInt(3) << 20);
    }

    private static Call unrecorded(Operation operation, long namespace) {
        return new Call(
                operation,
                new ByteWriter()
                        .u8(LOGGED)
                        .varint(namespace)
                        .varint(0)
                        .raw(operation.bytes())
                        .toArray());
    }

    private int anyKind() {
        return switch (random.nextInt(10)) {
            case 0 -> STEP;
            case 1 -> release.format == 1 ? NAMED_OF_FORMAT_1 : NAMED;
            case 2, 3 ->
                release.format >= 5
                        ? GENERATED
                        : List.of(NAMED_OF_FORMAT_1, POSITIONAL_OF_FORMAT_2, POSITIONAL)
                                .get(Math.min(release.format, 3) - 1);
            default -> GENERATED;
        };
    }

    private ByteWriter header(int kind, String object, long namespace) {
        long waitLimit = random.nextInt(3) == 0 ? random.nextInt(3000) : -1;
        ByteWriter out = new ByteWriter().u8(kind).varint(namespace).varint(waitLimit + 1);
        String client = (kind == NAMED ? "numbered" : "worker") + random.nextInt(3);
        if (kind == STEP) {
            return out.text(client).text("step" + random.nextInt(200));
        }
        if (kind == GENERATED) {
            long id = time / FORGET_AFTER_MILLIS * 4 + random.nextInt(4);
            long sequence = count("generated" + id);
            return out.i64(1)
                    .i64(id)
                    .varint(sequence)
                    .varint(Math.min(sequence - 1, 12))
                    .varint(time);
        }
        long sequence = count(client);
        long sinceFloor = (sequence - 1) % 25;
        out.text(client).varint(sequence).varint(sinceFloor);
        if (kind == POSITIONAL_OF_FORMAT_2) {
            out.varint(sequence);
        }
        if (kind == POSITIONAL_OF_FORMAT_2 || kind == POSITIONAL) {
            boolean reads = random.nextInt(5) == 0;
            out.varint(count(client + "/" + (sequence - sinceFloor) + object)).varint(reads ? 1 : 0);
            return reads ? out.i64(random.nextInt(3)) : out;
        }
        return out;
    }

    private long count(String what) {
        return counts.merge(what, 1L, Long::sum);
    }

    private void logAlone(Operation operation) {
        log(0, 1, false, List.of(unrecorded(operation, 0)));
    }

    private void log(int group, long elapsed, boolean isShort, List<Call> some) {
        ByteWriter out = new ByteWriter().u8(Commands.CALLS).varint(elapsed).varint(time);
        if (release.format == 1) {
            out.bool(isShort);
        } else {
            long forData = isShort ? random.nextInt(-2000, 6000) : AMPLE_BYTES;
            long ceiling = groups.charged(group) + (random.nextInt(12) == 0 ? random.nextInt(3000) : AMPLE_BYTES);
            out.u8(release.format).varint(ceiling).signed(forData).signed(forData + 1500);
            if (release.format >= 4 && isShort && random.nextInt(3) == 0) {
                // With a capacity and an excess, and now and then a low disk.
                out.u8(random.nextInt(6, 8)).varint(100_000).varint(random.nextInt(1, 50_000));
            } else {
                out.u8(0);
            }
        }
        for (Call call : some) {
            Object view = Release.call(release.make("CallView"), "wrap", call.bytes, 0, call.bytes.length);
            long fingerprint = (long) release.callStatic("state(\\.records)?\\.Envelope", "fingerprintOf", view);
            out.i32(call.bytes.length)
                    .i32(0)
                    .i64(objectByTag.size())
                    .i64(fingerprint)
                    .raw(call.bytes);
            objectByTag.add(call.operation.name());
        }
        groups.apply(group, out.toArray());
    }
}

package io.muster.simulation.oldlogs;

import static io.muster.simulation.oldlogs.Release.call;
import static io.muster.simulation.oldlogs.Release.field;

import io.muster.node.entry.Commands;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import io.muster.replication.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Groups that an earlier release runs, and the record of what it did. */
final class ReleasedGroups {
    /** Receives a tag and a result. */
    BiConsumer<Long, byte[]> onAnswer = (_, _) -> {};

    final History history;

    private final Release release;
    private final Object factory;
    private final Object runs;
    private final Object replies;
    private final TreeMap<Integer, Object> states = new TreeMap<>();
    private final List<String> answers = new ArrayList<>();

    ReleasedGroups(Release release, String name, long forgetAfterMillis) {
        this.release = release;
        history = new History(name, release.format, forgetAfterMillis, new ArrayList<>());
        List<Object> types = new ArrayList<>((List<?>) release.callStatic("BuiltInTypes", "all"));
        types.addAll((List<?>) release.callStatic("SystemTypes", "all"));
        Function<byte[], Object> loader = _ -> release.format < 4
                ? release.make("TurnProgram")
                : release.make("TurnProgram", (BooleanSupplier) () -> true);
        factory = release.make(
                "GroupStates",
                types,
                forgetAfterMillis,
                release.format < 3 ? loader : release.make("Extensions", loader));
        runs = release.make("CallRuns");
        replies = release.implement("state(\\.core)?\\.Replies", this::reply);
    }

    private Object reply(String method, Object[] arguments) {
        if (method.equals("send")) {
            byte[] result = arguments[2] instanceof byte[] bytes ? bytes : Values.result(arguments[2]);
            answers.add(History.answer((int) arguments[0], (long) arguments[1], result));
            onAnswer.accept((long) arguments[1], result);
        }
        return false;
    }

    void found(int start, int end) {
        states.put(start, call(factory, "empty", start, end));
        snapshot(start);
    }

    List<Integer> ids() {
        return List.copyOf(states.keySet());
    }

    int ownerOf(int slot) {
        return states.floorKey(slot);
    }

    long nextNumber(int group) {
        return (long) field(field(states.get(group), "clocks"), "nextNumber");
    }

    long charged(int group) {
        return release.format == 1 ? 0 : (long) field(field(states.get(group), "clocks"), "charged");
    }

    /** Leaves out entries that do not reach a group's state. */
    void apply(int group, byte[] bytes) {
        Object state = states.get(group);
        Entry entry = new Entry(1, bytes);
        int splitAt = entry.kind() == Commands.SPLIT ? entry.body().natural() : 0;
        answers.clear();
        if (entry.kind() == Commands.CALLS) {
            call(runs, "apply", state, List.of(release.make("replication\\.Entry", 1L, bytes)), replies);
        } else if (entry.kind() == Commands.LEGACY_OUTCOMES) {
            Object body = release.make("ByteReader", bytes, 1, bytes.length - 1);
            call(state, release.format < 3 ? "applyRounds" : "applyOutcomes", body, replies);
        } else if (entry.kind() == Commands.OUTCOMES) {
            followMark(state, bytes[1]);
            call(state, "applyOutcomes", release.make("ByteReader", bytes, 2, bytes.length - 2), replies);
        } else if (splitAt > group && splitAt < (int) call(state, "end")) {
            if (release.format >= 4) {
                followMark(state, Commands.Split.read(entry).rules().version());
            }
            states.put(splitAt, call(state, "splitOff", splitAt));
        } else {
            return;
        }
        history.events()
                .add(new History.Step(
                        group, bytes, answers.stream().sorted().toList(), nextNumber(group), charged(group)));
        if (splitAt > 0) {
            snapshot(splitAt);
        }
    }

    private void followMark(Object state, int mark) {
        call(state, "follow", release.callStatic("LogRules", "of", mark, 0));
    }

    /** Has the group run its deployed types' calls, as its primary would. */
    void runDeployedCalls(int group, long roomBytes) {
        Object state = states.get(group);
        Object outcomes = release.format == 1
                ? call(state, "proposeRounds", 1L)
                : call(
                        state,
                        release.format == 2 ? "proposeRounds" : "proposeOutcomes",
                        1L,
                        release.make("state(\\.core)?\\.Room", charged(group) + roomBytes, roomBytes, roomBytes, false),
                        (Runnable) () -> {});
        if (outcomes instanceof byte[] bytes) {
            ByteWriter out = release.format < 4
                    ? new ByteWriter().u8(Commands.LEGACY_OUTCOMES)
                    : new ByteWriter().u8(Commands.OUTCOMES).u8(release.format);
            apply(group, out.raw(bytes).toArray());
        }
    }

    List<byte[]> snapshot(int group) {
        Object snapshot = call(states.get(group), "freeze");
        List<byte[]> chunks = new ArrayList<>();
        while (call(snapshot, "nextChunk") instanceof byte[] chunk) {
            chunks.add(chunk);
        }
        load(group, chunks, (long) call(snapshot, "digest"));
        return chunks;
    }

    void load(int group, List<byte[]> chunks, long digest) {
        Object restorer = call(factory, "restorer");
        chunks.forEach(chunk -> call(restorer, "add", (Object) chunk));
        states.put(group, call(restorer, "finish"));
        history.events().add(new History.Snapshot(group, chunks, digest));
    }

    /** What the release's {@code restore} would send to load all these groups. */
    List<byte[]> piecesOfBackup() {
        List<byte[]> pieces = new ArrayList<>();
        List<Object> unpackers = new ArrayList<>();
        Object sink = release.implement(
                "Unpacker\\$Sink",
                (method, given) -> method.equals("accept") && pieces.add((byte[]) call(given[2], "toArray")));
        Object numbers = release.format < 4 ? null : release.make("Unpacker\\$Numbers");
        for (int group : ids()) {
            Object unpacker = switch (release.format) {
                case 1 -> release.make("Unpacker", sink);
                case 2, 3 -> release.make("Unpacker", sink, spill());
                default -> release.make("Unpacker", sink, spill(), numbers);
            };
            snapshot(group).forEach(chunk -> call(unpacker, "add", (Object) chunk));
            unpackers.add(unpacker);
        }
        if (release.format >= 4) {
            release.callStatic("Unpacker", "finish", unpackers);
        } else if (release.format > 1) {
            unpackers.forEach(unpacker -> call(unpacker, "finish"));
        }
        return pieces;
    }

    private Object spill() {
        List<byte[]> kept = new ArrayList<>();
        return release.implement("Unpacker\\$Spill", (method, given) -> {
            if (method.equals("get")) {
                return kept.get((int) (long) given[0]);
            }
            kept.add(new ByteWriter()
                    .raw((byte[]) given[0], (int) given[1], (int) given[2])
                    .toArray());
            return kept.size() - 1L;
        });
    }
}

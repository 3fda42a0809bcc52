package io.muster.simulation.oldlogs;

import io.muster.node.entry.Commands;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.replication.Entry;
import io.muster.state.records.Envelope;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZInputStream;
import org.tukaani.xz.XZOutputStream;

/** The log of some groups, with what the release of that format made of it. Each group begins with a snapshot. */
@SuppressWarnings("ArrayRecordComponent")
record History(String name, int format, long forgetAfterMillis, List<Event> events) {
    /** From this one on, replicas of two releases serve together, so snapshots have the release's digest. */
    static final int FIRST_FORMAT_TO_ROLL = 6;

    sealed interface Event {
        int group();
    }

    /** The release went on from this snapshot, so it answered none of the calls that were waiting then. */
    record Snapshot(int group, List<byte[]> chunks, long digest) implements Event {}

    /** An entry, its sorted answers, and the group's counters after it. */
    record Step(int group, byte[] entry, List<String> answers, long nextNumber, long charged) implements Event {
        String describe() {
            if (entry[0] != Commands.CALLS) {
                return "an entry of kind " + entry[0];
            }
            Commands.Calls calls = Commands.Calls.read(new Entry(1, entry));
            List<String> names = new ArrayList<>();
            for (Envelopes run = new Envelopes().wrap(calls.envelopes()); run.next(); ) {
                CallView call = run.isCombined() || run.isFold()
                        ? null
                        : run.parseInto(new Envelope()).call();
                names.add(
                        call == null
                                ? "a total"
                                : run.tag() + " " + call.type() + " " + call.name() + " " + call.method());
            }
            return names + " with " + calls.room();
        }
    }

    private static final int SHOWN_BYTES = 24;

    static String answer(int origin, long tag, byte[] result) {
        String to = origin + "/" + tag + " ";
        if (result[0] >= Status.EXPIRED.code()) {
            // No record keeps such a message, and all the ways of asking for a call again leave it unmade.
            return to + Math.min(result[0], Status.NOT_SENT.code());
        }
        if (result[0] != Status.OK.code()) {
            return to + result[0] + ": " + new String(result, 1, result.length - 1, StandardCharsets.UTF_8);
        }
        CRC32C checksum = new CRC32C();
        checksum.update(result);
        String start = HexFormat.of().formatHex(Arrays.copyOf(result, Math.min(result.length, SHOWN_BYTES)));
        return to + start + (result.length > SHOWN_BYTES ? "..." + checksum.getValue() : "");
    }

    static String answer(int origin, long tag, long value) {
        return answer(origin, tag, Values.result(value));
    }

    static void write(List<History> histories, Path file) throws IOException {
        ByteWriter out = new ByteWriter().varint(histories.size());
        for (History history : histories) {
            out.text(history.name)
                    .u8(history.format)
                    .varint(history.forgetAfterMillis)
                    .varint(history.events.size());
            history.events.forEach(event -> write(event, history.format, out.varint(event.group())));
        }
        try (OutputStream zipped = new XZOutputStream(Files.newOutputStream(file), new LZMA2Options())) {
            zipped.write(out.array(), 0, out.size());
        }
    }

    private static void write(Event event, int format, ByteWriter out) {
        switch (event) {
            case Snapshot snapshot -> {
                out.bool(true).varint(snapshot.chunks.size());
                snapshot.chunks.forEach(out::blob);
                if (format >= FIRST_FORMAT_TO_ROLL) {
                    out.i64(snapshot.digest);
                }
            }
            case Step step -> {
                out.bool(false).blob(step.entry).varint(step.answers.size());
                step.answers.forEach(out::text);
                out.varint(step.nextNumber).varint(step.charged);
            }
        }
    }

    static List<History> read(Path file) throws IOException {
        try (InputStream zipped = new XZInputStream(Files.newInputStream(file))) {
            ByteReader in = new ByteReader(zipped.readAllBytes());
            return list(in, () -> readOne(in));
        }
    }

    private static History readOne(ByteReader in) {
        String name = in.text();
        int format = in.u8();
        return new History(name, format, in.varint(), list(in, () -> readEvent(in, format)));
    }

    private static Event readEvent(ByteReader in, int format) {
        int group = in.natural();
        return in.bool()
                ? new Snapshot(group, list(in, in::blob), format >= FIRST_FORMAT_TO_ROLL ? in.i64() : 0)
                : new Step(group, in.blob(), list(in, in::text), in.varint(), in.varint());
    }

    private static <T> List<T> list(ByteReader in, Supplier<T> element) {
        int size = in.natural();
        return new ArrayList<>(Stream.generate(element).limit(size).toList());
    }

    @Override
    public String toString() {
        return "format " + format + ", " + name;
    }
}

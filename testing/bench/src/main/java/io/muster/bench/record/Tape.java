package io.muster.bench.record;

import static java.util.Objects.requireNonNull;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.simulation.check.Exchange;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.model.Shape;
import io.muster.simulation.model.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every call of one part of a fleet, with its client, times and result, in a few dozen bytes. Calls are sorted by object
 * into one reel for each part, which is to judge all that the fleet did to those objects. Thread-safe.
 */
public final class Tape {
    private static final int CHUNK_BYTES = 1 << 20;

    enum Method {
        INCREMENT,
        COUNT,
        MERGE,
        TOTAL,
        ARRIVE
    }

    /** Each key of a map is an object of its own, so that a busy map is shared out. */
    record Call(
            int client,
            Method method,
            String object,
            @Nullable Object argument) {}

    private static final class Reel {
        final List<byte[]> full = new ArrayList<>();
        final ByteWriter open = new ByteWriter();
    }

    private final List<Reel> reels;
    private final LongAdder calls = new LongAdder();
    private final long origin = System.nanoTime();

    public Tape(int parts) {
        reels = Stream.generate(Reel::new).limit(parts).toList();
    }

    /** Nanoseconds on this tape's clock. */
    public long now() {
        return System.nanoTime() - origin;
    }

    public long calls() {
        return calls.sum();
    }

    /** The returned future completes once the call is on the tape. */
    <T> CompletableFuture<T> record(Call call, Supplier<? extends CompletableFuture<T>> send) {
        long sent = now();
        return send.get()
                .whenComplete((value, failure) -> write(call, sent, now(), Exchange.resultOf(value, failure, false)));
    }

    /** Empties the reel for a part. Each chunk can be played alone. */
    public List<byte[]> take(int part) {
        Reel reel = reels.get(part);
        synchronized (reel) {
            List<byte[]> chunks = new ArrayList<>(reel.full);
            chunks.add(reel.open.take());
            reel.full.clear();
            return chunks;
        }
    }

    /** The calls in a chunk of some part's tape, on the fleet's common time. */
    public static List<Exchange> play(byte[] chunk, int part, Timebase timebase) {
        List<Exchange> exchanges = new ArrayList<>();
        Map<Integer, String> clients = new HashMap<>();
        Map<ModelRequest, ModelRequest> shared = new HashMap<>(); // A hot counter's millions of calls need only one.
        for (ByteReader in = new ByteReader(chunk); in.hasMore(); ) {
            String client = clients.computeIfAbsent(in.natural(), number -> "client " + number + " of part " + part);
            ModelRequest request = request(Method.values()[in.u8()], in.text(), Values.read(in));
            long sent = in.varint();
            long answered = sent + in.varint();
            exchanges.add(new Exchange(
                    client,
                    false,
                    null,
                    shared.computeIfAbsent(request, _ -> request),
                    timebase.earliest(sent),
                    timebase.latest(answered),
                    ModelResult.decode(in.blob())));
        }
        return exchanges;
    }

    @SuppressWarnings("EnumOrdinal") // Only the same program reads a tape.
    private void write(Call call, long sent, long answered, ModelResult result) {
        byte[] outcome = result.status() == Status.OK
                ? Values.result(ModelResult.encodable(result.value()))
                : result.status().result("");
        Reel reel = reels.get(Math.floorMod(call.object().hashCode(), reels.size()));
        synchronized (reel) {
            reel.open.varint(call.client()).u8(call.method().ordinal()).text(call.object());
            Values.write(reel.open, call.argument());
            reel.open.varint(sent).varint(answered - sent).blob(outcome);
            if (reel.open.size() >= CHUNK_BYTES) {
                reel.full.add(reel.open.take());
            }
        }
        calls.increment();
    }

    private static ModelRequest request(Method method, String object, @Nullable Object argument) {
        return switch (method) {
            case INCREMENT -> Shape.increment(object);
            case COUNT -> Shape.count(object);
            case MERGE -> Shape.merge(object, "", new Vector((long[]) requireNonNull(argument)));
            case TOTAL -> Shape.total(object, "");
            case ARRIVE -> Shape.arrive(object, Math.toIntExact((Long) requireNonNull(argument)));
        };
    }
}

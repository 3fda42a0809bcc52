package io.muster.objects.leases;

import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.function.Function;

/** One of a run's unfinished calls. Only its driver and workers can read its payload. */
final class RunCall {
    static final int HEAP_BYTES = 176;

    final long number;
    final FunctionPace function;
    final byte[] payload;

    /** Whether it is never to be part of a batch. */
    boolean isAlone;

    /** Whether it has been part of one, so that later calls may have begun ahead of it. */
    boolean wasBatched;

    /** Whether a worker has died with it, and so may have begun it. */
    boolean wasLost;

    boolean isDuplicated;

    /** The workers that have died with it and no other call. */
    int deaths;

    /** Those of them that had reached their time limits. */
    int outlasted;

    /** How many seats have it. */
    int holders;

    RunCall(long number, FunctionPace function, byte[] payload) {
        this.number = number;
        this.function = function;
        this.payload = payload;
    }

    static RunCall read(ByteReader in, Function<String, FunctionPace> functions) {
        FunctionPace function = functions.apply(in.text());
        RunCall call = new RunCall(in.varint(), function, in.blob());
        call.isAlone = in.bool();
        call.wasBatched = in.bool();
        call.wasLost = in.bool();
        call.isDuplicated = in.bool();
        call.deaths = in.natural();
        call.outlasted = in.natural();
        return call;
    }

    void write(ByteWriter out) {
        out.text(function.name).varint(number).blob(payload);
        out.bool(isAlone).bool(wasBatched).bool(wasLost).bool(isDuplicated);
        out.varint(deaths).varint(outlasted);
    }

    /** For a snapshot, which is written while the call goes on changing. */
    RunCall copy() {
        RunCall copy = new RunCall(number, function, payload);
        copy.isAlone = isAlone;
        copy.wasBatched = wasBatched;
        copy.wasLost = wasLost;
        copy.isDuplicated = isDuplicated;
        copy.deaths = deaths;
        copy.outlasted = outlasted;
        return copy;
    }

    boolean mayHaveBegun() {
        return holders > 0 || wasLost;
    }

    long heapBytes() {
        return HEAP_BYTES + Footprint.ofArray(payload.length);
    }
}

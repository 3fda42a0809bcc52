package io.muster.objects.tasks;

import io.muster.objects.core.Arguments;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import java.util.HexFormat;

/**
 * What a worker takes its set for.
 *
 * @param packed as {@link TaskCalls#withJob} gives it
 * @param digest of its job, in hex, or empty if it gave none
 */
public record CountAndJob(long packed, String digest) {
    /** Reads {@code COUNT [JOB]} from arguments that lie in the reader. */
    public static CountAndJob read(Arguments arguments, ByteReader in) {
        long packed = arguments.integer("COUNT", 0, Long.MAX_VALUE);
        if (!in.hasMore() || in.peek() != Values.BYTES) {
            return new CountAndJob(packed, "");
        }
        byte[] digest = arguments.bytes("JOB");
        if (digest.length != TaskCalls.JOB_DIGEST_BYTES) {
            throw arguments.bad("JOB must be a digest of " + TaskCalls.JOB_DIGEST_BYTES + " bytes");
        }
        return new CountAndJob(
                TaskCalls.withJob(TaskCalls.countIn(packed), digest),
                HexFormat.of().formatHex(digest));
    }

    public ByteWriter writeTo(ByteWriter out) {
        Values.write(out, packed);
        if (!digest.isEmpty()) {
            Values.write(out, HexFormat.of().parseHex(digest));
        }
        return out;
    }

    public int count() {
        return TaskCalls.countIn(packed);
    }

    long shortJob() {
        return TaskCalls.jobIn(packed);
    }
}

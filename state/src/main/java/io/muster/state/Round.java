package io.muster.state;

import io.muster.objects.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What came of running some of an {@link OwnObject}'s calls at the primary. Replicas take it from the log as it is, so
 * no deployed code can make them differ.
 *
 * @param revision of the object that the calls ran on
 * @param stamp of the code that ran them
 * @param state the object's new state, or null if it is as it was
 */
record Round(long revision, long stamp, List<Ending> endings, byte @Nullable [] state, long triedThrough) {
    /** Whether a replica should get the same result by running the call. */
    record Ending(long call, byte[] result, boolean checkable) {}

    static Round read(ByteReader in) {
        long revision = in.varint();
        long stamp = in.i64();
        List<Ending> endings = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            endings.add(new Ending(in.varint(), in.bool() ? endings.getLast().result : in.blob(), in.bool()));
        }
        return new Round(revision, stamp, endings, in.bool() ? in.blob() : null, in.signed());
    }

    void write(ByteWriter out) {
        out.varint(revision).i64(stamp).varint(endings.size());
        byte[] previous = null;
        for (Ending ending : endings) {
            boolean repeats = Arrays.equals(ending.result, previous);
            out.varint(ending.call).bool(repeats);
            if (!repeats) {
                out.blob(ending.result);
            }
            out.bool(ending.checkable);
            previous = ending.result;
        }
        out.bool(state != null);
        if (state != null) {
            out.blob(state);
        }
        out.signed(triedThrough);
    }

    /** False if a deploy, a withdrawal, a delete or another round got into the log first. */
    boolean fits(OwnObject object, OwnType code) {
        return revision == object.revision()
                && stamp == code.stamp()
                && endings.stream().allMatch(ending -> object.has(ending.call));
    }

    /** Runs the calls again. Returns a method that came out differently, if one did. */
    @Nullable
    String check(OwnObject object, Program program) {
        byte[] own = object.state();
        String changer = null;
        for (Ending ending : endings) {
            if (ending.checkable) {
                ByteReader request = object.request(ending.call);
                String method = request.text();
                Program.Run run = program.run(object.typeName(), own, method, request);
                if (!run.repeatable()) {
                    return null;
                }
                if (!agree(run.result(), ending.result)) {
                    return method;
                }
                changer = changer == null || run.state() != own ? method : changer;
                own = run.state();
            }
        }
        return Arrays.equals(own, Objects.requireNonNullElse(state, object.state())) ? null : changer;
    }

    /** Not an exception's message, which the JVM leaves out once code is compiled. */
    private static boolean agree(byte @Nullable [] own, byte[] logged) {
        return own != null && (logged[0] == Status.OK.code() ? Arrays.equals(own, logged) : own[0] == logged[0]);
    }
}

package io.muster.ext.deployed;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What came of running some of an {@link UserObject}'s calls at the primary. Replicas take it from the log as it is, so
 * no deployed code can make them differ.
 *
 * @param revision of the object that the calls ran on
 * @param stamp of the code that ran them
 * @param state the object's new state, or null if it is as it was
 */
public record UserOutcome(long revision, long stamp, List<Ending> endings, byte @Nullable [] state, long triedThrough) {
    /** Whether a replica should get the same result by running the call. */
    public record Ending(long call, byte[] result, boolean checkable) {}

    public static UserOutcome read(ByteReader in) {
        long revision = in.varint();
        long stamp = in.i64();
        List<Ending> endings = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            endings.add(new Ending(in.varint(), in.bool() ? endings.getLast().result : in.blob(), in.bool()));
        }
        return new UserOutcome(revision, stamp, endings, in.bool() ? in.blob() : null, in.signed());
    }

    public void write(ByteWriter out) {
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

    /** False if a deploy, a withdrawal, a delete or another outcome got into the log first. */
    public boolean fits(UserObject object, UserType code) {
        return revision == object.revision() && stamp == code.stamp() && endsOnlyCallsOf(object);
    }

    public boolean endsOnlyCallsOf(UserObject object) {
        return endings.stream().allMatch(ending -> object.has(ending.call));
    }
}

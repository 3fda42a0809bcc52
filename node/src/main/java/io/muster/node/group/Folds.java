package io.muster.node.group;

import io.muster.node.relay.Envelopes;
import io.muster.objects.Summand;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.PackedLongs;
import io.muster.state.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Large merges that a primary has yet to log, by key. Those to one key are logged as a fold: their calls without the
 * vectors, and one total in the first. So the replicas carry, store and add one vector for many.
 */
final class Folds {
    static final int MAX_MEMBERS = 64;

    /** A smaller call costs less to log than to fold. */
    static final int LEAST_CALL_BYTES = 512;

    /** A larger one would hold up the node thread for too long, together with its like. */
    private static final int MOST_CALL_BYTES = 256 << 10;

    /** A total is usually packed twice as wide as its parts, so a pair would gain nothing. */
    private static final int LEAST_MEMBERS = 3;

    private final Map<Target, List<Member>> byTarget = new LinkedHashMap<>();
    private final Envelope parsed = new Envelope();
    private long[] sums = {};
    private int heldBytes;

    /** The operation's bytes name the object and the key. */
    private record Target(long namespace, ByteBuffer operation, int length) {}

    /** Offsets into the summand's bytes: of the envelope, the arguments, and the end of both. */
    private record Member(Summand summand, int start, int argumentsOffset, int end) {}

    int heldBytes() {
        return heldBytes;
    }

    /** Takes the run's current call, whose bytes must not change, if it can be folded. */
    boolean offer(Envelopes run) {
        if (run.callLength() < LEAST_CALL_BYTES || run.callLength() > MOST_CALL_BYTES) {
            return false;
        }
        CallView call = run.parseInto(parsed).call();
        Summand summand = call.kind() == CallHeader.UNRECORDED ? null : Summand.of(call);
        if (summand == null) {
            return false;
        }
        ByteBuffer operation =
                ByteBuffer.wrap(call.bytes(), call.operationOffset(), summand.start() - call.operationOffset());
        byTarget.computeIfAbsent(new Target(call.namespace(), operation, summand.length()), _ -> new ArrayList<>())
                .add(new Member(summand, run.start(), call.argumentsOffset(), call.end()));
        heldBytes += run.callLength();
        return true;
    }

    /** Writes the folds, and as they came the merges that found too little company. */
    void drainTo(ByteWriter out, Runnable afterEach) {
        for (List<Member> all : byTarget.values()) {
            for (int from = 0; from < all.size(); from += MAX_MEMBERS) {
                List<Member> members = all.subList(from, Math.min(from + MAX_MEMBERS, all.size()));
                if (members.size() < LEAST_MEMBERS) {
                    members.forEach(member -> out.raw(member.summand.bytes(), member.start, member.end - member.start));
                } else {
                    writeFold(members, out);
                }
                afterEach.run();
            }
        }
        byTarget.clear();
        heldBytes = 0;
    }

    private void writeFold(List<Member> members, ByteWriter out) {
        Member first = members.getFirst();
        int fold = Envelopes.beginFold(out);
        int total = begin(first, first.summand.start(), out);
        PackedLongs.write(out, sum(members));
        Envelopes.end(out, total);
        for (Member member : members.subList(1, members.size())) {
            Envelopes.end(out, begin(member, member.argumentsOffset, out));
        }
        Envelopes.end(out, fold);
    }

    private long[] sum(List<Member> members) {
        int length = members.getFirst().summand.length();
        if (sums.length == length) {
            Arrays.fill(sums, 0);
        } else {
            sums = new long[length];
        }
        members.forEach(member -> member.summand.addTo(sums));
        return sums;
    }

    /** Copies a member's envelope up to an offset, and returns where the copy starts. */
    private static int begin(Member member, int upTo, ByteWriter out) {
        int begun = out.size();
        out.raw(member.summand.bytes(), member.start, upTo - member.start);
        return begun;
    }
}

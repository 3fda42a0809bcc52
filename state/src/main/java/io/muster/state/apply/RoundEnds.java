package io.muster.state.apply;

import io.muster.objects.core.Latecomers;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.api.SlowRound;
import io.muster.state.core.GroupClocks;
import io.muster.state.namespace.EndedRounds;
import io.muster.state.namespace.NamespaceState;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Times the rounds that objects end, for monitoring. An object does not know its name or its caller, so the call adds those. */
final class RoundEnds {
    final EndedRounds slowest = new EndedRounds();

    private final GroupClocks clocks;
    private @Nullable EndedRound noted;

    private record EndedRound(long number, long millis, Latecomers latecomers, boolean recurs) {}

    RoundEnds(GroupClocks clocks) {
        this.clocks = clocks;
    }

    void beforeCall() {
        noted = null;
    }

    /** The cycle is negative if the group does not know when the round began. */
    void noteRound(long number, long cycleMillis, Latecomers latecomers) {
        long millis = cycleMillis < 0 ? latecomers.millisSinceFirst(clocks.now) : cycleMillis;
        noted = millis < 0 ? null : new EndedRound(number, millis, latecomers, true);
    }

    void noteOnlyRound(long millis, Latecomers latecomers) {
        noted = new EndedRound(0, millis, latecomers, false);
    }

    boolean hasEndedRound() {
        return noted != null;
    }

    void report(NamespaceState space, CallView call) {
        EndedRound ended = Objects.requireNonNull(noted);
        String name = call.name().toString();
        Latecomers late = ended.latecomers;
        String caller = call.kind() == CallHeader.GENERATED || call.kind() == CallHeader.UNRECORDED
                ? ""
                : call.client().toString();
        space.roundTimes().add(ended.recurs ? name : null, ended.millis, clocks.clusterTime);
        slowest.add(new SlowRound(
                space.generation,
                call.type().toString(),
                name,
                ended.number,
                ended.millis,
                late.last(caller),
                late.lateMillis(),
                late.millisSinceLast(clocks.now),
                0,
                clocks.clusterTime,
                Map.of()));
    }
}

package io.muster.state.apply;

import io.muster.objects.core.Latecomers;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.api.SlowRound;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Standstills;
import io.muster.state.namespace.EndedRounds;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.RoundStarts;
import io.muster.state.namespace.RoundStarts.Moment;
import io.muster.state.namespace.Waits;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Times the rounds that objects end, for monitoring. An object does not know its name or its caller, so the call adds those. */
final class RoundEnds {
    final EndedRounds slowest = new EndedRounds();

    private final GroupClocks clocks;
    private @Nullable EndedRound noted;

    private record EndedRound(long number, long millis, long stoodMillis, Latecomers latecomers, boolean recurs) {}

    RoundEnds(GroupClocks clocks) {
        this.clocks = clocks;
    }

    void beforeCall() {
        noted = null;
    }

    /** A round whose start the group does not know is not timed. */
    void noteRound(RoundStarts starts, long key, @Nullable Waits waits, long number, Latecomers latecomers) {
        Moment end = end();
        Moment start = starts.noteRelease(key, end);
        if (waits != null) {
            if (start == null && waits.since != Waits.UNKNOWN) {
                start = new Moment(waits.since, clocks.now - (clocks.steadyTime() - waits.since));
            }
            waits.since = end.time();
        }
        if (start != null) {
            note(start, number, latecomers, true);
        }
    }

    void noteOnlyRound(RoundStarts starts, long key, long groupMillis, Latecomers latecomers) {
        Moment start = starts.noteOnlyRelease(key);
        if (start == null) {
            long millis = Standstills.addTo(groupMillis, clocks.standstills.before(clocks.now));
            start = new Moment(clocks.steadyTime() - millis, clocks.now - groupMillis);
        }
        note(start, 0, latecomers, false);
    }

    private Moment end() {
        return new Moment(clocks.answerTime() - clocks.standstills.skippedMillis(), clocks.now);
    }

    private void note(Moment start, long number, Latecomers latecomers, boolean recurs) {
        long millis = Math.max(0, end().time() - start.time());
        long stoodMillis = Math.clamp(millis - (clocks.now - start.groupTime()), 0, millis);
        noted = new EndedRound(number, millis, stoodMillis, latecomers, recurs);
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
        space.roundTimes().add(ended.recurs ? name : null, ended.millis, clocks.answerTime());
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
                clocks.answerTime(),
                Map.of(),
                new SlowRound.Causes(ended.stoodMillis, late.reportHoldUps())));
    }
}

package io.muster.state.methods;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.TaskCalls;
import io.muster.state.Caller;
import io.muster.state.Replica;
import io.muster.state.apply.StagingStory;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A task's write cannot be refused once it is staged, so the room that was forecast for it then must be enough. */
@Tag("slow")
class StagedCostsTest extends StagingStory {
    private static final String TAG = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "{" + number + "}")
            .filter(tag -> Slots.ofName(tag) == Slots.ofName(NAME))
            .findFirst()
            .orElseThrow();

    /** Those that a home lets a task call, and that leave something to measure. */
    static Stream<Usage> writes() {
        return Usages.all().stream().filter(usage -> {
            CallView call = write(usage.type(), usage.method());
            return !BuiltInMethods.mayWait(usage.type(), usage.method())
                    && !LeaseCalls.isRequest(call)
                    && !LeaseCalls.isOnLease(call)
                    && !LeaseCalls.isOfRun(call)
                    && (!usage.type().equals(TaskCalls.TYPE) || usage.method().equals("abort"))
                    && !usage.isAlwaysRefused();
        });
    }

    @ParameterizedTest
    @MethodSource("writes")
    void writesThatAreStagedTogetherAreWithinTheirForecast(Usage usage) {
        Series.of(usage)
                .forEach(series -> stageAndApply(series, series.payload().calls()));
    }

    /** None of these forecasts knows of the writes that will be made before its own. */
    @ParameterizedTest
    @MethodSource("writes")
    void soAreWritesThatAreStagedApart(Usage usage) {
        usage.payloads().forEach(payload -> stageAndApply(new Series(usage, payload, true), 1));
    }

    private void stageAndApply(Series series, int writesInAPiece) {
        replica = new Replica();
        List<CallView> writes =
                series.prepare(replica::call, series.payload().calls(), i -> TAG + i, _ -> Caller.reader());
        Costs before = Costs.of(replica);

        List<Object> tickets = new ArrayList<>();
        for (int first = 0; first < writes.size(); first += writesInAPiece) {
            batch = tickets.size();
            tickets.add(
                    stage(true, writes.subList(first, first + writesInAPiece).toArray(CallView[]::new)));
        }
        Costs staged = Costs.of(replica);
        staged.assertWeighed(series);

        for (batch = 0; batch < tickets.size(); batch++) {
            assertThat(apply(tickets.get((int) batch))).as("%s", series).isNull();
        }
        Costs applied = Costs.of(replica);

        assertThat(applied.charged() - staged.charged())
                .as("what %s took beyond its forecast", series)
                .isZero();
        assertThat(applied.unpaidByEach(writes, before))
                .as("the heap that %s kept beyond its forecast", series)
                .isLessThanOrEqualTo(Room.SLIGHT_BYTES);
    }
}

package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.status.PathCounters;
import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.EraTable;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraQuestion;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EraJudgeTest implements EraJudge.Asker {
    private final List<String> verdicts = new ArrayList<>();
    private EraTable table = EraTable.EMPTY;

    @ParameterizedTest
    @CsvSource({"1, too old", "2, whole"})
    void anEraThatTheGroupHasForgottenIsNotCalledWhole(long term, String verdict) {
        for (int next = 1; next <= EraTable.MOST_ERAS + 1; next++) {
            table = table.beginning(new Era(0, next, 0), 10L * next);
        }
        var eras =
                new EraQuestion.Pair(new Era(0, term, 0), table.rows().getLast().era());
        new EraJudge(portToGroup(), new PathCounters()).ask(0, new EraQuestion(0, eras, 10 * term), this);
        assertThat(verdicts).containsExactly(verdict);
    }

    /** It answers any call with the table. */
    @SuppressWarnings("unchecked")
    private BatcherPort portToGroup() {
        Class<?>[] types = {BatcherPort.class};
        return (BatcherPort) Proxy.newProxyInstance(getClass().getClassLoader(), types, (_, _, arguments) -> {
            ((Consumer<byte[]>) arguments[2])
                    .accept(Values.result(table.write(new ByteWriter()).toArray()));
            return null;
        });
    }

    @Override
    public void onWhole(long end) {
        verdicts.add("whole");
    }

    @Override
    public void onLoss() {
        verdicts.add("loss");
    }

    @Override
    public void onTooOld() {
        verdicts.add("too old");
    }

    @Override
    public void onNoVerdict() {
        verdicts.add("none");
    }
}

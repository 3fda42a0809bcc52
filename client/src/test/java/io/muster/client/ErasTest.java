package io.muster.client;

import static io.muster.client.ScriptedCluster.assertDidNotHappen;
import static io.muster.client.ScriptedCluster.assertUnknown;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Connection;
import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.Frames;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraQuestion;
import io.muster.protocol.eras.EraRange;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client has had an answer from one era, and holds the next, which comes from another. */
class ErasTest {
    private static final EraRange OLD = new EraRange(0, 50, new Era(0, 2, 11));
    private static final EraRange NEW = new EraRange(0, 50, new Era(0, 3, 22));
    private static final EraRange OF_ANOTHER_GROUP = new EraRange(50, 100, new Era(50, 2, 33));
    private static final EraQuestion.Pair BOTH = new EraQuestion.Pair(OLD.era(), NEW.era());

    private static final int HELD_REQUEST = 2;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Counter counter = ScriptedCluster.threeNodes().build(cluster).counter("trees");
    private final CompletableFuture<Long> held;
    private final Connection home;

    ErasTest() {
        counter.addAndGetAsync(1);
        answerFrom(OLD, 1);
        held = counter.addAndGetAsync(1);
        home = answerFrom(NEW, 2);
    }

    @Test
    void itAsksOnceAndLetsOtherGroupsPass() {
        CompletableFuture<Long> second = counter.addAndGetAsync(1);
        answerFrom(NEW, 3);
        CompletableFuture<Long> passing = counter.getAsync();
        answerFrom(OF_ANOTHER_GROUP, 4);

        assertThat(passing).isCompletedWithValue(4L);
        assertThat(held).isNotDone();
        assertThat(second).isNotDone();

        home.deliver(NodeFrames.frame(Frames.ERA_END, out -> BOTH.write(out).varint(1)));

        assertThat(held).isCompletedWithValue(2L);
        assertThat(second).isCompletedWithValue(3L);
        assertThat(cluster.eraQuestions).containsExactly(new EraQuestion(0, BOTH, 1));
    }

    @Test
    void itAsksAgainIfTheConnectionEndsFirst() {
        home.breakOff();
        cluster.run(100);
        answerFrom(NEW, 2);

        assertThat(held).isNotDone();
        assertThat(cluster.eraQuestions).hasSize(2).containsOnly(new EraQuestion(0, BOTH, 1));
    }

    @Test
    void aLabelAloneRaisesTheIndexThatTheNextEraMustCover() {
        home.deliver(NodeFrames.frame(Frames.ERA_END, out -> BOTH.write(out).varint(1)));
        reach(0, 5);
        reach(0, 9);
        counter.getAsync();
        answerFrom(new EraRange(0, 50, new Era(0, 4, 44)), 10);
        assertThat(cluster.eraQuestions).last().returns(9L, EraQuestion::index);
    }

    @Test
    void aLabelOfAnEraThatHasEndedIsDoubtedBeyondItsEnd() {
        home.deliver(
                NodeFrames.frame(Frames.REACHED, out -> OLD.write(out.varint(3)).varint(1)));
        home.deliver(NodeFrames.frame(Frames.ERA_END, out -> BOTH.write(out).varint(1)));
        CompletableFuture<Long> late = counter.getAsync();
        reach(1, 2);
        cluster.next().answer(2);
        assertThat(late).isNotDone();
        assertThat(cluster.eraQuestions).last().isEqualTo(new EraQuestion(0, BOTH, 2));
    }

    @Test
    void aLaterAnswerToAHeldRequestWaitsBehindIt() {
        counter.addAndGetAsync(1);
        answerFrom(OF_ANOTHER_GROUP, 4);
        home.deliver(NodeFrames.frame(
                Frames.REPLY, out -> out.varint(HELD_REQUEST).varint(0).raw(Values.result(9))));
        home.deliver(NodeFrames.frame(Frames.ERA_END, out -> BOTH.write(out).varint(1)));
        assertThat(held).isCompletedWithValue(2L);
    }

    @Test
    void aLossFailsThatCallAndEveryLaterOne() {
        home.deliver(NodeFrames.goodbye(Status.CONFLICT.result("gone back")));

        assertUnknown(held, Status.NO_ANSWER);
        assertDidNotHappen(counter.addAndGetAsync(1), Status.NO_NAMESPACE);
    }

    @Test
    void aLabelThatStandsForNothingEndsTheConnection() {
        home.deliver(NodeFrames.frame(Frames.REACHED, out -> out.varint(8).varint(1)));

        assertThat(home.closed).isTrue();
    }

    private void reach(int label, long index) {
        home.deliver(
                NodeFrames.frame(Frames.REACHED, out -> out.varint(2L * label).varint(index)));
    }

    private Connection answerFrom(EraRange range, long indexAndValue) {
        Received call = cluster.next();
        call.connection()
                .deliver(NodeFrames.frame(
                        Frames.REACHED, out -> range.write(out.varint(1)).varint(indexAndValue)));
        call.answer(indexAndValue);
        return call.connection();
    }
}

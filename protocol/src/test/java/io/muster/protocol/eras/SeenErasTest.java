package io.muster.protocol.eras;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.eras.EraQuestion.Pair;
import org.junit.jupiter.api.Test;

class SeenErasTest {
    private static final Era FIRST = new Era(0, 7, 11);
    private static final Era SECOND = new Era(0, 8, 22);
    private static final Era OF_CHILD = new Era(50, 2, 33);

    private final SeenEras seen = new SeenEras();

    @Test
    void aNewEraIsAskedAboutWithTheHighestIndexSeen() {
        assertThat(seen.note(new EraRange(0, 100, FIRST), 9)).isNull();
        assertThat(seen.note(new EraRange(0, 100, FIRST), 5)).isNull();
        EraRange next = new EraRange(0, 100, SECOND);

        assertThat(seen.note(next, 12)).isEqualTo(new EraQuestion(0, new Pair(FIRST, SECOND), 9));
        seen.learn(new Pair(FIRST, SECOND), 9);
        assertThat(seen.note(next, 12)).isNull();
    }

    @Test
    void unlessItSaysThatItFollowsThatVeryEraAndIndex() {
        seen.note(new EraRange(0, 100, FIRST), 9);
        var question = new EraQuestion(0, new Pair(FIRST, SECOND), 9);

        assertThat(seen.note(new EraRange(0, 100, SECOND, FIRST, 8), 12)).isEqualTo(question);
        assertThat(seen.note(new EraRange(0, 100, SECOND, new Era(0, 7, 12), 9), 12))
                .isEqualTo(question);
        assertThat(seen.note(new EraRange(0, 100, SECOND, FIRST, 9), 12)).isNull();
        assertThat(seen.note(new EraRange(0, 100, FIRST), 9)).isNull();
        assertThat(seen.note(new EraRange(0, 100, FIRST), 10)).isEqualTo(new EraQuestion(0, question.eras(), 10));
    }

    @Test
    void anAnswerThatCameWhileTheQuestionWasUnderWayIsAskedAboutAgain() {
        seen.note(new EraRange(0, 100, FIRST), 9);
        seen.note(new EraRange(0, 100, SECOND), 12);
        seen.note(new EraRange(0, 100, FIRST), 10);
        seen.learn(new Pair(FIRST, SECOND), 9);

        assertThat(seen.note(new EraRange(0, 100, SECOND), 12))
                .isEqualTo(new EraQuestion(0, new Pair(FIRST, SECOND), 10));
    }

    @Test
    void aLateAnswerIsCheckedAndLeavesTheLaterEraInPlace() {
        seen.note(new EraRange(0, 100, SECOND), 12);

        assertThat(seen.note(new EraRange(0, 100, FIRST), 9)).isEqualTo(new EraQuestion(0, new Pair(FIRST, SECOND), 9));
        seen.learn(new Pair(FIRST, SECOND), 9);
        assertThat(seen.note(new EraRange(0, 100, FIRST), 9)).isNull();
        assertThat(seen.note(new EraRange(50, 100, OF_CHILD), 2))
                .isEqualTo(new EraQuestion(50, new Pair(SECOND, OF_CHILD), 12));
    }

    @Test
    void aChildIsNotHeldToWhatItsParentLoggedAfterTheSplit() {
        seen.note(new EraRange(0, 100, FIRST), 8);
        assertThat(seen.note(new EraRange(0, 50, FIRST), 30)).isNull();
        assertThat(seen.note(new EraRange(0, 100, FIRST), 9)).isNull();

        assertThat(seen.note(new EraRange(50, 100, OF_CHILD), 2))
                .isEqualTo(new EraQuestion(50, new Pair(FIRST, OF_CHILD), 9));
        assertThat(seen.note(new EraRange(0, 50, SECOND), 31))
                .isEqualTo(new EraQuestion(0, new Pair(FIRST, SECOND), 30));
    }

    @Test
    void aGroupThatHasGoneBackToBeforeItsSplitIsAskedAboutItsChild() {
        seen.note(new EraRange(50, 100, OF_CHILD), 2);

        assertThat(seen.note(new EraRange(0, 100, SECOND), 5))
                .isEqualTo(new EraQuestion(50, new Pair(SECOND, OF_CHILD), 5));
    }

    /** The Python client's test has the same digest. */
    @Test
    void aCheckpointExpectsTheLatestRangesInTheSlotsThatResultsCameFrom() {
        EraRange parent = new EraRange(0, 50, FIRST);
        EraRange child = new EraRange(50, 100, OF_CHILD, FIRST, 9);
        seen.note(new EraRange(0, 100, FIRST), 9);
        seen.note(child, 0);
        seen.note(parent, 0);
        seen.note(new EraRange(100, 200, new Era(100, 1, 44)), 0);
        seen.note(new EraRange(1 << 20, (1 << 20) + 1, new Era(1 << 20, 1, 55)), 3);

        assertThat(seen.usedRanges()).containsExactly(parent, child);
        assertThat(EraRange.digestOf(seen.usedRanges())).isEqualTo(-7482998141875362357L);
    }
}

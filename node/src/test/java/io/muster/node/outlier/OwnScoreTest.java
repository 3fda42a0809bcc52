package io.muster.node.outlier;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.env.SegmentCounts;
import io.muster.node.outlier.Testimony.Score;
import io.muster.placement.map.Member.Aside;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OwnScoreTest {
    private static final long PACE = 12_000_000;

    private final OwnScore score = new OwnScore();
    private long now;

    @Test
    void aLinkThatUploadsFillIsBlamedOnlyIfTheyComeMoreSlowlyThanElsewhere() {
        Score queued = new Score(new Lateness(100, 60, 50), new Lateness(0, 0, 0));
        assertThat(after(20, queued, PACE * 9 / 10)).isEqualTo(Aside.NO);
        assertThat(after(3, queued, PACE / 2)).isEqualTo(Aside.SLOW_NETWORK);
    }

    @Test
    void amongNodesThatAreAllLateAtTimesAMildOutlierMustLastTwiceAsLong() {
        Score mild = new Score(new Lateness(60, 30, 25), new Lateness(16, 0, 3));
        assertThat(after(5, mild, 0)).isEqualTo(Aside.NO);
        assertThat(after(1, mild, 0)).isEqualTo(Aside.SLOW_NETWORK);
    }

    @Test
    void theBusiestNodeIsBlamedOnlyForSteadyDelayAtALoadThatItUsedToBear() {
        Score queued = new Score(new Lateness(70, 60, 50), new Lateness(0, 0, 0));
        Score delayed = new Score(new Lateness(100, 100, 95), new Lateness(0, 0, 0));
        after(5, Score.PROMPT, 0, 10_000);
        assertThat(after(5, queued, 0, 10_000)).isEqualTo(Aside.NO);
        assertThat(after(5, delayed, 0, 20_000)).isEqualTo(Aside.NO);
        assertThat(after(3, delayed, 0, 10_000)).isEqualTo(Aside.SLOW_NETWORK);
    }

    @Test
    void aSmallLagMustLastNinePeriods() {
        Score jitter = new Score(new Lateness(60, 0, 12), new Lateness(0, 0, 0));
        assertThat(after(8, jitter, 0)).isEqualTo(Aside.NO);
        assertThat(after(1, jitter, 0)).isEqualTo(Aside.SLOW_NETWORK);
    }

    @Test
    void lostPacketsWithTheSameMeanNeedOnlyThree() {
        Score lossy = new Score(new Lateness(20, 15, 12), new Lateness(0, 0, 0));
        assertThat(after(3, lossy, 0)).isEqualTo(Aside.SLOW_NETWORK);
    }

    @Test
    void pausesThatWouldNotSetANodeAsideDoNotKeepItThere() {
        Score late = new Score(new Lateness(100, 100, 95), new Lateness(0, 0, 0));
        assertThat(after(30, late, 0)).isEqualTo(Aside.SLOW_NETWORK);
        for (int i = 0; i < 5; i++) {
            after(6, Score.PROMPT, 0);
            after(1, late, 0);
        }
        assertThat(score.verdict()).isEqualTo(Aside.NO);
    }

    @Test
    void butANodeThatIsMostlyLateStays() {
        Score late = new Score(new Lateness(100, 100, 95), new Lateness(0, 0, 0));
        for (int i = 0; i < 20; i++) {
            after(3, late, 0);
            assertThat(after(2, Score.PROMPT, 0)).isEqualTo(Aside.SLOW_NETWORK);
        }
    }

    /** Like the figures of real nodes at 3% loss. */
    @Test
    void lightLossCountsOnceItHasLasted() {
        assertThat(afterLightLoss(4, 1)).isEqualTo(Aside.NO);
        assertThat(afterLightLoss(4, 1)).isEqualTo(Aside.SLOW_NETWORK);
    }

    @Test
    void butNeverIfTheOthersAreNearlyAsOftenLate() {
        assertThat(afterLightLoss(500, 8)).isEqualTo(Aside.NO);
    }

    @Test
    @ExpectedToFail("a node must be late half as often again as the others, or weaker hosts would be blamed")
    void lightLossCountsOnVeryBusyHostsToo() {
        Score lossy = new Score(new Lateness(22, 1, 10), new Lateness(14, 0, 6));
        assertThat(after(100, lossy, 0)).isEqualTo(Aside.SLOW_NETWORK);
    }

    /** The counts of earlier periods still tell, though a death or the losses themselves have left it without witnesses. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lostSegmentsCountWithTooFewTestimoniesToShowALag(int witnesses) {
        Score late = new Score(new Lateness(100, 100, 95), new Lateness(0, 0, 0));
        Testimony testimony = new Testimony(late, late, 1000, PACE, 0, 10, Contender.NONE);
        for (int i = 0; i < 4; i++) {
            score.segments.add(1, new SegmentCounts(100, 4));
            score.segments.add(2, new SegmentCounts(100, 4));
            score.segments.addElsewhere(new SegmentCounts(100, 0));
            now += 600;
            score.judge(Collections.nCopies(witnesses, testimony), List.of(), 0, 1000, 0, now);
        }
        assertThat(score.verdict()).isEqualTo(Aside.SLOW_NETWORK);
        assertThat(score.lagMillis()).isZero();
    }

    private Aside afterLightLoss(int turns, int othersLate) {
        for (int i = 0; i < turns; i++) {
            for (int late : List.of(18, 12, 5)) {
                after(1, new Score(new Lateness(late, 0, late / 2), new Lateness(othersLate, 0, othersLate / 2)), 0);
            }
        }
        return score.verdict();
    }

    private Aside after(int periods, Score bare, long ownPace) {
        return after(periods, bare, ownPace, 1000);
    }

    private Aside after(int periods, Score bare, long ownPace, long bytes) {
        Testimony testimony = new Testimony(bare, Score.PROMPT, 1000, PACE, 0, 10, Contender.NONE);
        for (int i = 0; i < periods; i++) {
            now += 600;
            score.judge(List.of(testimony, testimony), List.of(), 0, bytes, ownPace, now);
        }
        return score.verdict();
    }
}

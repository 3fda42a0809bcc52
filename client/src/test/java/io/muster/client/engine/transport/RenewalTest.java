package io.muster.client.engine.transport;

import static io.muster.client.engine.calls.Time.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.engine.calls.GeneratedId;
import io.muster.client.engine.calls.Identity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RenewalTest {
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void aFleetThatBeganToWaitTogetherMovesOverSeveralSeconds() {
        int[] movesBySecond = new int[20];
        for (int client = 0; client < 6000; client++) {
            List<Integer> moves = secondsOfMoves(50, 20, 20);
            assertThat(moves).hasSize(1);
            movesBySecond[moves.get(0)]++;
        }
        for (int second = 0; second < movesBySecond.length; second++) {
            assertThat(movesBySecond[second]).isLessThan(second < 7 || second > 12 ? 1 : 1400);
        }
    }

    @Test
    void aFastClientThatAlwaysHasAShortWaitMovesOnce() {
        assertThat(secondsOfMoves(1_000_000, 1, 15)).containsExactly(0);
    }

    @Test
    void aFastClientLeavesEveryLongWaitBehind() {
        assertThat(secondsOfMoves(100_000, 20, 60)).hasSize(3);
    }

    @Test
    void waitsThatFollowEachOtherMoveASlowClientOnceInTwoMinutes() {
        assertThat(secondsOfMoves(50, 20, 360)).hasSize(3);
    }

    @Test
    void aFloorThatCreepsIsHeldAllTheSame() {
        Renewal renewal = new Renewal(random);
        GeneratedId id = new GeneratedId(0, 0);
        Queue<Identity.Generated> waits = new ArrayDeque<>();
        while (waits.size() < 100) {
            waits.add(take(id));
        }
        int second = 0;
        for (; !renewal.isDue(id, second * SECONDS); second++) {
            id.unlink(waits.remove());
            for (int i = 0; i < 200; i++) {
                id.unlink(take(id));
            }
        }
        assertThat(second).isBetween(6, 11);
    }

    private static Identity.Generated take(GeneratedId id) {
        Identity.Generated number = new Identity.Generated();
        number.sequence = id.take(number);
        return number;
    }

    /** Runs a client that begins each wait as the last one ends. */
    private List<Integer> secondsOfMoves(int callsPerSecond, int waitSeconds, int seconds) {
        Renewal renewal = new Renewal(random);
        GeneratedId id = new GeneratedId(0, 0);
        List<Integer> moves = new ArrayList<>();
        Runnable endWait = () -> {};
        for (long call = 0; call < (long) callsPerSecond * seconds; call++) {
            if (call % ((long) callsPerSecond * waitSeconds) == 0) {
                endWait.run();
                GeneratedId waiting = id;
                Identity.Generated wait = take(id);
                endWait = () -> waiting.unlink(wait);
            }
            id.unlink(take(id));
            if (renewal.isDue(id, call * SECONDS / callsPerSecond)) {
                moves.add((int) (call / callsPerSecond));
                id = new GeneratedId(0, moves.size());
            }
        }
        return moves;
    }
}

package io.muster.node.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.flow.Credits.Fill;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CreditsTest {
    private final Credits credits = new Credits(800);
    private final List<String> granted = new ArrayList<>();

    @Test
    void aSmallRequestDoesNotPassALargeOneThatWaits() {
        credits.take(500);
        credits.request(400, Fill.ALL, () -> granted.add("large"));
        assertThat(credits.tryGrant(100, Fill.ALL)).isFalse();
        credits.request(100, Fill.ALL, () -> granted.add("small"));
        assertThat(granted).isEmpty();
        credits.giveBack(200);
        assertThat(granted).containsExactly("large", "small");
        assertThat(credits.hasRoomFor(1, Fill.ALL)).isFalse();
    }

    @Test
    void aRequestWithAnOrderPassesOnlyThoseOfALaterOne() {
        credits.take(800);
        credits.request(1, Fill.ALL, () -> granted.add("before"));
        long order = credits.lastOrder();
        credits.request(1, Fill.ALL, () -> granted.add("equal"));
        credits.request(1, Fill.ALL, () -> granted.add("later"));
        credits.request(1, Fill.ALL, order, () -> granted.add("ordered"));
        credits.request(1, Fill.ALL, order, () -> granted.add("withdrawn")).run();

        credits.giveBack(800);
        assertThat(granted).containsExactly("before", "equal", "ordered", "later");
    }

    @Test
    void aRequestForMoreThanThereIsWaitsOnlyUntilMostIsFree() {
        credits.take(201);
        credits.request(5000, Fill.ALL, () -> granted.add("huge"));
        assertThat(granted).isEmpty();
        credits.giveBack(1);
        assertThat(granted).containsExactly("huge");
    }

    @Test
    @Timeout(120)
    void noThreadIsLeftInLineWhileOthersGiveBack() {
        IntStream.range(0, 4).parallel().forEach(_ -> {
            Semaphore turn = new Semaphore(0);
            for (int i = 0; i < 20_000; i++) {
                credits.request(500, Fill.ALL, turn::release);
                turn.acquireUninterruptibly();
                credits.giveBack(500);
            }
        });
        assertThat(credits.hasLine()).isFalse();
        assertThat(credits.hasRoomFor(800, Fill.ALL)).isTrue();
    }
}

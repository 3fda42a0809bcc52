package io.muster.node.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkTurnsTest {
    private static final long MBIT = 125 * LinkTurns.PERIOD_MILLIS;

    private final LinkTurns link = new LinkTurns();
    private final List<LinkTurn> senders = Stream.generate(() -> new LinkTurn(link, Runnable::run, () -> {}))
            .limit(2000)
            .toList();
    private long now;

    /** How many sent at once. */
    private IntSummaryStatistics run(int periods, long senderMbit, long linkMbit) {
        IntSummaryStatistics atOnce = new IntSummaryStatistics();
        for (int i = 0; i < periods; i++) {
            senders.reversed().forEach(LinkTurn::release);
            int sending = (int) senders.stream().filter(LinkTurn::tryTake).count();
            link.onArrived(MBIT * Math.min(linkMbit, sending * senderMbit), false);
            now += LinkTurns.PERIOD_MILLIS;
            link.review(now);
            atOnce.accept(sending);
        }
        return atOnce;
    }

    @Test
    void aFullLinkHasFewSenders() {
        IntSummaryStatistics atOnce = run(50, 1000, 100);
        assertThat(atOnce.getMax()).isEqualTo(2 * LinkTurns.LEAST);
        assertThat(atOnce.getAverage()).isLessThan(1.5 * LinkTurns.LEAST);
    }

    @Test
    void slowSendersComeToFillAFastLink() {
        run(6, 10, 1000);
        IntSummaryStatistics atOnce = run(50, 10, 1000);
        assertThat(atOnce.getMin()).isGreaterThan(50);
        assertThat(atOnce.getAverage()).isBetween(100.0, 200.0);
    }

    @Test
    void frozenSendersWidenItOnlyWhileTheyLast() {
        assertThat(run(7, 0, 100).getMax()).isGreaterThanOrEqualTo(256);
        run(10, 1000, 100);
        assertThat(run(20, 1000, 100).getMax()).isEqualTo(2 * LinkTurns.LEAST);
    }
}

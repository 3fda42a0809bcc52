package io.muster.objects.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LessorTest {
    private final FakeHost queue = new FakeHost(LiveQueue.TYPE);
    private final FakeHost semaphore = new FakeHost(LiveSemaphore.TYPE);

    static byte[] key(long number) {
        return new ByteWriter().i64(-number).i64(number).toArray();
    }

    @Test
    void aQueueServesReceiversInOrderAndSkipsThoseWhoLeft() {
        Reply timedOut = queue.send("receive", key(1));
        Reply released = queue.send("receive", key(2));
        Reply third = queue.send("receive", key(3));
        queue.withdraw(timedOut.waiter);
        queue.call("release", key(2));
        assertThat(released.status()).isEqualTo(Status.LEASE_LOST);

        assertThat(queue.call("put", "a")).isEqualTo(1L);
        assertThat(third.value()).isEqualTo(List.of(1L, "a"));
        assertThat(queue.call("try-receive", key(4))).isNull();
        assertThat(queue.call("peek")).isNull();
        assertThat(queue.call("confirm", 1)).isEqualTo(true);
        assertThat(queue.call("size")).isEqualTo(0L);
    }

    @Test
    void waitingReceiversGetItemsInTheOrderOfTheirComing() {
        List<Reply> receivers =
                List.of(queue.send("receive", key(3)), queue.send("receive", key(1)), queue.send("receive", key(2)));
        queue.reload();
        List.of("a", "b", "c").forEach(item -> queue.call("put", item));
        assertThat(receivers).map(Reply::value).containsExactly(List.of(1L, "a"), List.of(2L, "b"), List.of(3L, "c"));
    }

    @Test
    void itemsReturnToTheirPlacesAndGetNewNumbers() {
        List.of("a", "b", "c").forEach(item -> queue.call("put", item));
        queue.call("receive", key(1));
        queue.call("receive", key(2));
        queue.call("release", 2);
        queue.advance(LeaseCalls.TERM_MILLIS);

        queue.assertRefused(Status.LEASE_LOST, "has expired", "confirm", 1);
        assertThat(queue.call("receive", key(3))).isEqualTo(List.of(3L, "a"));
        assertThat(queue.call("receive", key(4))).isEqualTo(List.of(4L, "b"));
        assertThat(queue.call("receive", key(5))).isEqualTo(List.of(5L, "c"));
    }

    @Test
    void aGrantDoesNotLengthenItsLease() {
        queue.send("receive", key(1));
        queue.advance(LeaseCalls.TERM_MILLIS - 1);
        queue.call("put", "a");
        queue.advance(1);
        assertThat(queue.call("peek")).isEqualTo("a");
    }

    @Test
    void aLargeRequestForPermitsIsNotOvertaken() {
        Reply impossible = semaphore.send("acquire", key(1), 4);
        semaphore.call("init", 3);
        assertThat(impossible.status()).isEqualTo(Status.FAILED);
        Object lease = semaphore.call("acquire", key(2), 2);
        Reply large = semaphore.send("acquire", key(3), 3);
        Reply small = semaphore.send("acquire", key(4), 1);
        assertThat(small.isWaiting()).isTrue();

        semaphore.withdraw(large.waiter);
        assertThat(small.value()).isEqualTo(2L);
        assertThat(semaphore.call("release", lease)).isEqualTo(true);
        semaphore.assertRefused(Status.LEASE_LOST, "has been ended", "release", lease);
        assertThat(semaphore.call("available")).isEqualTo(2L);
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 60_000})
    void aLateAutomaticRenewalLeavesAChosenTermAlone(long term) {
        semaphore.call("init", 1);
        semaphore.call("renew", semaphore.call("acquire", key(1), 1), term);
        assertThat(semaphore.call("renew", key(1))).isEqualTo(true);

        semaphore.advance(term - 1);
        assertThat(semaphore.call("available")).isEqualTo(0L);
        semaphore.advance(1);
        assertThat(semaphore.call("available")).isEqualTo(1L);
    }

    @Test
    void aHoldersOwnRenewalAlwaysGivesAWholeTerm() {
        semaphore.call("init", 1);
        semaphore.call("renew", semaphore.call("acquire", key(1), 1), 100);
        semaphore.call("renew", 1);
        semaphore.advance(LeaseCalls.TERM_MILLIS - 1);
        assertThat(semaphore.call("available")).isEqualTo(0L);
    }

    @Test
    void badCallsChangeNothing() {
        queue.send("receive", key(1));
        queue.assertRefused(Status.CONFLICT, "draw a new one", "receive", key(1));
        queue.assertRefused(Status.FAILED, "once it has been granted", "renew", key(1), 60_000);
        queue.assertRefused(Status.FAILED, "still waits", "confirm", key(1));
        queue.assertRefused(Status.LEASE_LOST, "", "confirm-take", 0);
        queue.assertRefused(Status.BAD_ARGUMENT, "16 bytes, not 3", "receive", new byte[3]);
        queue.assertRefused(Status.BAD_ARGUMENT, "TERM_MILLIS must be from 1", "renew", key(1), 0);
        semaphore.assertRefused(Status.BAD_ARGUMENT, "KEY must be bytes", "acquire", 1);
    }
}

package io.muster.objects.simple;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.rendezvous.LiveLatch;
import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimpleTypesTest {
    @Test
    void counterReturnsOldAndNewValues() {
        FakeHost counter = new FakeHost(LiveCounter.TYPE);
        assertThat(counter.call("add", 5)).isEqualTo(5L);
        assertThat(counter.call("get-and-add", 2)).isEqualTo(5L);
        assertThat(counter.call("compare-and-set", 5, 0)).isEqualTo(false);
        assertThat(counter.call("compare-and-set", 7, 8)).isEqualTo(true);
        assertThat(counter.call("set", 1)).isEqualTo(8L);
        assertThat(counter.call("get")).isEqualTo(1L);
    }

    @Test
    void claimsStopAtTheLimit() {
        FakeHost counter = new FakeHost(LiveCounter.TYPE);
        assertThat(counter.call("claim", 3, 5)).isEqualTo(new long[] {0, 3});
        assertThat(counter.call("claim", 3, 5)).isEqualTo(new long[] {3, 2});
        assertThat(counter.call("claim", 3, 5)).isEqualTo(new long[] {5, 0});
        counter.call("set", Long.MIN_VALUE);
        assertThat(counter.call("claim", 3, Long.MAX_VALUE)).isEqualTo(new long[] {Long.MIN_VALUE, 3});
    }

    @Test
    void badCallsAreRefusedByName() {
        FakeHost counter = new FakeHost(LiveCounter.TYPE);
        counter.call("set", Long.MAX_VALUE);
        counter.assertRefused(Status.OVERFLOW, "does not fit", "add", 1);
        counter.assertRefused(Status.BAD_ARGUMENT, "add: N is missing", "add");
        counter.assertRefused(Status.BAD_ARGUMENT, "N must be an integer, not text", "add", "1");
        counter.assertRefused(Status.BAD_ARGUMENT, "too many arguments", "add", -1, 2);
        counter.assertRefused(Status.BAD_ARGUMENT, "N must be 1 or more, not 0", "claim", 0, 2);
    }

    @Test
    void aLatchWithoutACountIsNotOpen() {
        FakeHost latch = new FakeHost(LiveLatch.TYPE);
        Reply early = latch.send("await");
        latch.assertRefused(Status.FAILED, "no count yet", "count-down");
        latch.assertRefused(Status.FAILED, "no count yet", "count");
        assertThat(early.isWaiting()).isTrue();
        assertThat(latch.call("init", 0)).isEqualTo(true);
        assertThat(early.value()).isNull();
    }

    @Test
    void aNamedPartyCountsALatchDownOnce() {
        FakeHost latch = new FakeHost(LiveLatch.TYPE);
        latch.call("init", 2);
        Reply waiter = latch.send("await");
        assertThat(latch.call("count-down", "ada")).isEqualTo(1L);
        latch.reload();
        assertThat(latch.call("count-down", "ada")).isEqualTo(1L);
        assertThat(latch.call("init", 2)).isEqualTo(false);
        latch.assertRefused(Status.FAILED, "already set to 2", "init", 1);
        assertThat(waiter.isWaiting()).isTrue();
        assertThat(latch.call("count-down")).isEqualTo(0L);
        assertThat(waiter.value()).isNull();
        assertThat(latch.call("count-down")).isEqualTo(0L);
    }

    @Test
    void aValueWakesItsWaitersOnceItIsSet() {
        FakeHost value = new FakeHost(LiveValue.TYPE);
        Reply waiter = value.send("await");
        assertThat(value.call("compare-and-set", "x", "y")).isEqualTo(false);
        assertThat(waiter.isWaiting()).isTrue();
        assertThat(value.call("compare-and-set", null, "y")).isEqualTo(true);
        assertThat(waiter.value()).isEqualTo("y");
        value.call("set", (Object) null);
        assertThat(value.send("await").isWaiting()).isTrue();
    }

    @Test
    void aCheckpointNeverMovesBack() {
        FakeHost checkpoint = new FakeHost(LiveCheckpoint.TYPE);
        assertThat(checkpoint.call("get")).isNull();
        checkpoint.call("save", 9, "late");
        checkpoint.call("save", 3, "early");
        assertThat(checkpoint.call("get")).isEqualTo(List.of(9L, "late"));
    }
}

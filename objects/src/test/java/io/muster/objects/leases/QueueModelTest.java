package io.muster.objects.leases;

import static io.muster.objects.leases.LessorTest.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares a queue, which is often rebuilt from its parts, with two plain lists. */
class QueueModelTest {
    private final FakeHost queue = new FakeHost(LiveQueue.TYPE);
    private final Random random = new Random(38);
    private final List<Long> items = new ArrayList<>();
    private final List<Taker> takers = new ArrayList<>();
    private final Set<Long> handedOut = new HashSet<>();
    private long lastNumber;
    private int lastKey;

    private static final class Taker {
        final int id;
        final Reply reply;
        long expiry;
        boolean hasTerm;
        Long item;

        Taker(int id, Reply reply, long expiry) {
            this.id = id;
            this.reply = reply;
            this.expiry = expiry;
        }
    }

    @Test
    void aQueueDoesWhatItsModelDoes() {
        for (long step = 0; step < 20_000; step++) {
            boolean isFilling = step / 500 % 2 == 0;
            switch (random.nextInt(isFilling ? 0 : 1, 10)) {
                case 0 -> put(step);
                case 1, 2 -> receive();
                case 3 -> queue.advance(500L * random.nextInt(12));
                case 4 -> queue.reload();
                case 5 -> actOnLease("release");
                case 6, 7 -> actOnLease("confirm");
                default -> actOnLease("renew");
            }
            settle();
        }
        assertThat(lastNumber - handedOut.size()).as("items handed out again").isGreaterThan(500);
    }

    private void put(long item) {
        items.add(item);
        assertThat(queue.call("put", item)).isEqualTo((long) items.size());
    }

    private void receive() {
        lastKey++;
        takers.add(new Taker(lastKey, queue.send("receive", key(lastKey)), queue.now() + LeaseCalls.TERM_MILLIS));
    }

    /** The lease may have ended, or be yet to begin. */
    private void actOnLease(String method) {
        int id = lastKey + 1 - random.nextInt(6);
        Taker taker = takers.stream().filter(each -> each.id == id).findAny().orElse(null);
        Long term = method.equals("renew") && random.nextInt(4) == 0 ? 500L * random.nextInt(1, 40) : null;
        Status status = (term == null ? queue.send(method, key(id)) : queue.send(method, key(id), term)).status();
        if (taker == null) {
            assertThat(status).isEqualTo(Status.LEASE_LOST);
        } else if (taker.item == null && (term != null || method.equals("confirm"))) {
            assertThat(status).isEqualTo(Status.FAILED);
        } else {
            assertThat(status).isEqualTo(Status.OK);
            follow(method, taker, term);
        }
    }

    private void follow(String method, Taker taker, Long term) {
        if (method.equals("confirm")) {
            items.remove(taker.item);
        }
        if (!method.equals("renew")) {
            taker.expiry = 0;
        } else if (term != null || !taker.hasTerm) {
            taker.hasTerm = term != null;
            taker.expiry = queue.now() + Objects.requireNonNullElse(term, LeaseCalls.TERM_MILLIS);
        }
    }

    private void settle() {
        List<Long> free = new ArrayList<>(items);
        for (Taker taker : List.copyOf(takers)) {
            if (taker.expiry > queue.now()) {
                free.remove(taker.item);
            } else if (takers.remove(taker) && taker.item == null) {
                assertThat(taker.reply.status()).isEqualTo(Status.LEASE_LOST);
            }
        }
        for (Taker taker : takers) {
            if (taker.item == null && !free.isEmpty()) {
                taker.item = free.remove(0);
                handedOut.add(taker.item);
                assertThat(taker.reply.value()).isEqualTo(List.of(++lastNumber, taker.item));
            }
            assertThat(taker.reply.isWaiting()).isEqualTo(taker.item == null);
        }
        assertThat(queue.call("size")).isEqualTo((long) items.size());
        assertThat(queue.call("peek")).isEqualTo(free.isEmpty() ? null : free.get(0));
    }
}

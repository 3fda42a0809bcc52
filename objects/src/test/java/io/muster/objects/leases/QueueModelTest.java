package io.muster.objects.leases;

import static io.muster.objects.leases.LessorTest.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

        /** 0 if it asks for a single item. */
        final long most;

        final Reply reply;
        long expiry;
        boolean hasTerm;
        List<Long> held = List.of();

        Taker(int id, long most, Reply reply, long expiry) {
            this.most = most;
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
                case 0 -> put(10 * step);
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

    @Test
    void manyItemsArePutAllOrNone() {
        assertThat(queue.send("put-all", 1, null, 3).status()).isEqualTo(Status.BAD_ARGUMENT);
        assertThat(queue.send(
                                "put-all",
                                Collections.nCopies(LeaseCalls.MOST_ITEMS + 1, 1)
                                        .toArray())
                        .status())
                .isEqualTo(Status.TOO_LARGE);
        assertThat(queue.call("size")).isEqualTo(0L);
    }

    @Test
    void aLeaseOnManyItemsStopsAtAMebibyteButAlwaysHasOne() {
        queue.call("put-all", new byte[2 << 20], new byte[400 << 10], new byte[400 << 10], new byte[400 << 10]);
        assertThat(IntStream.of(1, 2, 3).mapToObj(id -> ((List<?>) queue.call("receive-many", key(id), 9)).get(1)))
                .extracting(held -> ((List<?>) held).size())
                .containsExactly(1, 2, 1);
    }

    private void put(long item) {
        boolean isSingle = random.nextBoolean();
        List<Long> added = LongStream.range(item, item + (isSingle ? 1 : random.nextInt(5)))
                .boxed()
                .toList();
        items.addAll(added);
        assertThat(queue.call(isSingle ? "put" : "put-all", added.toArray())).isEqualTo((long) items.size());
    }

    private void receive() {
        lastKey++;
        long most = random.nextBoolean() ? 0 : random.nextInt(1, 5);
        Reply reply = most == 0 ? queue.send("receive", key(lastKey)) : queue.send("receive-many", key(lastKey), most);
        takers.add(new Taker(lastKey, most, reply, queue.now() + LeaseCalls.TERM_MILLIS));
    }

    /** The lease may have ended, or be yet to begin. */
    private void actOnLease(String method) {
        int id = lastKey + 1 - random.nextInt(6);
        Taker taker = takers.stream().filter(each -> each.id == id).findAny().orElse(null);
        Long term = method.equals("renew") && random.nextInt(4) == 0 ? 500L * random.nextInt(1, 40) : null;
        Status status = (term == null ? queue.send(method, key(id)) : queue.send(method, key(id), term)).status();
        if (taker == null) {
            assertThat(status).isEqualTo(Status.LEASE_LOST);
        } else if (taker.held.isEmpty() && (term != null || method.equals("confirm"))) {
            assertThat(status).isEqualTo(Status.FAILED);
        } else {
            assertThat(status).isEqualTo(Status.OK);
            follow(method, taker, term);
        }
    }

    private void follow(String method, Taker taker, Long term) {
        if (method.equals("confirm")) {
            items.removeAll(taker.held);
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
                free.removeAll(taker.held);
            } else if (takers.remove(taker) && taker.held.isEmpty()) {
                assertThat(taker.reply.status()).isEqualTo(Status.LEASE_LOST);
            }
        }
        for (Taker taker : takers) {
            if (taker.held.isEmpty() && !free.isEmpty()) {
                taker.held = free.stream().limit(Math.max(1, taker.most)).toList();
                free.removeAll(taker.held);
                handedOut.addAll(taker.held);
                assertThat(taker.reply.value())
                        .isEqualTo(
                                taker.most == 0
                                        ? List.of(lastNumber + 1, taker.held.get(0))
                                        : List.of(lastNumber + 1, taker.held, taker.most));
                lastNumber += taker.held.size();
            }
            assertThat(taker.reply.isWaiting()).isEqualTo(taker.held.isEmpty());
        }
        assertThat(queue.call("size")).isEqualTo((long) items.size());
        assertThat(queue.call("peek")).isEqualTo(free.isEmpty() ? null : free.get(0));
    }
}

package io.muster.simulation.workload;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;

import io.muster.client.Muster;
import io.muster.protocol.Status;
import io.muster.simulation.check.LeaseLedger;
import io.muster.simulation.cluster.Cluster;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.Violation;
import io.muster.simulation.model.ModelResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One producer puts rising numbers into a queue, several at a time, and consumers get them several at a time. Each number
 * must leave the queue once, in order within its batch. Consumers die with their leases, and a live one must not be taken for dead.
 * The producer also raises two keys together, which consumers read together.
 */
public final class ManyItems implements Workload {
    private static final String QUEUE = "many-items";
    private static final String MAP = "many-keys";
    private static final int MOST_ITEMS = 300;

    private final Cluster cluster;
    private final Dice dice;
    private final SimulatedClient producer;

    /** Those that the queue may have been given. */
    private final Set<Long> offered = new HashSet<>();

    private final Set<Long> removed = new HashSet<>();
    private List<Long> putInDoubt = List.of();
    private long mayHaveBeenRemoved;
    private long nextItem;
    private long merges;
    private int working = 1;
    private boolean finishing;
    private boolean finished;

    public ManyItems(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        producer = connect("producer");
        produce();
        for (int left = dice.between(1, 3); left > 0; left--) {
            working++;
            consume(connect("consumer"));
        }
    }

    @Override
    public void finish() {
        finishing = true;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    private SimulatedClient connect(String label) {
        return cluster.connect(label, cluster.builder().deadline(SimulatedClient.PATIENT), null)
                .leavingWills();
    }

    private void produce() {
        if (finishing || nextItem > MOST_ITEMS || !putInDoubt.isEmpty()) { // That put may yet come out of its order.
            leave();
            return;
        }
        long first = nextItem;
        nextItem += dice.nextInt(8);
        List<Long> batch = LongStream.range(first, nextItem).boxed().toList();
        offered.addAll(batch);
        follow(producer, "put-all", producer.muster().queue(QUEUE).putAllAsync(batch), put -> {
            if (isInDoubt(put)) {
                putInDoubt = batch;
            } else if (!put.isOk()) {
                batch.forEach(offered::remove);
                require(batch.stream().noneMatch(removed::contains), "a refused put took effect: " + batch);
            }
            follow(
                    producer,
                    "merge-all",
                    producer.muster().callAsync("map", MAP, "merge-all", Map.of("a", 1, "b", 1)),
                    merge -> {
                        merges += merge.isOk() ? 1 : 0;
                        later(this::produce);
                    });
        });
    }

    private void consume(SimulatedClient client) {
        if (finishing) {
            leave();
            return;
        }
        Runnable next = () -> later(() -> consume(client));
        switch (dice.nextInt(5)) {
            case 0 -> read(client, next);
            case 1 -> take(client, "poll-many", next);
            case 2 -> take(client, "take-many", next);
            default -> receive(client, next);
        }
    }

    private void read(SimulatedClient client, Runnable next) {
        long least = merges;
        follow(client, "get-all", client.muster().map(MAP).getAllAsync(List.of("b", "absent", "a")), result -> {
            if (result.value() instanceof Map<?, ?> found) {
                long count = (Long) Objects.requireNonNullElse(found.get("a"), 0L);
                require(
                        count >= least && found.equals(count == 0 ? Map.of() : Map.of("a", count, "b", count)),
                        "after " + least + " merges the keys held " + found);
            }
            next.run();
        });
    }

    private void take(SimulatedClient client, String method, Runnable next) {
        int most = dice.between(1, 9);
        CompletableFuture<?> call = method.equals("poll-many")
                ? client.muster().queue(QUEUE).pollManyAsync(most)
                : limited(client).awaitAsync("queue", QUEUE, method, most);
        follow(client, method, call, result -> {
            if (result.isOk()) {
                remove(itemsIn(Objects.requireNonNull(result.value()), most));
            } else if (isInDoubt(result)) {
                mayHaveBeenRemoved += most;
            }
            next.run();
        });
    }

    private void receive(SimulatedClient client, Runnable next) {
        int most = dice.between(1, 9);
        long askedAtMillis = cluster.time().millis();
        BooleanSupplier mayLoseLease = () -> cluster.time().millis() - askedAtMillis >= LeaseLedger.TERM_MILLIS - 10
                || cluster.disturbances().haveReset(client.process());
        follow(client, "receive-many", limited(client).awaitAsync("queue", QUEUE, "receive-many", most), result -> {
            if (result.value() instanceof List<?> grant) {
                List<Long> items = itemsIn(grant.get(1), most);
                long heldMillis = dice.spread(1, 3000);
                cluster.world().after(heldMillis * MILLISECOND, () -> {
                    if (dice.chance(0.15)) {
                        cluster.world().count(client, "holder of items killed");
                        client.kill();
                        consume(connect("consumer"));
                    } else {
                        end(client, (Long) grant.getFirst(), items, mayLoseLease, next);
                    }
                });
            } else {
                next.run();
            }
        });
    }

    private void end(
            SimulatedClient client, long lease, List<Long> items, BooleanSupplier mayLoseLease, Runnable next) {
        String method = dice.chance(0.7) ? "confirm" : "release";
        follow(client, method, client.muster().callAsync("queue", QUEUE, method, lease), result -> {
            require(
                    result.status() != Status.LEASE_LOST || mayLoseLease.getAsBoolean(),
                    client + " was taken for dead");
            if (method.equals("confirm") && result.isOk()) {
                remove(items);
            } else if (method.equals("confirm") && isInDoubt(result)) {
                mayHaveBeenRemoved += items.size();
            }
            next.run();
        });
    }

    private Muster limited(SimulatedClient client) {
        return client.muster().withWaitLimit(Duration.ofMillis(dice.spread(1, 1000)));
    }

    private List<Long> itemsIn(Object list, int most) {
        List<Long> items = ((List<?>) list).stream().map(Long.class::cast).toList();
        require(items.size() <= most, "asked for " + most + " items, and got " + items);
        require(offered.containsAll(items), "some of these were never put: " + items);
        require(items.equals(items.stream().sorted().distinct().toList()), "out of order: " + items);
        return items;
    }

    private void remove(List<Long> items) {
        items.forEach(item -> require(removed.add(item), "item " + item + " left the queue twice"));
    }

    private void leave() {
        if (--working == 0) {
            drain();
        }
    }

    private void drain() {
        producer.follow(producer.muster().queue(QUEUE).sizeAsync()).then(size -> {
            if (size.isOk() && size.number() == 0) {
                judge();
            } else {
                take(producer, "take-many", () -> later(this::drain));
            }
        });
    }

    private void judge() {
        if (putInDoubt.stream().noneMatch(removed::contains)) {
            putInDoubt.forEach(offered::remove);
        }
        offered.removeAll(removed);
        require(offered.size() <= mayHaveBeenRemoved, "these items were lost: " + offered);
        finished = true;
    }

    private void follow(SimulatedClient client, String method, CompletableFuture<?> call, Consumer<ModelResult> next) {
        client.follow(call).then(result -> {
            cluster.world().count("many items", method + " " + result.status());
            require(result.status() != Status.BAD_ARGUMENT, method + " was refused as bad");
            next.accept(result);
        });
    }

    private static boolean isInDoubt(ModelResult result) {
        return result.status().outcome() == Status.Outcome.UNKNOWN;
    }

    private void later(Runnable work) {
        cluster.world().after(dice.spread(1, 300) * MILLISECOND, work);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Violation(otherwise);
        }
    }
}

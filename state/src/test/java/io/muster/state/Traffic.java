package io.muster.state;

import static io.muster.state.LeaseHolder.key;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.apply.Turns;
import io.muster.state.core.Slots;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;

/** Random calls of every kind, from clients that come, go, overtake themselves and raise their floors. */
public final class Traffic {
    private final Random random;
    private long made;

    public Traffic(Random random) {
        this.random = random;
    }

    public CallView next(long clusterTime) {
        long sequence = ++made;
        long era = made / 2500;
        Caller caller = switch (random.nextInt(8)) {
            case 0 -> Caller.step("w" + random.nextInt(3), "s" + sequence);
            case 1 -> Caller.named("hoarder", 1_000_000 - sequence);
            case 2 ->
                Caller.numbered("r" + random.nextInt(20), sequence, era + random.nextInt(3))
                        .floor(Math.max(1, sequence / 900 * 900));
            case 3 -> Caller.named("w" + random.nextInt(20), sequence).floor(sequence / 900 * 900);
            default ->
                Caller.generated(made / 50 + random.nextInt(10), sequence)
                        .floor(Math.max(0, sequence - random.nextInt(300)))
                        .stamp(Math.max(0, clusterTime - random.nextInt(1000)));
        };
        caller = caller.in(random.nextBoolean() ? 0 : era + 1 + random.nextInt(2));
        caller = random.nextBoolean() ? caller.limit(random.nextInt(5) * 4000L) : caller;
        if (random.nextInt(300) == 0 && era > 0) {
            String slot = Integer.toString(random.nextInt(Slots.COUNT));
            return Caller.logged().call("$range", slot, random.nextInt(3) == 0 ? "drop" : "seal", era);
        }
        if (random.nextInt(100) == 0) {
            byte[] name = ("r" + random.nextInt(20)).getBytes(StandardCharsets.UTF_8);
            String slot = Integer.toString(random.nextInt(Slots.COUNT));
            Caller home = Caller.logged().in(caller.namespace());
            return random.nextBoolean()
                    ? home.call("$range", slot, Turns.DRAW, name, sequence)
                    : home.call(
                            "$range",
                            slot,
                            Turns.RAISE,
                            Slots.COUNT,
                            name,
                            era + 1,
                            Math.max(1, sequence / 900 * 900),
                            0);
        }
        return operation(caller);
    }

    private CallView onQueue(Caller caller, String name) {
        List<String> methods = caller.kind() == CallHeader.GENERATED
                ? List.of("receive", "receive", "receive", "release", "confirm")
                : List.of("confirm-take");
        return caller.call("queue", name, methods.get(random.nextInt(methods.size())), key(random.nextInt(8)));
    }

    private CallView onSemaphore(Caller caller, String name) {
        if (caller.kind() != CallHeader.GENERATED) {
            return caller.call("semaphore", name, "available");
        }
        byte[] lease = key(random.nextInt(8));
        return random.nextBoolean()
                ? caller.call("semaphore", name, "acquire", lease, 1)
                : caller.call("semaphore", name, "renew", lease, 1 + random.nextInt(20_000));
    }

    private CallView operation(Caller caller) {
        int few = random.nextInt(6);
        String key = "k" + random.nextInt(40);
        return switch (random.nextInt(20)) {
            case 0, 1 -> caller.await("b" + few, 5);
            case 2 -> caller.call("map", "m" + few, "put", key, new byte[random.nextInt(12_000)]);
            case 3, 4 -> caller.call("map", "m" + few, "get", "k" + random.nextInt(2));
            case 5 -> caller.call("map", "m" + few, "merge", "v" + key, new long[] {few, 1});
            case 6 -> onQueue(caller, "q" + few);
            case 7 -> caller.call("queue", "q" + few, "put", key.repeat(few));
            case 8 -> caller.call("semaphore", "s" + few, "init", 2);
            case 9 -> onSemaphore(caller, "s" + few);
            case 10 -> caller.call("counter", "c" + random.nextInt(5000), "delete");
            case 11 -> caller.call("barrier", "b" + random.nextInt(100), "delete");
            case 12 -> caller.call("map", "c" + few, "size");
            case 13, 14 -> caller.add("total" + few);
            default -> caller.add("c" + random.nextInt(5000));
        };
    }
}

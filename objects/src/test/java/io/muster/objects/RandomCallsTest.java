package io.muster.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.objects.core.DeclaredType;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.values.FakeHost;
import io.muster.objects.values.FakeHost.Reply;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.SparseLongs;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends good, bad and damaged calls to an object, and to a twin that is often rebuilt from its parts. */
@Tag("slow")
class RandomCallsTest {
    private static final List<Object> VALUES = Arrays.asList(
            null,
            0,
            1,
            2,
            3,
            Long.MAX_VALUE,
            "a",
            "b",
            "min",
            Double.NaN,
            new long[] {1, 300},
            new long[] {Long.MAX_VALUE, -1},
            new double[] {1, Double.POSITIVE_INFINITY},
            new SparseLongs(2, new int[] {1}, new long[] {5}),
            List.of("x", 1),
            Map.of("a", new long[] {1, 1}, "b", 1));

    /** Such an error is not a refusal, but what an allreduce's round gives all its parties. */
    private static final Pattern ENDS_A_ROUND = Pattern.compile("^round \\d+ failed|the total of round");

    private final Random random = new Random(4);
    private long lastCall;

    static List<ObjectType> types() {
        return BuiltInTypes.all();
    }

    @ParameterizedTest
    @MethodSource("types")
    void aRestoredObjectMatchesOneThatNeverStopped(DeclaredType type) {
        List<String> methods = type.methods().keySet().stream().sorted().toList();
        Set<String> accepted = new HashSet<>();
        for (int life = 0; life < 40; life++) {
            FakeHost original = new FakeHost(type);
            FakeHost twin = new FakeHost(type);
            for (int step = 0; step < 300; step++) {
                String method = methods.get(random.nextInt(methods.size()));
                if ((method.equals("abort") || method.equals("commit")) && step < 250) {
                    continue; // Little can follow it.
                }
                if (callBoth(original, twin, method)) {
                    accepted.add(method);
                }
                disturb(original, twin);
            }
            assertThat(twin.wakes).isEqualTo(original.wakes);
        }
        assertThat(accepted).containsExactlyInAnyOrderElementsOf(methods);
    }

    private boolean callBoth(FakeHost original, FakeHost twin, String method) {
        byte[] arguments = arguments(original.object.type().name() + " " + method);
        List<byte[]> before = twin.parts();
        boolean wasToCome = isRoundToCome(twin, arguments);
        LiveObject.Saved open = original.object.save();
        Reply reply = original.sendEncoded(method, arguments);
        assertThat(twin.sendEncoded(method, arguments).result).isEqualTo(reply.result);
        assertThat(FakeHost.partsOf(open, () -> {})).containsExactlyElementsOf(before);
        boolean refused = !reply.isWaiting() && reply.status() != Status.OK;
        boolean endedRound = refused
                && (ENDS_A_ROUND.matcher(reply.message()).find() || (wasToCome && !isRoundToCome(original, arguments)));
        if ((refused && !endedRound) || twin.object.type().effectOf(method) == Effect.READS) {
            assertThat(original.parts()).containsExactlyElementsOf(before);
        }
        return !refused || (method.equals("fail") && endedRound); // An allreduce always refuses it.
    }

    /** Whether the arguments name a round of an allreduce that is yet to end, as an invalid contribution makes it. */
    private static boolean isRoundToCome(FakeHost host, byte[] arguments) {
        if (!(host.object instanceof LiveAllreduce)) {
            return false;
        }
        FakeHost copy = new FakeHost(LiveAllreduce.TYPE);
        host.parts().forEach(part -> copy.object.restore(new ByteReader(part)));
        try {
            ByteReader in = new ByteReader(arguments);
            Values.read(in);
            Values.read(in);
            return copy.send("total", Values.read(in)).isWaiting();
        } catch (MalformedException namesNoRound) {
            return false;
        }
    }

    /** For the methods whose arguments are too many to be drawn right by chance. */
    private Object[] plausibleArguments(String method) {
        int small = random.nextInt(4);
        int lease = 1 + random.nextInt(8);
        return switch (method) {
            case "tasks join" -> new Object[] {random.nextInt(8) == 0 ? 4 : -1};
            case "tasks commit", "tasks finish" -> new Object[] {1, small};
            case "tasks grant", "tasks grant-next" ->
                new Object[] {
                    4, lease, true, 1000, "ada", 2, 1 + small / 3, small > 1, small == 0 ? new long[] {3} : null
                };
            case "tasks decide" -> new Object[] {4, lease, new long[] {small}, new long[] {0, 1, lease}, small};
            case "tasks reserve" -> new Object[] {4, small, 1, lease % 4, small - 1, 0, lease, new long[] {lease % 4}};
            case "tasks attend" -> new Object[] {4, small, new long[] {1 + lease % 2}};
            case "tasks await-rivals" -> new Object[] {4, new long[] {small}};
            case "tasks decide-wave" -> new Object[] {lease, new long[] {0, 1, lease}};
            case "tasks give-up" -> new Object[] {lease, small, new long[] {1}};
            case "tasks applied" -> new Object[] {lease};
            case "tasks settle" -> new Object[] {lease, small};
            case "tasks watch" -> new Object[] {4, lease};
            case "tasks renew" -> new Object[] {lease, new long[] {small}};
            case "tasks hold" -> new Object[] {lease, small, "bob", 2};
            case "tasks fail" -> new Object[] {lease, small, "oops"};
            case "allreduce reduce", "allreduce contribute" ->
                new Object[] {3, small, lease, "sum", VALUES.get(10 + random.nextInt(4))};
            case "allreduce allgather" -> new Object[] {3, small, 8 + lease, VALUES.get(random.nextInt(16))};
            case "allreduce broadcast" -> new Object[] {3, small, 15 + lease, 1, small == 1 ? "a" : null};
            case "queue receive", "queue try-receive" -> new Object[] {key(lease)};
            case "queue receive-many", "queue try-receive-many" -> new Object[] {key(lease), 1 + small};
            case "semaphore acquire" -> new Object[] {key(lease), small};
            case "queue confirm", "queue release", "semaphore release" -> new Object[] {small < 2 ? lease : key(lease)};
            case "queue renew", "semaphore renew" -> new Object[] {key(lease), small == 0 ? null : small};
            case "checkpoint store" -> new Object[] {lease, 1 + small, new byte[0], new byte[small]};
            case "run:calls open" -> new Object[] {lease / 8, small % 2, small, small < 2};
            case "run:calls put" -> new Object[] {small % 2, ++lastCall, "f" + small / 2, key(1), key(2), true, key(3)};
            case "run:calls acquire" -> new Object[] {key(lease), 1};
            case "run:calls renew", "run:calls release" -> new Object[] {key(lease)};
            case "run:calls cancel", "run:calls look", "run:calls is-taken" -> new Object[] {small % 2, lastCall};
            case "run:calls collect" -> new Object[] {small % 2, 10 * lease};
            case "run:calls next" -> new Object[] {small % 2, lease, "ada", small - 1, small < 2, lease / 8 * lastCall};
            case "run:calls finish" -> new Object[] {small % 2, lease, lastCall - 1, lease, small, lastCall, key(4)};
            case "run:calls finish-next" ->
                new Object[] {small % 2, lease, "bob", -1, false, 0, 0, lease, small, lastCall, key(5)};
            case "tasks await" -> new Object[] {4};
            default -> null;
        };
    }

    private static byte[] key(int number) {
        return new ByteWriter().i64(0).i64(number).toArray();
    }

    private byte[] arguments(String method) {
        int choices = random.nextBoolean() ? 8 : VALUES.size();
        Object[] plausible = plausibleArguments(method);
        byte[] encoded = FakeHost.encode(
                plausible != null && random.nextInt(4) > 0
                        ? plausible
                        : random.ints(random.nextInt(4), 0, choices)
                                .mapToObj(VALUES::get)
                                .toArray());
        if (encoded.length > 0 && random.nextInt(10) == 0) {
            encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();
        }
        return encoded;
    }

    private void disturb(FakeHost original, FakeHost twin) {
        int choice = random.nextInt(20);
        if (choice < 4) {
            twin.reload();
        } else if (choice == 4) {
            original.advance(1);
            twin.advance(1);
        } else if (choice == 5 && !original.waiting.isEmpty()) {
            long waiter = List.copyOf(original.waiting.keySet()).get(random.nextInt(original.waiting.size()));
            original.withdraw(waiter);
            twin.withdraw(waiter);
        }
    }
}

package io.muster.state.methods;

import io.muster.protocol.NdArray;
import io.muster.protocol.SparseDoubles;
import io.muster.protocol.SparseLongs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A kind of argument whose size is the caller's choice. All draws of one kind have the same shape.
 *
 * @param calls how many calls a test makes with it: enough that tables grow, and few if each is large
 * @param isWhole whether its arrays are sent as they are, and not packed as the clients would
 */
record Payload(String name, int calls, boolean isWhole, Function<Random, Object> draw) {
    private static final int MANY = 150;
    private static final int FEW = 12;

    static final List<Payload> NONE = List.of(new Payload("nothing", MANY, _ -> 0));
    static final List<Payload> NAMES = List.of(text(8), text(200));
    static final List<Payload> MESSAGES = List.of(text(8), text(1000));
    static final List<Payload> RECEIPTS = List.of(receipts(3), receipts(60), receipts(900));
    static final List<Payload> BYTES = List.of(bytes(40), bytes(5000), bytes(300_000));
    static final List<Payload> TERMS = terms();
    static final List<Payload> VALUES = Stream.concat(
                    TERMS.stream(), Stream.of(text(8), text(5000), bytes(40), bytes(300_000)))
            .toList();

    Payload(String name, int calls, Function<Random, Object> draw) {
        this(name, calls, false, draw);
    }

    private static List<Payload> terms() {
        List<Payload> terms = new ArrayList<>();
        terms.add(new Payload("a long", MANY, random -> random.nextLong(1L << random.nextInt(50))));
        terms.add(new Payload("a double", MANY, Payload::anyMagnitude));
        for (int length : new int[] {3, 63, 64, 1000, 70_000}) {
            int calls = length > 64 ? FEW : MANY;
            terms.add(new Payload(length + " small longs", calls, random -> longs(random, length, 4)));
            terms.add(new Payload(length + " wide longs", calls, random -> longs(random, length, 1L << 50)));
            terms.add(new Payload(
                    length + " doubles of any magnitude",
                    calls,
                    random -> Stream.generate(() -> anyMagnitude(random))
                            .limit(length)
                            .mapToDouble(Double::doubleValue)
                            .toArray()));
            terms.add(new Payload(
                    "one long among " + length,
                    calls,
                    random -> new SparseLongs(length, new int[] {random.nextInt(length)}, new long[] {1L << 40})));
            terms.add(new Payload(
                    "one double among " + length,
                    calls,
                    random -> new SparseDoubles(
                            length, new int[] {random.nextInt(length)}, new double[] {anyMagnitude(random)})));
        }
        terms.add(new Payload(
                "longs in blocks of two",
                FEW,
                random -> NdArray.from(longs(random, 400, 4)).inBlocksOf(2)));
        terms.add(new Payload("70000 small longs, unpacked", FEW, true, random -> longs(random, 70_000, 4)));
        return terms;
    }

    private static long[] longs(Random random, int length, long bound) {
        return random.longs(length, 0, bound).toArray();
    }

    private static double anyMagnitude(Random random) {
        return Math.scalb(random.nextGaussian(), random.nextInt(-200, 200));
    }

    private static Payload receipts(int length) {
        return new Payload(length + " numbers", MANY, random -> longs(random, length, 4));
    }

    private static Payload text(int length) {
        return new Payload(
                length + " letters",
                length > 200 ? FEW : MANY,
                random -> random.ints(length, 'a', 'z')
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining()));
    }

    private static Payload bytes(int length) {
        return new Payload(length + " bytes", length > 200 ? FEW : MANY, random -> {
            byte[] bytes = new byte[length];
            random.nextBytes(bytes);
            return bytes;
        });
    }
}

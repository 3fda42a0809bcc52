package io.muster.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PackedArrayTest {
    private static final double[] SHARES = {0, 0.001, 0.05, 0.3, 0.5, 0.7, 1};
    private static final double[] ODD_FLOATS = {-0.0, Double.NaN, Double.NEGATIVE_INFINITY, Float.MIN_VALUE};

    private final Random random = new Random(14);

    @ParameterizedTest
    @EnumSource
    void anArrayComesBackFromTheHeapAndFromOffIt(ElementType type) {
        for (int round = 0; round < 300; round++) {
            NdArray array = randomArray(type, round % 60 == 0);
            byte[] bytes = packed(array);

            assertEquals(array, NdArray.from(onHeap(bytes).unpack()));
            assertEquals(array, NdArray.from(offHeap(bytes).unpack()));
            assertEquals(array, NdArray.from(offHeap(bytes).copy().unpack()));
            assertEquals(bytes.length, offHeap(bytes).size());
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyWayToPackAnArrayGivesTheSameBytes(ElementType type) {
        for (int round = 0; round < 300; round++) {
            NdArray array = randomArray(type, round % 60 == 0);
            Layout layout = array.layout();
            byte[] bytes = packed(array);
            ByteWriter out = new ByteWriter();

            offHeap(bytes).writeCanonical(out);
            assertArrayEquals(bytes, out.take());

            new Packer(out, layout)
                    .addAllSparse(IntStream.range(0, layout.length()).toArray(), array.elements());
            assertArrayEquals(bytes, out.take());

            Packer copier = new Packer(out, layout);
            PackedArray read = offHeap(bytes);
            IntStream.range(0, layout.blockCount()).forEach(i -> copier.add(read.block(i, new Block())));
            assertArrayEquals(bytes, out.take());
        }
    }

    @ParameterizedTest
    @EnumSource(
            names = {"FLOAT32", "FLOAT64"},
            mode = EnumSource.Mode.EXCLUDE)
    void blocksAddUpAndStayWithinTheirBound(ElementType type) {
        Block block = new Block();
        for (int round = 0; round < 300; round++) {
            NdArray array = randomArray(type, round % 60 == 0);
            PackedArray read = offHeap(packed(array));
            long[] twice = random.longs(array.layout().length()).toArray();

            for (int i = 0; i < array.layout().blockCount(); i++) {
                read.block(i, block).unpackTo(twice, i * array.layout().blockLength());
                block.addTo(twice, i * array.layout().blockLength());
            }

            long bound = read.bound();
            for (int i = 0; i < twice.length; i++) {
                long element = integerAt(array, i);
                assertEquals(2 * element, twice[i]);
                assertTrue(bound == Long.MAX_VALUE || (-bound <= element && element <= bound));
            }
        }
    }

    @Test
    void numbersAndSparseVectorsAreReadAsBlocksToo() {
        long[] longs = new long[200_000];
        longs[3] = -7;
        longs[199_999] = 1;

        assertEquals(-5L, offHeap(encoded(-5L)).unpack());
        assertEquals(2.5, offHeap(encoded(2.5)).copy().unpack());
        byte[] sparse = encoded(new SparseLongs(200_000, new int[] {3, 9, 199_999}, new long[] {-7, 0, 1}));
        assertArrayEquals(longs, (long[]) offHeap(sparse).copy().unpack());
        assertEquals(sparse.length, offHeap(sparse).size());
        assertArrayEquals(new double[] {0, -0.0, 0}, (double[])
                onHeap(encoded(new SparseDoubles(3, new int[] {1}, new double[] {-0.0})))
                        .unpack());
    }

    @ParameterizedTest
    @EnumSource
    void damagedBytesAreRefusedOrMeanOneArray(ElementType type) {
        int accepted = 0;
        int rounds = 3_000;
        for (int round = 0; round < rounds; round++) {
            byte[] whole = packed(randomArray(type, false));
            byte[] bytes = round % 8 == 0 ? Arrays.copyOf(whole, 1 + random.nextInt(whole.length)) : whole;
            for (int left = random.nextInt(3); left >= 0; left--) {
                int at = random.nextInt(Math.min(bytes.length, random.nextBoolean() ? 12 : bytes.length));
                bytes[at] ^= (byte) (1 << random.nextInt(8));
            }
            PackedArray read;
            try {
                read = onHeap(bytes);
            } catch (MalformedException refused) {
                assertThrows(MalformedException.class, () -> offHeap(bytes));
                continue;
            }
            accepted++;
            ByteWriter canonical = new ByteWriter();
            offHeap(bytes).writeCanonical(canonical);
            assertArrayEquals(
                    new Object[] {read.unpack()},
                    new Object[] {onHeap(canonical.toArray()).unpack()});
        }
        assertTrue(accepted > rounds / 50 && accepted < rounds / 2, accepted + " were accepted");
    }

    private NdArray randomArray(ElementType type, boolean large) {
        int rows = large ? 3 : random.nextInt(4);
        int columns = large ? 50_000 : random.nextInt(100);
        Object elements = type.newArray(rows * columns);
        double share = 0;
        int shift = 0;
        boolean signed = false;
        for (int i = 0; i < rows * columns; i++) {
            if (i % (large ? 65_536 : 128) == 0) {
                share = SHARES[random.nextInt(SHARES.length)];
                shift = Math.max(0, Long.SIZE - (8 << random.nextInt(4)) + random.nextInt(3) - 1);
                signed = random.nextBoolean();
            }
            if (random.nextDouble() < share) {
                set(elements, i, signed ? random.nextLong() >> shift : random.nextLong() >>> shift, type);
            }
        }
        int[] shape = random.nextBoolean() ? new int[] {rows, columns} : new int[] {rows * columns};
        boolean unsigned = type == ElementType.UINT8 || type == ElementType.UINT16;
        NdArray array = unsigned ? NdArray.unsigned(elements, shape) : NdArray.of(elements, shape);
        return large || random.nextBoolean() ? array : array.inBlocksOf(2 << random.nextInt(7));
    }

    private void set(Object elements, int i, long bits, ElementType type) {
        double floating = random.nextInt(20) == 0 ? ODD_FLOATS[random.nextInt(ODD_FLOATS.length)] : bits / 3.0;
        switch (type) {
            case BOOL -> Array.set(elements, i, true);
            case INT8, UINT8 -> Array.set(elements, i, (byte) bits);
            case INT16, UINT16 -> Array.set(elements, i, (short) bits);
            case INT32 -> Array.set(elements, i, (int) bits);
            case INT64 -> Array.set(elements, i, bits);
            case FLOAT32 -> Array.set(elements, i, (float) floating);
            case FLOAT64 -> Array.set(elements, i, floating);
        }
    }

    private static long integerAt(NdArray array, int i) {
        if (array.elements() instanceof boolean[] truths) {
            return truths[i] ? 1 : 0;
        }
        return Array.getLong(array.elements(), i)
                & (array.type().min() < 0 ? -1 : array.type().max());
    }

    private static byte[] packed(NdArray array) {
        ByteWriter out = new ByteWriter();
        new Packer(out, array.layout()).addAll(array.elements());
        return out.toArray();
    }

    private static byte[] encoded(Object value) {
        ByteWriter out = new ByteWriter();
        Values.write(out, value);
        return out.toArray();
    }

    private static PackedArray onHeap(byte[] bytes) {
        return PackedArray.read(new ByteReader(bytes));
    }

    private static PackedArray offHeap(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.allocate(5 + bytes.length).put(5, bytes);
        return PackedArray.read(buffer::get, 5, buffer.capacity());
    }
}

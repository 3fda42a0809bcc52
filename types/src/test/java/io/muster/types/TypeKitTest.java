package io.muster.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.DidNotHappenException;
import io.muster.types.Jars.Probe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TypeKitTest {
    private static final String ADDS = "public long poke(long n) { return count += n; }";

    @TempDir
    Path scratch;

    private Path jar(String body) throws IOException {
        return Files.write(Files.createTempFile(scratch, "probe", ".jar"), Jars.probe(scratch, body));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            throw new IllegalStateException("no");                           | threw java.lang.IllegalStateException: no
            throw new StackOverflowError();                                  | StackOverflowError
            return poke(n) + 1;                                              | nested more than 256
            while (true) { count++; }                                        | ran for more than
            while (true) { try { poke(n); } catch (Throwable ignored) {} }   | nested more than 256
            return new long[Integer.MAX_VALUE - 9].length;                   | made an array
            var all = new ArrayList<>(); while (true) all.add(new long[999]); | allocated more than
            return new long[9 << 20].length;                                 | allocated more than
            text = "x".repeat(2 << 20); return 0;                            | fields would take
            """)
    void aMethodThatFailsChangesNothing(String misdeed, String message) throws IOException {
        String body =
                "String text; public long poke(long n) { count++; if (n == 0) return count; %s }".formatted(misdeed);
        Probe probe = TypeKit.of(Probe.class, jar(body)).proxy();
        assertThat(probe.poke(0)).isEqualTo(1);
        assertThatThrownBy(() -> probe.poke(1))
                .isInstanceOf(DidNotHappenException.class)
                .hasMessageContaining(message);
        assertThat(probe.poke(0)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            public long poke(long n) { return new Object().hashCode(); }
            public long poke(long n) { count = hashCode(); return 0; }
            static final long[] SHARED = {0}; public long poke(long n) { return SHARED[0]++; }
            """)
    void whatScreeningMissesIsCaughtWhenItRuns(String body) throws IOException {
        Probe probe = TypeKit.of(Probe.class, jar(body)).proxy();
        assertThatThrownBy(() -> probe.poke(1))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("'poke'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long born = System.nanoTime();                                   | java.lang.System.nanoTime
            long born = new Random().nextLong();                             | java.util.Random
            long born = java.time.Instant.now().toEpochMilli();              | java.time.Instant
            transient java.util.function.DoubleSupplier dice = Math::random; | java.lang.Math.random
            static long total;                                               | static but not final
            StringBuilder notes;                                             | Code.notes
            Code(int n) {}                                                   | constructor without parameters
            static final long BROKEN = Long.parseLong("x");                  | does not load
            static class Second extends Code {}                              | one class must implement
            """)
    void aJarThatBreaksARuleIsRefused(String member, String message) throws IOException {
        byte[] jar = Jars.probe(scratch, ADDS + member);
        assertThatThrownBy(() -> new TypeJar(jar))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(message);
    }

    @Test
    void waitersAreTriedInArrivalOrderAndLeaveNoTraceMeanwhile() throws IOException {
        TypeKit<Probe> kit = TypeKit.of(Probe.class, jar(ADDS));
        List<CompletableFuture<Long>> takers = LongStream.of(2, 9, 2, 2)
                .mapToObj(n -> kit.callAsync(probe -> probe.take(n)))
                .toList();
        assertThat(kit.proxy().peek()).isZero();
        assertThat(kit.proxy().poke(5)).isEqualTo(5);
        assertThat(takers).extracting(taker -> taker.getNow(null)).containsExactly(3L, null, 1L, null);
        kit.proxy().poke(9);
        assertThat(takers).extracting(taker -> taker.getNow(null)).containsExactly(3L, 1L, 1L, null);
    }

    @Test
    void aNewVersionTakesOverFieldsByName() throws IOException {
        TypeKit<Probe> kit = TypeKit.of(Probe.class, jar("long old = 1;" + ADDS));
        kit.proxy().poke(5);
        kit.deploy(jar("String old;" + ADDS));
        assertThatThrownBy(() -> kit.proxy().poke(1)).hasMessageContaining("does not fit this version's field old");
        kit.deploy(jar("long bonus = 100; public long poke(long n) { return count += n + bonus; }"));
        assertThat(kit.proxy().poke(1)).isEqualTo(106);
    }

    @Test
    void ordinaryJavaKeepsItsFields() throws IOException {
        Probe probe = TypeKit.of(Probe.class, jar("""
                enum Side { LEFT, RIGHT }
                record Step(Side side, double[] weights) {}
                final Map<Integer, List<Step>> paths = new HashMap<>();
                final Set<String> seen = new HashSet<>();
                final Deque<Long> recent = new ArrayDeque<>();
                public long poke(long n) {
                    paths.computeIfAbsent(7, k -> new ArrayList<>()).add(new Step(Side.values()[(int) n % 2], new double[] {Math.pow(n, 2)}));
                    seen.add("n" + n);
                    recent.push(n);
                    Step first = paths.get(7).get(0);
                    long sign = switch (first.side()) { case LEFT -> -1; case RIGHT -> 1; };
                    return sign * (long) first.weights()[0] * 100 + seen.size() * 10 + recent.peekLast();
                }
                """)).proxy();
        probe.poke(3);
        assertThat(probe.poke(4)).isEqualTo(923);
    }
}

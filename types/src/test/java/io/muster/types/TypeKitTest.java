package io.muster.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.DidNotHappenException;
import io.muster.ext.deployed.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import io.muster.types.Jars.Probe;
import java.io.IOException;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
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
            return new double[4000][4000].length;                            | allocated more than
            return new ArrayList<Long>(30 << 20).size();                     | allocated more than
            return "x".repeat(2_000_000_000).length();                       | allocated more than
            return java.math.BigInteger.TEN.pow(500_000_000).bitLength();    | ran for more than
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
            transient Object out = new Scanner("").useLocale(Locale.getDefault()); | java.util.Locale.getDefault
            void log() throws Exception { new Formatter("log.txt"); }        | java.util.Formatter
            Integer size = Integer.getInteger("size");                       | java.lang.Integer.getInteger
            transient Object local = new InheritableThreadLocal<>();         | InheritableThreadLocal
            static class Own extends Stack<Long> { Object all = parallelStream(); } | parallelStream
            transient Object all = java.util.stream.StreamSupport.stream(List.of().spliterator(), true); | parallel stream
            transient Object all = java.util.stream.Gatherers.mapConcurrent(2, x -> x); | mapConcurrent
            @SuppressWarnings("removal") protected void finalize() {}                                   | finalize
            long[][] grid() { return new long[4000][4000]; } transient Object all = grid(); | allocated more than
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
    void aMethodReferenceToMathIsStrictToo() throws IOException {
        double[] inputs = new Random(1).doubles(10_000).toArray();
        Probe probe = TypeKit.of(Probe.class, jar("""
                public long poke(long n) {
                    return Arrays.hashCode(new Random(n).doubles(10_000).map(Math::exp).toArray());
                }
                """)).proxy();
        assertThat(probe.poke(1))
                .isEqualTo(Arrays.hashCode(
                        Arrays.stream(inputs).map(StrictMath::exp).toArray()));
    }

    @Test
    void everydayLibraryCallsAreAllowed() throws IOException {
        Probe probe = TypeKit.of(Probe.class, jar("""
                sealed interface Shape {} record Dot(long x) implements Shape {} enum Tone implements Shape { DARK }
                public long poke(long n) {
                    Shape shape = n > 0 ? new Dot(n) : Tone.DARK;
                    long x = switch (shape) { case Dot(long at) -> at; case Tone.DARK -> 0; };
                    var queue = new PriorityQueue<Map.Entry<String, Long>>(Map.Entry.comparingByValue());
                    queue.add(new AbstractMap.SimpleEntry<>(String.format("%.1f i", 1.5).toUpperCase(), x));
                    assert shape.toString().getBytes(java.nio.charset.StandardCharsets.UTF_8).length > 0;
                    return java.util.stream.StreamSupport.stream(queue.spliterator(), false)
                            .filter(entry -> entry.getKey().equals("1.5 I"))
                            .mapToLong(Map.Entry::getValue).summaryStatistics().getSum();
                }
                """)).proxy();
        assertThat(probe.poke(7)).isEqualTo(7);
    }

    @Test
    void noStoredFieldIsFinalOnceLoaded() throws Exception {
        byte[] jar = Jars.probe(scratch, ADDS + "final List<Long> seen = new ArrayList<>();");
        Class<?> loaded = new JarLoader(jar).loadClass("Code");
        assertThat(loaded.getDeclaredField("seen").accessFlags()).doesNotContain(AccessFlag.FINAL);
    }

    @Test
    void aCallDoesNotFailBecauseSomebodyEndedTheProcess() throws IOException {
        Set<ProcessHandle> others = ProcessHandle.current().children().collect(Collectors.toSet());
        try (CodeProcess process = new CodeProcess()) {
            Program program = process.load(Jars.probe(scratch, ADDS));
            Program.Run first = program.run("probe", Program.BLANK, "peek", new ByteReader(new byte[0]));
            List<ProcessHandle> own = ProcessHandle.current()
                    .children()
                    .filter(child -> !others.contains(child))
                    .toList();
            assertThat(own).hasSize(1);
            own.getFirst().destroyForcibly();
            assertThat(program.run("probe", Program.BLANK, "peek", new ByteReader(new byte[0]))
                            .result())
                    .isEqualTo(first.result())
                    .isEqualTo(Values.result(0L));
        }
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
    void arraysOfEveryTypeAndShapeAreKept() throws IOException {
        Probe probe = TypeKit.of(Probe.class, jar("""
                final boolean[] seen = new boolean[2];
                final int[] counts = new int[1];
                io.muster.protocol.NdArray grid = io.muster.protocol.NdArray.of(new float[6], 2, 3);
                public long poke(long n) {
                    long before = seen[1] ? 1000 : 0;
                    seen[1] = true;
                    float cell = ((float[]) grid.elements())[5] += n;
                    return before + 100 * ++counts[0] + 10 * grid.shape()[1] + (long) cell;
                }
                """)).proxy();
        probe.poke(3);
        assertThat(probe.poke(4)).isEqualTo(1237);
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

    @Test
    void aWriteThatEqualsTheInitialValueOutlivesANewInitialValue() throws IOException {
        String body = "long limit = %d; public long poke(long n) { long old = limit; limit = n; return old; }";
        TypeKit<Probe> kit = TypeKit.of(Probe.class, jar(body.formatted(10)));
        kit.proxy().poke(10);
        kit.deploy(jar(body.formatted(20)));
        assertThat(kit.proxy().poke(0)).isEqualTo(10);
    }

    @Test
    void aFieldThatIsDroppedAndAddedAgainStartsAfreshOnce() throws IOException {
        Path with = jar("""
            record Note(long id, Long extra) {}
            long bonus = 1;
            Map<String, Note> notes = new TreeMap<>();
            public long poke(long n) {
                Note old = notes.put("a", new Note(1, n));
                return (count += 100) + (bonus += n) + (old == null || old.extra() == null ? 0 : 1000);
            }
            """);
        TypeKit<Probe> kit = TypeKit.of(Probe.class, with);
        assertThat(kit.proxy().poke(7)).isEqualTo(108);
        kit.deploy(jar("record Note(long id) {} Map<String, Note> notes;" + ADDS));
        kit.deploy(with);
        assertThat(kit.proxy().poke(2)).isEqualTo(203);
        kit.deploy(with);
        assertThat(kit.proxy().poke(2)).isEqualTo(1305);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Set<Long> f = new TreeSet<>();                                         | f                                      | 1
    Queue<Long> f = new PriorityQueue<>();                                 | f                                      | 1
    Set<Long> f;                                                           | (f = f == null ? new TreeSet<>() : f) | 1
    Map<String, Queue<Long>> f = new HashMap<>(); | f.computeIfAbsent("a", k -> new PriorityQueue<>(Comparator.reverseOrder())) | 9
    record Box(Set<Long> all) {} Box f = new Box(new TreeSet<>());         | f.all()                                | 1
    Map<Long, Boolean> f = new TreeMap<>(Comparator.reverseOrder());       | keys(f, n)                             | 9
    List<Map<Long, Boolean>> f = List.of(new TreeMap<>(Collections.reverseOrder())); | keys(f.get(0), n)            | 9
    """)
    void aSortedFieldKeepsItsOrder(String field, String items, long first) throws IOException {
        Probe probe = TypeKit.of(Probe.class, jar(field + """
            Collection<Long> keys(Map<Long, Boolean> map, long n) { map.put(n, true); return new ArrayList<>(map.keySet()); }
            public long poke(long n) { Collection<Long> items = ITEMS; items.add(n); return items.iterator().next(); }
            """.replace("ITEMS", items)))
                .proxy();
        LongStream.of(3, 9, 1, 5).forEach(probe::poke);
        assertThat(probe.poke(4)).isEqualTo(first);
    }

    @Test
    void aCollectionKeepsItsKindWhateverItsDeclaredType() throws IOException {
        Probe probe = TypeKit.of(Probe.class, jar("""
            Collection<Long> seen = new HashSet<>(Set.of(9L));
            Collection<Long> replaced = new HashSet<>();
            Map<String, Collection<Long>> inner = new HashMap<>();
            public long poke(long n) {
                replaced = count++ == 0 ? new ArrayList<>() : replaced;
                Collection<Long> nested = inner.computeIfAbsent("a", k -> new HashSet<>());
                return (seen.add(n) ? 100 : 0) + (nested.add(n) ? 10 : 0) + (replaced.add(n) ? 1 : 0);
            }
            """)).proxy();
        assertThat(LongStream.of(5, 5, 5).map(probe::poke)).containsExactly(111L, 1L, 1L);
    }

    @ParameterizedTest
    @CsvSource({"7, 2", "5, 3"})
    void aSetThatAnEarlierReleaseStoredAsAListIsASetAgainUnlessThatWouldLoseItems(long second, long size)
            throws IOException {
        ByteWriter old = new ByteWriter().bool(true).text("seen");
        Values.write(old, List.of(5, second));
        TypeJar jar = new TypeJar(
                Jars.probe(
                        scratch,
                        "Collection<Long> seen = new HashSet<>(); public long poke(long n) { seen.add(5L); return seen.size(); }"));
        ByteWriter arguments = new ByteWriter();
        Values.write(arguments, 0);
        assertThat(jar.run("probe", old.bool(false).toArray(), "poke", new ByteReader(arguments.toArray()))
                        .result())
                .isEqualTo(Values.result(size));
    }

    @Test
    void aTypeThatKeepsItsStateInAJdkSuperclassIsRefused() throws IOException {
        byte[] jar = Jars.of(scratch, """
            @SharedType("probe") interface Face { boolean claim(String job); }
            class Code extends HashSet<String> implements Face { public boolean claim(String job) { return add(job); } }
            """);
        assertThatThrownBy(() -> new TypeJar(jar)).hasMessageContaining("extends java.util.HashSet");
    }

    @Test
    void aSetWithNoOrderOfItsOwnIsReturnedAndStoredAlikeByEveryJvm() throws IOException {
        byte[] jar = Jars.of(scratch, """
            @SharedType("probe") interface Face { Set<String> all(); }
            class Code implements Face {
                enum Tone { A, B, C, D, E, F, G }
                record Pair(Tone tone) {}
                Set<Pair> pairs = new HashSet<>();
                public Set<String> all() {
                    Arrays.stream(Tone.values()).map(Pair::new).forEach(pairs::add);
                    return Set.copyOf(Arrays.asList("q w e r t y u i o p".split(" ")));
                }
            }
            """);
        Program.Run one = new TypeJar(jar).run("probe", Program.BLANK, "all", new ByteReader(new byte[0]));
        Program.Run other = new TypeJar(jar).run("probe", Program.BLANK, "all", new ByteReader(new byte[0]));
        assertThat(one.result()).isEqualTo(Values.result(List.of("e i o p q r t u w y".split(" "))));
        assertThat(one.state()).isNotEmpty().isEqualTo(other.state());
    }

    @Test
    void aJvmThatDoesNotStartIsNoFaultOfTheCall() throws IOException {
        byte[] jar = Jars.probe(scratch, ADDS);
        Path java = scratch.resolve("java");
        try (CodeProcess process = new CodeProcess(java)) {
            Program program = process.load(jar);
            Supplier<Program.Run> peek = () -> program.run("probe", Program.BLANK, "peek", new ByteReader(new byte[0]));
            assertThatThrownBy(peek::get)
                    .isInstanceOf(Program.Unavailable.class)
                    .hasMessageContaining("does not start");

            Path tools = Path.of(System.getProperty("java.home"), "bin");
            Files.createSymbolicLink(java, tools.resolve("jar")); // It refuses the JVM's flags.
            assertThatThrownBy(peek::get)
                    .isInstanceOf(Program.Unavailable.class)
                    .hasMessageContaining("ends as it starts");

            Files.delete(java);
            Files.writeString(java, "#!/bin/sh\nprintf '\\0\\0\\0\\0'\nexec cat >/dev/null\n"); // As 0.7.0 greets.
            assertThat(java.toFile().setExecutable(true)).isTrue();
            assertThatThrownBy(peek::get)
                    .isInstanceOf(Program.Unavailable.class)
                    .hasMessageContaining("of another release");

            Files.delete(java);
            Files.createSymbolicLink(java, tools.resolve("java"));
            assertThat(peek.get().result()).isEqualTo(Values.result(0L));
        }
    }
}

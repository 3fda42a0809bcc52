package io.muster.types;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.deployed.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployed object answers as the same class does as a plain object, or else refuses the call and changes nothing. */
@Tag("slow")
class LikePlainObjectTest {
    private static final int BATCHES = Integer.getInteger("types.batches", 2);
    private static final int CLASSES_PER_BATCH = 60;
    private static final int CALLS = 30;
    private static final Pattern REFUSED = Pattern.compile("cannot be stored|must be deployed again|use equals");

    @TempDir
    Path scratch;

    @Test
    void generatedFieldsAndCalls() throws Exception {
        int refused = 0;
        for (int first = 0; first < BATCHES * CLASSES_PER_BATCH; first += CLASSES_PER_BATCH) {
            List<GeneratedClass> classes = IntStream.range(first, first + CLASSES_PER_BATCH)
                    .mapToObj(GeneratedClass::new)
                    .toList();
            String source = classes.stream().map(type -> type.source).collect(Collectors.joining());
            try (Twins twins = new Twins(GeneratedClass.SHARED + source)) {
                for (GeneratedClass type : classes) {
                    long[] seeds = new Random(type.name.hashCode()).longs(CALLS).toArray();
                    List<String> refusals = twins.refusals(type.name, seeds, type.source);
                    if (type.isLawful) {
                        assertThat(refusals).as(type.source).isEmpty();
                    }
                    refused += refusals.size();
                }
            }
        }
        assertThat(refused).isBetween(1, BATCHES * CLASSES_PER_BATCH * CALLS / 4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Map<String, Long> f = new LinkedHashMap<>(); | f.put("k" + (9 - n), n); return "" + f;
    LinkedHashMap<Long, Long> f; HashMap<Long, Long> g = new HashMap<>(); | if (n == 0) f = new LinkedHashMap<>(); f.put(12 - n, n); g.put(n, n); return f + " " + g.get(null);
    TreeSet<Long> f = new TreeSet<>(Comparator.naturalOrder()); TreeMap<Long, Long> g = new TreeMap<>(Comparator.naturalOrder()); PriorityQueue<Long> h = new PriorityQueue<>(Comparator.naturalOrder()); | f.add(9 - n); g.put(n, n); h.add(n % 3); return "" + f + g + h + f.comparator().compare(n, 2L) + g.comparator() + h.comparator();
    Set<Long> f = new TreeSet<>(Comparator.naturalOrder()); Map<Long, Long> g = new TreeMap<>(); List<Queue<Long>> h = new ArrayList<>(); Object o; | if (n == 2) { f = new TreeSet<>(); g = new TreeMap<>(Comparator.naturalOrder()); } if (n == 0) o = new TreeMap<String, Long>(Comparator.naturalOrder()); h.add(n % 2 == 0 ? new PriorityQueue<>() : new PriorityQueue<Long>(Comparator.naturalOrder())); return "" + ((TreeSet<Long>) f).comparator() + ((TreeMap<Long, Long>) g).comparator() + ((TreeMap<?, ?>) o).comparator() + h.stream().map(q -> "" + ((PriorityQueue<Long>) q).comparator()).toList();
    record R(double x) {} static final double NA = Double.longBitsToDouble(0x7ff80000000007a2L); double f = NA; R g = new R(NA); double[] h = {NA}; Object o = Float.intBitsToFloat(0x7fc00007); | return Double.doubleToRawLongBits(f) + " " + Double.doubleToRawLongBits(g.x()) + Double.doubleToRawLongBits(h[0]) + Float.floatToRawIntBits((Float) o);
    enum T { A, B, C } HashSet<T> f = new HashSet<>(); | boolean isNew = f.add(T.values()[(int) n % 3]); if (n == 3) f.removeIf(T.A::equals); return "" + isNew + (f instanceof SequencedSet) + new TreeSet<>(f) + f.toArray().length + f.equals(f.clone()) + f.stream().count();
    Map<Long, Long> f = Map.of(1L, 2L); | try { return "" + (n % 2 == 0 ? f.getOrDefault(null, 0L) : f.containsValue(null)); } catch (NullPointerException e) { return "no nulls"; }
    record J(long n) implements Comparable<J> { public int compareTo(J o) { int r = 0; if (this != o) r = Long.compare(n, o.n); return Integer.signum(r); } } Set<J> f = new TreeSet<>(); | return "" + f.add(new J(n % 2));
    Map<Long, Long> f = new LinkedHashMap<>(); | if (n == 1) f = new TreeMap<>(f); f.put(9 - n, n); return "" + f;
    Set<Long> f = new TreeSet<>(); | f = new LinkedHashSet<>(f); f.add(9 - n); return "" + f;
    Set<Long> f = new TreeSet<>(Comparator.reverseOrder()); | f = n == 1 ? new TreeSet<>(List.copyOf(f)) : f; f.add(n); return "" + f;
    TreeSet<Long> f = new TreeSet<>(); PriorityQueue<Long> g = new PriorityQueue<>(Comparator.reverseOrder()); LinkedList<Long> h = new LinkedList<>(); | f.add(9 - n); g.add(n % 3); g.add(n); h.push(n); return f.first() + " " + g + h;
    record J(long p, long id) implements Comparable<J> { public int compareTo(J o) { return Long.compare(p, o.p); } } AbstractQueue<J> f = new PriorityQueue<>(Comparator.reverseOrder()); | f.add(new J(n % 2, n)); f.add(new J(1, -n)); return "" + f;
    Set<Object> f = new HashSet<>(); | return f.add(7) + " " + f.add(7L) + f.add(0.1f) + f.add((short) 7) + f.add((byte) 7) + f.size();
    record K(Object id) {} Set<K> f = new HashSet<>(); | return "" + f.add(new K(7));
    Set<List<Long>> f = new HashSet<>(); | return "" + f.add(List.of(n % 2));
    Object f = new HashMap<String, Object>(); | return "" + (f instanceof HashMap);
    Object f = io.muster.protocol.NdArray.of(new long[2], 2); | return "" + ((io.muster.protocol.NdArray) f).shape()[0];
    io.muster.protocol.NdArray f = io.muster.protocol.NdArray.of(new long[2], 2), g = io.muster.protocol.NdArray.of(new long[1]), h = io.muster.protocol.NdArray.unsigned(new short[600], 2, 300).inBlocksOf(256); | return f + " " + g + h;
    Object f = new io.muster.protocol.SparseLongs(9, new int[] {1}, new long[1]); | return "" + ++((io.muster.protocol.SparseLongs) f).values()[0];
    enum T { A, B, C, D, E } Set<T> f = EnumSet.noneOf(T.class); EnumSet<T> g = EnumSet.noneOf(T.class); | String rest = "" + EnumSet.complementOf((EnumSet<T>) f); f.add(T.values()[4 - (int) n]); g.addAll(f); return rest + f + g;
    List<Long> f = List.of(1L); | try { f.add(n); } catch (UnsupportedOperationException e) { return "fixed"; } return "" + f;
    static final List<Long> NONE = List.of(1L); List<Long> f = NONE, g = NONE; | return "" + f + g;
    record R(List<Long> a, Set<Long> b, Map<Long, Long> c) { R { a = List.copyOf(a); b = Set.copyOf(b); c = Map.copyOf(c); } } Set<R> f = new HashSet<>(); | f.add(new R(List.of(n), Set.of(n, 9L, 8L), Map.of(n, n))); return "" + f.size();
    record R(String a, double[] b) { R(String a, double[] b) { this.a = Objects.requireNonNull(a, "a"); this.b = b; for (double x : b) if (x < 0) throw new IllegalArgumentException("below " + x); } } R f = new R("", new double[1]); | return "" + ++f.b()[0];
    record Unstored(long cents) { Unstored { cents *= 100; } public boolean equals(Object o) { return this == o; } public int hashCode() { return 0; } } long f; | return (f += new Unstored(n).cents()) + " " + new Unstored(1).equals(new Unstored(1));
    record J(long n) implements Comparable<J> { public int compareTo(J o) { return this == o ? 0 : Long.compare(n, o.n); } } Set<J> f = new TreeSet<>(); | return "" + f.add(new J(n % 2));
    List<Object> f = List.of(new int[0], new int[1], new long[0], new byte[1], new boolean[1], new float[] {-0f}, new double[] {-0.0}, -0.0, Double.NaN); | return f.stream().map(x -> x.getClass().getName()).toList() + Arrays.deepToString(f.toArray());
    record Id(long n) {} enum T { A, B } T t = T.A; List<Long> f = new ArrayList<>(); String s = "a"; | return (t == T.A) + " " + (f == new ArrayList<Long>()) + (s == "b") + (new Id(1) == new Id(1));
    """)
    void whatTheManualAllowsIsKept(String fields, String body) throws Exception {
        assertThat(refusalsOf(fields, body)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    List<List<Long>> all = new ArrayList<>(); List<Long> f; | all.add(f = new ArrayList<>()); | the same ArrayList is kept in all too
    List<long[]> f; | f = new ArrayList<>(Collections.nCopies(2, new long[1])); | the same long[] is kept twice
    long[] a = new long[1]; io.muster.protocol.NdArray f; | f = io.muster.protocol.NdArray.of(a, 1, 1); | is kept in a too
    record R(long[] a) {} R e = new R(new long[1]), f; | f = e; | is kept in e too
    Map<Long, Long> m = new TreeMap<>(); Set<Long> f; | f = m.keySet(); | copy it into
    TreeSet<Long> all = new TreeSet<>(); Set<Long> f; | f = all.headSet(5L); | copy it into
    List<Long> all = new ArrayList<>(), f; | f = Collections.unmodifiableList(all); | copy it into
    List<Long> f; | f = Arrays.asList(1L); | copy it into
    Map<Long, Long> f; | f = new LinkedHashMap<>(4, 1, true); | remove a key and put it again
    List<Long> f; | f = new ArrayList<>() { public int size() { return 0; } }; | copy it into
    record Q(long n) implements Collection<Long> { public int size() { return 0; } public boolean isEmpty() { return true; } public boolean contains(Object o) { return true; } public Iterator<Long> iterator() { return List.<Long>of().iterator(); } public Object[] toArray() { return null; } public <T> T[] toArray(T[] a) { return a; } public boolean add(Long x) { return false; } public boolean remove(Object o) { return false; } public boolean containsAll(Collection<?> c) { return true; } public boolean addAll(Collection<? extends Long> c) { return false; } public boolean removeAll(Collection<?> c) { return false; } public boolean retainAll(Collection<?> c) { return false; } public void clear() {} } Collection<Long> f; | f = new Q(1); | copy it into
    Set<Long> f; | f = new TreeSet<>(Comparator.comparing(x -> -x)); | a comparator cannot be stored
    Map<String, Long> f = new HashMap<>(); | f.put(null, 1L); | key cannot be null
    Set<List<Long>> f = new HashSet<>(); | f.add(new ArrayList<>()); | a Set cannot hold items that can change
    Object f; | f = List.of(Set.of(1L)); | declare its type
    Object f; | f = new LinkedList<Long>(); | declare its type
    enum T { A } Object f; | f = T.A; | declare its type
    record R() {} Map<String, Object> f; | f = Map.of("a", new R()); | declare its type
    Object f; | f = Map.of(1L, 1L); | declare its type
    Object f; | f = new TreeMap<>(Collections.reverseOrder()); | declare its type
    Object f; | f = new StringBuilder(); | cannot be sent as a value
    List<Long> f; | f = (List<Long>) (Object) List.of(1); | lies where a Long is declared
    io.muster.protocol.SparseLongs f = new io.muster.protocol.SparseLongs(9, new int[] {1}, new long[1]); | f.indices()[0] = 9; | indices must rise
    record R(List<Long> a) { R { if (a.isEmpty()) throw new IllegalStateException("empty"); } } R f = new R(new ArrayList<>(List.of(1L))); | f.a().clear(); | empty
    record R(List<List<Long>> a) { R { a.replaceAll(List::copyOf); } } R f = new R(new ArrayList<>()); | f.a().add(new ArrayList<>()); | factory method
    record R(List<Object> a) { R { a.replaceAll(x -> ((Number) x).longValue()); } } R f = new R(new ArrayList<>()); | f.a().add(1); | factory method
    record R(SequencedMap<Long, Long> a) { R { a.putFirst(0L, 0L); } } R f = new R(new LinkedHashMap<>()); | f.a().putFirst(1L, 1L); | factory method
    record R(float[] a) { R { a[0] *= 0.99999f; } } R f; | f = new R(new float[] {1}); | factory method
    record R(Map<String, Double> a) { R { a.replaceAll((k, x) -> x * 2); } } List<R> f; | f = List.of(new R(new HashMap<>(Map.of("a", 1.0)))); | factory method
    record R(long[] a) implements Comparable<R> { public int compareTo(R o) { return Long.compare(a[0], o.a[0]); } } Queue<R> f = new PriorityQueue<>(List.of(new R(new long[] {1}), new R(new long[] {2}))); | f.peek().a()[0] = 3; | out of order
    record R(long p, long id) implements Comparable<R> { public int compareTo(R o) { return p > o.p ? 1 : -1; } } Set<R> f = new TreeSet<>(); | f.add(new R(1, 1)); f.add(new R(1, 2)); | give 0 for a tie
    """)
    void aCallWhoseStateWouldNotComeBackIsRefused(String fields, String change, String why) throws Exception {
        assertThat(refusalsOf(fields, "if (n == 2) { " + change + " } return \"\" + (f == null);"))
                .singleElement()
                .asString()
                .contains("Cone.f: ", why);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "record R(long n) {} static final R NONE = new R(0); R f = NONE;",
                "static final String NONE = \"none\"; String f = NONE;",
                "static final Long NONE = 1000L; Long f = NONE;",
                "static final Set<Long> NONE = Set.of(1L); Set<Long> f = NONE;"
            })
    void comparingACopyWithItsOriginalByIdentityIsRefused(String fields) throws Exception {
        assertThat(refusalsOf(
                        fields, "try { return \"\" + (n == 2 && f == NONE); } catch (Throwable e) { return \"\"; }"))
                .singleElement()
                .asString()
                .contains("use equals");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    record R() {} int compare(R a, R b) { return a == b ? 1 : 0; } | compare(f, g)
    record R() {} static boolean equals(R a, R b) { return a == b; } | equals(f, g)
    record R() implements Comparable<R> { public int compareTo(R o) { return this == o ? 0 : 1; } } | f.compareTo(g)
    record R() {} static class By implements Comparator<R> { public int compare(R a, R b) { return a != b ? -1 : 0; } } | new By().compare(f, g)
    record R() {} long hits; class By implements Comparator<R> { public int compare(R a, R b) { if (a == b) hits++; return 0; } } | new By().compare(f, g) + hits
    record R() {} long misses; class By implements Comparator<R> { public int compare(R a, R b) { if (a == b) return 0; misses++; return 0; } } | new By().compare(f, g) + misses
    record R() {} List<R> hits = new ArrayList<>(); class By implements Comparator<R> { public int compare(R a, R b) { if (a != b) return 0; hits.add(a); return 0; } } | new By().compare(f, g) + hits
    """)
    void identityIsRefusedInAComparisonWhoseAnswerDependsOnIt(String members, String comparison) throws Exception {
        assertThat(refusalsOf(members + "R f = new R(), g = f;", "return n == 2 ? \"\" + " + comparison + " : \"\";"))
                .singleElement()
                .asString()
                .contains("use equals");
    }

    @Test
    void whatRestoringTakesIsNotChargedToTheCall() {
        Meter meter = Meter.current();
        meter.reset();
        meter.end();
        assertThat(new byte[65 << 20]).isNotEmpty();
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        for (long end = threads.getCurrentThreadCpuTime() + 300_000_000; threads.getCurrentThreadCpuTime() < end; ) {
            Meter.allocate(1 << 20);
        }
        assertThat(meter.overrun()).isNull();
    }

    private List<String> refusalsOf(String fields, String body) throws Exception {
        String source = """
            @SharedType("one") interface Ione { String go(long n); }
            class Cone implements Ione { %s public String go(long n) { %s } }
            """.formatted(fields, body);
        try (Twins twins = new Twins(source)) {
            return twins.refusals("one", LongStream.range(0, 5).toArray(), source);
        }
    }

    /** One jar, deployed and plain. */
    private final class Twins implements AutoCloseable {
        private final TypeJar deployed;
        private final URLClassLoader plain;

        Twins(String source) throws IOException {
            byte[] jar = Jars.of(scratch, source);
            deployed = new TypeJar(jar);
            Path file = Files.write(Files.createTempFile(scratch, "plain", ".jar"), jar);
            plain = new URLClassLoader(
                    new URL[] {file.toUri().toURL()}, getClass().getClassLoader());
        }

        /** Makes the calls. The plain object is given only those that the deployed one accepted. */
        List<String> refusals(String type, long[] arguments, String source) throws ReflectiveOperationException {
            List<String> refusals = new ArrayList<>();
            List<Long> accepted = new ArrayList<>();
            byte[] state = Program.BLANK;
            for (long argument : arguments) {
                ByteWriter out = new ByteWriter();
                Values.write(out, argument);
                Program.Run run = deployed.run(type, state, "go", new ByteReader(out.toArray()));
                Object answer = Values.in(run.result());
                String text = new String(run.result(), UTF_8);
                accepted.add(argument);
                if (answer == null && REFUSED.matcher(text).find()) {
                    refusals.add(text);
                } else {
                    assertThat(answer)
                            .as("%s after %s of %s", text, accepted, source)
                            .isEqualTo(plainAnswer(type, accepted));
                }
                if (answer == null) {
                    assertThat(run.state()).isSameAs(state);
                    accepted.removeLast();
                }
                state = run.state();
            }
            return refusals;
        }

        /** Null if the last call throws. */
        private @Nullable Object plainAnswer(String type, List<Long> arguments) throws ReflectiveOperationException {
            Constructor<?> constructor = plain.loadClass("C" + type).getDeclaredConstructor();
            Method go = constructor.getDeclaringClass().getMethod("go", long.class);
            constructor.setAccessible(true);
            go.setAccessible(true);
            Object object = constructor.newInstance();
            Object answer = null;
            try {
                for (long argument : arguments) {
                    answer = go.invoke(object, argument);
                }
                return answer;
            } catch (InvocationTargetException _) {
                return null;
            }
        }

        @Override
        public void close() throws IOException {
            plain.close();
        }
    }
}

package io.muster.types;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.deployed.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Values;
import java.io.IOException;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A deployed object answers as the same class does as a plain object, or else refuses the call and changes nothing. */
@Tag("slow")
class LikePlainObjectTest {
    private static final int BATCHES = Integer.getInteger("types.batches", 2);
    private static final int CLASSES_PER_BATCH = 60;
    private static final int CALLS = 30;
    private static final String REFUSED = "cannot be stored";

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
        assertThat(refused).isPositive();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    record J(long id, long due, List<String> tags) { public boolean equals(Object o) { return o instanceof J; } public int hashCode() { return 0; } } Set<J> f = new TreeSet<>(Comparator.comparingLong(J::due)); | f.add(new J(1, n, List.of())); return "" + f;
    record J(long due) { public boolean equals(Object o) { return o instanceof J; } public int hashCode() { return 0; } } Set<J> f = new TreeSet<>(Comparator.comparingLong(J::due)); | f.add(new J(n)); return "" + f;
    Set<Object> f = new HashSet<>(); | return f.add(7) + " " + f.add(7L) + f.add(0.1f) + f.size();
    record K(Object id) {} Set<K> f = new HashSet<>(); | return "" + f.add(new K(7));
    Object f = io.muster.protocol.NdArray.of(new long[2], 2); | return "" + ((io.muster.protocol.NdArray) f).shape()[0];
    io.muster.protocol.NdArray f = io.muster.protocol.NdArray.of(new long[2], 2), g = io.muster.protocol.NdArray.of(new long[1]), h = io.muster.protocol.NdArray.unsigned(new short[600], 2, 300).inBlocksOf(256); | return f + " " + g + h;
    Queue<Long> f = Collections.checkedQueue(new PriorityQueue<>(), Long.class); | f.add(9 - n); return "" + f.peek();
    Collection<Long> f = Collections.synchronizedCollection(new HashSet<>()); | return "" + f.add(1L);
    enum T { A, B, C, D, E } Set<T> f = Collections.newSetFromMap(new EnumMap<>(T.class)); | f.add(T.values()[4 - (int) n]); return "" + f;
    List<Long> rank = List.of(3L, 1L, 4L, 0L, 2L); Set<Long> f = new TreeSet<>(Comparator.comparing(rank::indexOf)); | f.add(n); return "" + f;
    record R(List<Long> a, Set<Long> b, Map<Long, Long> c) { R { a = List.copyOf(a); b = Set.copyOf(b); c = Map.copyOf(c); } } List<R> f = new ArrayList<>(); | f.add(new R(List.of(n), Set.of(n, 9L, 8L), Map.of(n, n))); return "" + f.size();
    List<Long> f = new ArrayList<>(List.of(1L, 2L)); | f.add(n); f = f.subList(1, f.size()).reversed(); return "" + f;
    record U(double x, double y) { U { double s = Math.hypot(x, y); x /= s; y /= s; } } List<U> f = new ArrayList<>(); Set<U> g = new HashSet<>(); Set<U> h = new TreeSet<>(Comparator.comparing(U::x)); | for (int i = 0; i < 50; i++) { U u = new U(50 * n + i, 7); f.add(u); g.add(u); h.add(u); } return f.size() + " " + g.size() + h.size();
    record W(double[] p) { W { double s = p[0] + p[1] + p[2]; for (int i = 0; i < 3; i++) p[i] /= s; } } List<W> f = new ArrayList<>(); Set<W> g = new HashSet<>(); | for (int i = 0; i < 50; i++) { f.add(new W(new double[] {n, i, 0.3})); g.add(new W(new double[] {n, i, 0.3})); } return f.size() + " " + g.size();
    record R(List<Long> a, String b) { public List<Long> a() { return a == null ? List.of() : a; } public String b() { return b == null ? "" : b; } } R f; | f = new R(null, null); return f.a() + f.b();
    record T(long p, long id) {} Queue<T> f = new PriorityQueue<>((a, b) -> a.p > b.p ? 1 : -1); | f.add(new T(n / 2, n)); return f.peek().p + " " + f.size();
    record T(long p, long id) implements Comparable<T> { public int compareTo(T o) { return p > o.p ? 1 : -1; } } Set<T> f = new TreeSet<>(); | f.add(new T(n / 2, n)); return "" + f.size();
    static Comparator<String> by() { Map<String, Integer> memo = new HashMap<>(); return Comparator.comparing(s -> memo.computeIfAbsent(s, Integer::parseInt)); } Queue<String> f = new PriorityQueue<>(by()); | f.add("" + (20 - n)); f.add("" + (40 - n)); return f.poll();
    Set<Long> f = new TreeSet<>(new Comparator<Long>() { long asked; public int compare(Long a, Long b) { asked++; return b.compareTo(a); } }); | f.add(n); return "" + f;
    long asked, seen; Set<Long> f = new TreeSet<>((a, b) -> { asked++; return b.compareTo(a); }); | long between = asked - seen; f.add(n); seen = asked; return between + " " + f;
    """)
    void whatTheManualAllowsIsKept(String fields, String body) throws Exception {
        assertThat(refusalsOf(fields, body)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Map<Long, Long> m = new TreeMap<>(); Set<Long> f = new TreeSet<>(Comparator.comparing(m::get)); | if (n == 2) m.put(1L, 0L); else { m.put(n, -n); f.add(n); } return "" + f; | f: a set with a comparator would come back as a linked set
    Map<Long, Long> m = new TreeMap<>(); Set<Long> f = new TreeSet<>(Comparator.comparing(m::get)); | if (n == 2) m.put(1L, 7L); else { m.put(n, -n); f.add(n); } return "" + f; | another order
    Map<Long, Long> m = new TreeMap<>(); Queue<Long> f = new PriorityQueue<>(Comparator.comparing(m::get)); | if (n == 2) m.remove(1L); else { m.put(n, -n); f.add(n); } return "" + f; | f: sorting it threw
    Map<Long, Long> m = new TreeMap<>(); Set<Long> f = new TreeSet<>(Comparator.comparing(m::get)); | if (n == 2) m = new TreeMap<>(m); else { m.put(n, -n); f.add(n); } return "" + f; | its comparator reads
    record R(List<Long> a) { R { if (a.isEmpty()) throw new IllegalStateException("empty"); } } R f = new R(new ArrayList<>(List.of(1L))); | if (n == 2) f.a().clear(); return "" + f; | empty
    Set<List<Long>> f = new HashSet<>(List.of(new ArrayList<>(), new ArrayList<>(List.of(1L)))); | if (n == 2) f.forEach(List::clear); return "" + f.size(); | 2 items would come back as 1
    record R(String a, Object b) { public String a() { return a == null ? "" : a; } } R f; | f = new R(null, n == 2 ? new TreeMap<>(Collections.reverseOrder()) : n); return ""; | in b, a map in reverse order
    Map<Long, Long> m = new TreeMap<>(); Queue<Long> f = Collections.checkedQueue(new PriorityQueue<>(Comparator.comparing(m::get)), Long.class); | if (n == 2) m.remove(1L); else { m.put(n, -n); f.add(n); } return "" + f; | would come back as a list
    Object f = 1L; | if (n == 2) f = new ArrayList<Long>() { public int size() { return 0; } }; return ""; | use one of the JDK's collections
    """)
    void aCallWhoseStateWouldNotComeBackIsRefused(String fields, String body, String why) throws Exception {
        assertThat(refusalsOf(fields, body)).singleElement().asString().contains(why);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    List<Long> few = new ArrayList<>() { public boolean add(Long x) { return false; } };
    Set<Long> few = Collections.newSetFromMap(new LinkedHashMap<>() { protected boolean removeEldestEntry(Map.Entry<Long, Boolean> e) { return size() > 2; } });
    """)
    void aDeployIsRefusedIfItsInitialValuesWouldNotComeBack(String field) throws IOException {
        TypeJar jar = new TypeJar(Jars.probe(scratch, field + "public long poke(long n) { return n; }"));
        assertThat(jar.flaws().get("probe")).contains("Code.few", REFUSED);
    }

    /** The first class writes the state that release 0.5.0 wrote for the second, as it made no trial. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    record R(long cents) {} R f = new R(1); | record R(long cents) { R { cents *= 100; } } R f;
    record R(double cents) {} R f = new R(1); | record R(double cents) { R { cents *= 100; } } R f;
    List<Long> f = List.of(1L); | List<Long> f = new ArrayList<>() { public boolean add(Long x) { return false; } };
    Queue<Long> f = new ArrayDeque<>(List.of(1L, 2L)); | Queue<Long> f = Collections.checkedQueue(new PriorityQueue<>(Comparator.comparing(x -> 1 / (x - 1))), Long.class);
    """)
    void whatAReleaseStoredIsNotLockedButTakesNoNewHarm(String writer, String reader) throws IOException {
        String rest =
                "long visits; Object g; public long poke(long n) { g = n < 0 ? new TreeMap<>(Collections.reverseOrder()) : null; return ++visits; }";
        byte[] state = poke(new TypeJar(Jars.probe(scratch, writer + rest)), Program.BLANK, 0)
                .state();
        TypeJar jar = new TypeJar(Jars.probe(scratch, reader + rest));
        for (long visits = 2; visits < 5; visits++) {
            assertThat(poke(jar, state, -1).result()).asString(UTF_8).contains(REFUSED, "Code.g");
            Program.Run run = poke(jar, state, 0);
            assertThat(run.result()).isEqualTo(Values.result(visits));
            state = run.state();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Set<Long> all = new TreeSet<>(Comparator.comparing(x -> -x)); Collection<Long> f; | all.add(n); f = Collections.unmodifiableCollection(all); return "" + f;
    Set<String> all = new TreeSet<>(String.CASE_INSENSITIVE_ORDER); Collection<String> a = List.of(); | if (n == 1) { all.add("x"); a = Collections.unmodifiableCollection(all); } return a + " " + a.contains("X");
    record J(long due) { public boolean equals(Object o) { return o instanceof J; } public int hashCode() { return 0; } } Set<J> all = new TreeSet<>(Comparator.comparingLong(J::due)), f = new TreeSet<>(Collections.reverseOrder()); | String was = "" + f; all.add(new J(-n)); f = Collections.unmodifiableSet(all); return n == 0 ? "" : was.length() + " " + f;
    Collection<Long> a; Map<Long, Long> m = new TreeMap<>(); Set<Long> all = new TreeSet<>(Comparator.comparing(m::get)); | String was = "" + a; m.put(n, -n); all.add(n); a = Collections.unmodifiableCollection(all); return was + a.contains(0L);
    Queue<Long> all = new PriorityQueue<>(Comparator.comparing(x -> -x)); Collection<Long> f; | String was = "" + f; all.add(n); f = Collections.unmodifiableCollection(all); return was;
    Map<Long, Long> all = new TreeMap<>(Comparator.comparing(x -> -x)), f; | String was = "" + f; all.put(n, n); f = Collections.unmodifiableMap(all); return was;
    Map<String, Long> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER); Collection<String> f = List.of(); | String was = f + " " + f.contains("X1"); all.put("x" + n, n); f = Collections.unmodifiableCollection(all.keySet()); return was;
    Set<Long> all = new TreeSet<>(Comparator.comparing(x -> -x)); Set<Long> f; | String was = "" + f; all.add(n); f = ((TreeSet<Long>) all).descendingSet(); return was;
    Map<Long, Long> all = new TreeMap<>(Comparator.<Long, Long>comparing(x -> -x).reversed()); Map<Long, Long> f; | String was = "" + f; all.put(n, n); f = ((TreeMap<Long, Long>) all).descendingMap(); return was;
    Set<Long> all = new TreeSet<>(Comparator.comparing(x -> -x)); Queue<Long> f = new ArrayDeque<>(); | f.add(n + 9); String was = "" + f.peek(); all.add(n); f = new PriorityQueue<>((SortedSet<Long>) all); return was;
    """)
    void aViewOfAFieldWithAComparatorKeepsIt(String fields, String body) throws Exception {
        assertThat(refusalsOf(fields, body)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Collection<Long> f;
    Set<Long> all = new HashSet<>(); Collection<Long> f;
    Set<Long> all = new TreeSet<>(Comparator.comparing(x -> x)); List<Long> f;
    Set<Long> all = new HashSet<>(), f = new TreeSet<>(Comparator.comparing(x -> -x));
    """)
    void aViewKeepsItsItemsWhenANewVersionTakesItsComparatorAway(String reader) throws IOException {
        String writer = """
            Set<Long> all = new TreeSet<>(Comparator.comparing(x -> -x)); Collection<Long> f;
            public long poke(long n) { all.addAll(List.of(1L, 2L)); f = Collections.unmodifiableCollection(all); return 0; }
            """;
        byte[] state =
                poke(new TypeJar(Jars.probe(scratch, writer)), Program.BLANK, 0).state();
        TypeJar jar = new TypeJar(Jars.probe(
                scratch, reader + "public long poke(long n) { return 10 * f.size() + f.iterator().next(); }"));
        assertThat(poke(jar, state, 0).result()).isEqualTo(Values.result(22L));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    record R(long cents) { R { cents *= 100; } } R f; | new R(1)
    record R(double cents) { R { cents *= 100; } } R f; | new R(1)
    record R(double x) { R { x *= 1.000001; } } R f; | new R(1e-30)
    record R(double x) { R { x = -x; } } R f; | new R(1)
    record R(double most, double share) { R { share /= 100; } } R f; | new R(Double.MAX_VALUE, 5)
    record R(double x) { public double x() { return x + 1; } } R f; | new R(1)
    record R(double x) { R { if (x > 1000) throw new IllegalStateException(); x *= 100; } } R f; | new R(1)
    record R(long[] a) { R { a = Arrays.stream(a).map(x -> x * 100).toArray(); } } R f; | new R(new long[] {1})
    record R(long[] a) { R { a[0] *= 100; } } R f; | new R(new long[] {1})
    record R(float[] a) { R { a[1] /= 255; } } Set<R> f; | Set.of(new R(new float[] {Float.NaN, 128}))
    record R(io.muster.protocol.NdArray a) { R { ((double[]) a.elements())[0] *= 2; } } R f; | new R(io.muster.protocol.NdArray.of(new double[] {1}, 1, 1))
    record R(List<String> a) { R { a = a.stream().map(p -> "/data/" + p).toList(); } } R f; | new R(List.of("a"))
    record R(List<Long> a) { R { a = List.copyOf(a.reversed()); } } R f; | new R(List.of(1L, 2L))
    record R(Map<String, Double> a) { R { a.replaceAll((k, x) -> x * 2); } } R f; | new R(new HashMap<>(Map.of("a", 1.0)))
    record M(long c) {} record R(M m) { R { m = new M(m.c * 100); } } Map<Long, R> f; | Map.of(1L, new R(new M(1)))
    record R(boolean on) { R { on = !on; } } List<R> f; | List.of(new R(true))
    record R(double loss, double seconds) { R { seconds /= 1e9; } } R f; | new R(1, 1.5e9)
    record R(double weight, double joules) { R { joules *= 1.602e-19; } } R f; | new R(1, 5)
    record R(float[] a) { R { a[1] /= 1e6f; } } R f; | new R(new float[] {1, -5})
    record R(float[] a) { R { for (int i = 0; i < a.length; i++) a[i] *= 0.99f; } } R f; static float[] ones() { float[] a = new float[100_000]; Arrays.fill(a, 1); return a; } | new R(ones())
    """)
    void aRecordThatWouldChangeAtEveryCallIsRefused(String fields, String value) throws Exception {
        assertThat(refusalsOf(fields, "if (n == 2) f = " + value + "; return \"\" + (f == null);"))
                .singleElement()
                .asString()
                .contains("Cone.f: a record in it would change again");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    double[] a | double s = Math.sqrt(Arrays.stream(a).map(x -> x * x).sum()) + 1e-8; a = Arrays.stream(a).map(x -> x / s).toArray(); | r.doubles(300).toArray()
    double[] a | double m = Arrays.stream(a).average().orElse(0); for (int i = 0; i < 3; i++) a[i] -= m; | new double[] {1e9 * n + 0.1, 0.1, 0.1 - 1e9 * n}
    double a, double b | double s = Math.hypot(a, b) + 1e-5; a /= s; b /= s; | r.nextDouble() / 10, 0.01
    float[] a | float s = 0; for (float x : a) s += x; for (int i = 0; i < a.length; i++) a[i] /= s; | ones(k == 0 ? 60_000 : 1)
    double a, double b, double c | double m = (a + b + c) / 3; a -= m; b -= m; c -= m; | 0.1 * k, 0.1 * (k + 1), 0.1 * (k + 2)
    float[] a | float s = 0; for (float x : a) s += x; for (int i = 0; i < a.length; i++) a[i] /= s; | new float[] {r.nextFloat(), r.nextFloat(), r.nextFloat(), 0}
    double a, double b, double nan, double zero, double most | double s = a + b; a /= s; b /= s; zero = -zero; | r.nextDouble(), 0.3, Double.NaN, -0.0, 1 / 0.0
    double a, double b, double cents | double s = a + b; a /= s; b /= s; cents = Math.round(cents * 100) / 100.0; | r.nextDouble(), 0.3, r.nextDouble()
    Map<String, Double> a | double s = a.values().stream().mapToDouble(x -> x).sum(); a = new HashMap<>(a); a.replaceAll((k, x) -> x / s); | Map.of("c", r.nextDouble(), "p", 0.3, "r", 0.7)
    double a, double b, Set<long[]> c, Set<String> d | double s = a + b; a /= s; b /= s; c = new HashSet<>(c); d = Set.copyOf(d); | r.nextDouble(), 0.3, Set.of(new long[1], new long[2], new long[3]), Set.of("a", "b", "c")
    """)
    void aRecordThatOnlyRoundingChangesIsKept(String components, String constructor, String arguments)
            throws Exception {
        String fields = """
            record R(%s) { R { %s } } List<R> f = new ArrayList<>();
            static float[] ones(int n) { float[] a = new float[n]; Arrays.fill(a, 1); return a; }
            """.formatted(components, constructor);
        String body = "Random r = new Random(n); f.clear(); for (int k = 0; k < 50; k++) f.add(new R(%s)); return \"\";"
                .formatted(arguments);
        assertThat(refusalsOf(fields, body)).isEmpty();
    }

    @Test
    @ExpectedToFail("so small a step is taken for rounding")
    void aRecordThatCreepsIsRefused() throws Exception {
        String fields = "record R(float[] a) { R { a[0] *= 0.99999f; } } R f;";
        assertThat(refusalsOf(fields, "if (n == 2) f = new R(new float[] {1}); return \"\";"))
                .hasSize(1);
    }

    /** The first class writes what release 0.5.0 wrote for the second. */
    @Test
    @ExpectedToFail("its constructor runs at every call, and refusing them all would lock the object")
    void aScalingRecordThatAReleaseStoredStaysAsItIs() throws IOException {
        String rest = "public long poke(long n) { return f.cents(); }";
        TypeJar writer = new TypeJar(Jars.probe(scratch, "record R(long cents) {} R f = new R(1);" + rest));
        TypeJar reader = new TypeJar(Jars.probe(scratch, "record R(long cents) { R { cents *= 100; } } R f;" + rest));
        Program.Run first = poke(reader, poke(writer, Program.BLANK, 0).state(), 0);
        assertThat(poke(reader, first.state(), 0).result()).isEqualTo(first.result());
    }

    @Test
    @ExpectedToFail("0.58 becomes 0.57 and then 0.56, as if it would go on for ever")
    void aRecordThatCutsOffDigitsIsKept() throws Exception {
        String fields = "record R(double x) { R { x = Math.floor(x * 100) / 100; } } R f;";
        assertThat(refusalsOf(fields, "f = new R(0.585); return \"\";")).isEmpty();
    }

    @Test
    @ExpectedToFail("a large component's rounding is no excuse, or a time would hide its neighbour's change")
    void aRecordThatCentresLargeComponentsIsKept() throws Exception {
        String fields = """
            record R(double a, double b, double c) { R { double m = (a + b + c) / 3; a -= m; b -= m; c -= m; } }
            List<R> f = new ArrayList<>();
            """;
        String body = "for (int k = 1; k < 50; k++) f.add(new R(k * 1e5 / 3, 1e7 / 7, k * 5e4 / 3 + 5e6 / 7 + 0.1));";
        assertThat(refusalsOf(fields, body + "return \"\";")).isEmpty();
    }

    @Test
    @ExpectedToFail("no field's initial value lends its comparator")
    void aViewOfASetThatAMethodSortedIsKept() throws Exception {
        String body = "f = Collections.unmodifiableCollection(new TreeSet<Long>(Comparator.comparing(x -> -x)));";
        assertThat(refusalsOf("Collection<Long> f;", body + "return \"\";")).isEmpty();
    }

    @Test
    @ExpectedToFail("only a field can borrow a comparator")
    void aViewInsideAContainerIsKept() throws Exception {
        String fields = "Set<Long> all = new TreeSet<>(Comparator.comparing(x -> -x)); List<Collection<Long>> f;";
        assertThat(refusalsOf(fields, "f = List.of(Collections.unmodifiableCollection(all)); return \"\";"))
                .isEmpty();
    }

    @Test
    @ExpectedToFail("the view comes back as a sorted copy, which still holds the item")
    void anItemCanBeDroppedFromASetThatHasAView() throws Exception {
        String fields = """
            Map<Long, Long> m = new TreeMap<>(); Collection<Long> f;
            Set<Long> all = new TreeSet<>(Comparator.comparing(m::get));
            """;
        String body = """
            if (n < 3) { m.put(n, -n); all.add(n); f = Collections.unmodifiableCollection(all); }
            else { all.remove(n - 3); m.remove(n - 3); }
            return "";
            """;
        assertThat(refusalsOf(fields, body)).isEmpty();
    }

    private static Program.Run poke(TypeJar jar, byte[] state, long argument) {
        ByteWriter out = new ByteWriter();
        Values.write(out, argument);
        return jar.run("probe", state, "poke", new ByteReader(out.toArray()));
    }

    /** Items with one hash are compared in pairs, which would use up a call's time. */
    @Test
    void itemsWhoseHashCodesCollideAreToldApart() throws IllegalAccessException {
        List<Object> items = new ArrayList<>(List.of("Aa", "BB"));
        for (int i = 1; i < 100; i++) {
            long diagonal = (long) i << 32 | i;
            items.addAll(List.of(diagonal, Double.longBitsToDouble(diagonal << 1), new int[] {i, -31 * i}));
        }
        List<Long> hashes = new ArrayList<>();
        for (Object item : items) {
            hashes.add(Likeness.hash(List.of(item, item instanceof Double)));
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }

    @Test
    void whatRestoringAllocatesIsNotChargedToTheCall() {
        Meter meter = Meter.current();
        meter.reset();
        meter.end();
        assertThat(new byte[65 << 20]).isNotEmpty();
        Meter.allocate(1 << 20);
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
                if (answer == null && text.contains(REFUSED)) {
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

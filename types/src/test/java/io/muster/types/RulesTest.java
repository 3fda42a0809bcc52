package io.muster.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.muster.ext.deployed.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a class shows before any call is refused at its deploy, and what cannot be sent at its call. */
@Tag("slow")
class RulesTest {
    @TempDir
    Path scratch;

    private static final String ADDS = "public long poke(long n) { return count += n; }";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    record R(long cents) { R { cents *= 100; } } R f; | its constructor changes a component
    record R(int n) { R { n++; } } List<R> f; | its constructor changes a component
    record R(long a, long b) { R(long a, long b) { this.a = b; this.b = a; } } R f; | its constructor changes a component
    record R(long a) { R(long a) { this.a = a > 9 ? 9 : a; } } R f; | its constructor changes a component
    record R(List<Long> a) { R { a = a == null ? List.of() : List.copyOf(a); } } R f; | its constructor changes a component
    record R(List<Long> a, List<Long> b) { R { a = List.copyOf(b); } } R f; | its constructor changes a component
    record R(List<Long> a) { R { a = List.copyOf(a.reversed()); } } record O(R r) {} Map<Long, O> f; | its constructor changes a component
    record R(double x) { public double x() { return x + 1; } } R f; | its own accessor x()
    record R(long a, long b) { public long a() { return b; } } R f; | its own accessor a()
    record R(long a) { static final R ONE = new R(1); public long a() { return ONE.a; } } R f; | its own accessor a()
    record R(long a) { public boolean equals(Object o) { return ("" + a).isEmpty(); } } R f; | its own equals
    record R(long a) { public int hashCode() { return 0; } } R f; | its own equals or hashCode
    record R(long[] a) {} Set<R> f; | Code.f: a Set cannot hold arrays
    Set<Long> f = new TreeSet<>(Comparator.comparing(x -> -x)); | Code.f: a comparator cannot be stored
    Map<String, Long> f = new TreeMap<>(String.CASE_INSENSITIVE_ORDER); | Code.f: a comparator cannot be stored
    List<Long> f = new ArrayList<>(), g = f; | Code.g: the same ArrayList
    Set<Long> f = new HashSet<>() {{ add(1L); }}; | copy it into
    Map<Long, Long> m = new TreeMap<>(); Set<Long> view = m.keySet(); | Code.view
    static final long[] SHARED = {0}; | Code.SHARED is shared by all objects, but the long[] in it can change
    static class Unused { static final Map<Long, Long> MEMO = new HashMap<>(); } | Unused.MEMO is shared
    interface Face2 { StringBuilder LOG = new StringBuilder(); } | Face2.LOG is shared
    static final Random DICE = new Random(1); | Code.DICE is shared
    static final List<List<Long>> ALL = List.of(new ArrayList<>()); | Code.ALL is shared
    static final List<Long> ALL = Arrays.asList(1L); | Code.ALL is shared
    static final Iterator<Long> NEXT = List.of(1L).iterator(); | Code.NEXT is shared
    static final Optional<long[]> BOX = Optional.of(new long[1]); | Code.BOX is shared
    static final Map<Long, Long> LRU = Collections.unmodifiableMap(new LinkedHashMap<>(4, 1, true)); | Code.LRU is shared
    static final List<Long> ALL = Collections.unmodifiableList(new ArrayList<>() { long asked; }); | Code.ALL is shared
    record Box(long[] n) {} static final Box BOX = new Box(new long[1]); | Code.BOX is shared
    static class Cell { long n; } static final Cell CELL = new Cell(); | the field n in it can change
    static final Runnable TICK = tick(new long[1]); static Runnable tick(long[] n) { return () -> n[0]++; } | Code.TICK is shared
    static final Comparator<Long> BY = Comparator.<Long, Long>comparing(new HashMap<Long, Long>()::get).reversed(); | Code.BY is shared
    enum T { A; long uses; } | T.A is shared by all objects, but the field uses
    enum T { A; final List<Long> seen = new ArrayList<>(); } | T.A is shared
    enum T { A { long uses; } } | T.A is shared
    """)
    void whatTheClassShowsIsRefusedAtTheDeploy(String members, String why) throws IOException {
        assertThat(new TypeJar(Jars.probe(scratch, ADDS + members)).flaws().get("probe"))
                .contains(why);
    }

    @Test
    void aRecordCannotBeTheClassBehindAType() throws IOException {
        TypeJar jar = new TypeJar(Jars.of(scratch, """
            @SharedType("probe") interface Face { long poke(long n); }
            record Code(long[] count) implements Face {
                Code() { this(new long[1]); }
                public long poke(long n) { return count[0] += n; }
            }
            """));
        assertThat(jar.flaws().get("probe")).contains("make it a class");
    }

    @Test
    @ExpectedToFail(
            value = "the rules go by classes and calls, and know no exception for these",
            withExceptions = AssertionError.class)
    void emptyListsAndEmptyConstantArraysAreAllowed() throws IOException {
        String fields = "List<Long> f = Collections.emptyList(); static final long[] NONE = {};";
        assertThat(new TypeJar(Jars.probe(scratch, fields + ADDS)).flaws()).isEmpty();
    }

    @Test
    void ordinaryConstantsAreAllowed() throws IOException {
        TypeJar jar = new TypeJar(Jars.probe(scratch, """
            enum Tone {
                LOW(1, List.of("a")) { long twice() { return 0; } }, HIGH(2, List.of());
                private final long weight; final List<String> names;
                Tone(long weight, List<String> names) { this.weight = weight; this.names = names; }
                long twice() { return 2 * weight; }
            }
            record Limit(long most, Set<Tone> tones) {}
            static final class Scale { private final double by = Math.sqrt(2); }
            static final List<Object> CONSTANTS = List.of(
                    1, 'c', (short) 1, "s", new Object(), new Scale(), new Limit(9, Set.of(Tone.LOW)), Map.of("a", List.of(1)),
                    Map.entry(1, 2), Optional.of(1), OptionalLong.of(1), new UUID(1, 2), Collections.emptyList(),
                    Collections.emptyMap(), Collections.singleton(1), Collections.nCopies(2, 1),
                    Collections.unmodifiableList(Arrays.asList(Tone.values())), Collections.unmodifiableSet(EnumSet.of(Tone.LOW)),
                    Collections.unmodifiableMap(new EnumMap<>(Map.of(Tone.LOW, 1))),
                    Collections.unmodifiableNavigableMap(new TreeMap<>(String.CASE_INSENSITIVE_ORDER)),
                    new java.math.BigDecimal("1.5"), java.math.RoundingMode.UP, java.math.MathContext.DECIMAL64,
                    java.util.regex.Pattern.compile("a+").asPredicate(), java.nio.charset.StandardCharsets.UTF_8, Locale.ROOT,
                    HexFormat.of(), Base64.getEncoder(), java.util.stream.Collectors.joining(","), Tone.class,
                    Comparator.nullsFirst(Comparator.comparingLong(Limit::most).reversed().thenComparing(Limit::toString)));
            public long poke(long n) {
                assert n > 0;
                return switch (java.math.RoundingMode.UP) { case UP -> Tone.HIGH.twice(); default -> 0; };
            }
            """));
        assertThat(jar.flaws()).isEmpty();
        assertThat(poke(jar, Program.BLANK, 1).result()).isEqualTo(Values.result(4));
    }

    @ParameterizedTest
    @ValueSource(strings = {"long pay(Money sum)", "List<Money> prices()"})
    void aRecordThatIsOnlySentMustBePlainToo(String method) throws IOException {
        TypeJar jar = new TypeJar(Jars.of(scratch, """
            record Money(long cents) { Money { cents *= 100; } }
            @SharedType("probe") interface Face { %s; }
            class Code implements Face { public %1$s { throw new IllegalStateException(); } }
            """.formatted(method)));
        assertThat(jar.flaws().get("probe")).contains("Money is stored or sent", "factory method");
    }

    @Test
    void aConstructorThatChangesWhatAnArgumentOrAResultHoldsFailsTheCall() throws IOException {
        TypeJar jar = new TypeJar(Jars.of(scratch, """
            record Money(long[] cents) { Money { cents[0] *= 100; } }
            @SharedType("probe") interface Face { long poke(Money sum); Money price(); }
            class Code implements Face {
                long total;
                public long poke(Money sum) { return total += sum.cents()[0]; }
                public Money price() { total++; return new Money(new long[] {7}); }
            }
            """));
        for (Program.Run run : List.of(
                poke(jar, Program.BLANK, Map.of("cents", new long[] {500})),
                jar.run("probe", Program.BLANK, "price", new ByteReader(new byte[0])))) {
            assertThat(run.result()).asString(StandardCharsets.UTF_8).contains("Money changes a component");
            assertThat(run.state()).isEmpty();
        }
    }

    @Test
    void sendingARecordDoesNotHideWhatItsConstructorWouldChange() throws IOException {
        TypeJar jar = new TypeJar(Jars.of(scratch, """
            record R(List<List<Long>> a) { R { a.replaceAll(List::copyOf); } }
            @SharedType("probe") interface Face { R poke(long n); }
            class Code implements Face {
                R f = new R(new ArrayList<>());
                public R poke(long n) { f.a().add(new ArrayList<>()); return f; }
            }
            """));
        assertThat(poke(jar, Program.BLANK, 0).result())
                .asString(StandardCharsets.UTF_8)
                .contains("factory method");
    }

    @Test
    void aResultThatWouldLoseItsOrderFailsTheCall() throws IOException {
        TypeJar jar = new TypeJar(Jars.of(scratch, """
            @SharedType("probe") interface Face { Map<Long, Long> poke(long n); }
            class Code implements Face {
                Map<Long, Long> seen = new LinkedHashMap<>();
                public Map<Long, Long> poke(long n) { seen.put(n, n); return seen; }
            }
            """));
        byte[] state = poke(jar, Program.BLANK, 9).state();
        assertThat(poke(jar, state, 10).result()).isEqualTo(Values.result(Map.of("9", 9, "10", 10)));
        Program.Run refused = poke(jar, state, 1);
        assertThat(refused.result()).asString(StandardCharsets.UTF_8).contains("send a List of records");
        assertThat(refused.state()).isSameAs(state);
    }

    @Test
    void aLinkedMapIsRefusedUntilVersion7() throws IOException {
        try (CodeProcess process = new CodeProcess()) {
            Program program = process.load(Jars.probe(scratch, """
                List<Map<Long, Long>> all = new ArrayList<>();
                public long poke(long n) { all.add(n == 0 ? new HashMap<>() : new LinkedHashMap<>()); return all.size(); }
                """));
            byte[] state = poke(program.beforeVersion7(), Program.BLANK, 0).state();
            Program.Run refused = poke(program.beforeVersion7(), state, 1);
            assertThat(refused.result()).asString(StandardCharsets.UTF_8).contains("Code.all", "upgrade finish");
            assertThat(refused.state()).isSameAs(state);
            assertThat(poke(program, state, 1).result()).isEqualTo(Values.result(2));
        }
    }

    @Test
    void aRecordThatCopiesItsContainersIsRestoredInAnOrderThatReplicasShare() throws IOException {
        TypeJar jar = new TypeJar(Jars.of(scratch, """
            record R(Set<Long> a, Map<Long, Long> b) { R { a = Set.copyOf(a); b = Map.copyOf(b); } }
            @SharedType("probe") interface Face { String poke(long n); }
            class Code implements Face {
                R f = new R(Set.of(0L, 7L, 14L, 21L, 28L), Map.of(0L, 0L, 7L, 0L, 14L, 0L, 21L, 0L, 28L, 0L));
                public String poke(long n) { return f.a() + " " + Optional.of(f.b()).map(Map::copyOf).get().keySet(); }
            }
            """));
        assertThat(poke(jar, poke(jar, Program.BLANK, 0).state(), 0).result())
                .isEqualTo(Values.result("[0, 7, 14, 21, 28] [0, 7, 14, 21, 28]"));
    }

    /** So replicas agree, though each fills it from a {@code Set.of} in an order of its own. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    enum T { A, B } | T.values()[(int) n]
    record T(long n) {} | new T(n)
    """)
    void aHashSetIsStoredAlikeInWhateverOrderItWasFilled(String item, String made) throws IOException {
        TypeJar jar = new TypeJar(Jars.probe(scratch, item + """
            Set<T> f = new HashSet<>();
            T make(long n) { return %s; }
            public long poke(long n) { f.clear(); f.add(make(n)); f.add(make(1 - n)); return 0; }
            """.formatted(made)));
        byte[] state = poke(jar, Program.BLANK, 0).state();
        assertThat(poke(jar, state, 1).state()).isEqualTo(poke(jar, state, 0).state());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Set<List<Long>> f; | false
    record R(Object any) {} List<Set<R>> f; | false
    record R(long n) {} List<Set<R>> f; | true
    """)
    void release060IsNotAskedToCheckATypeWhoseSetsItWouldRestoreOtherwise(String field, boolean isChecked)
            throws IOException {
        TypeJar jar = new TypeJar(Jars.probe(scratch, field + ADDS));
        assertThat(poke(jar.beforeVersion7(), Program.BLANK, 1).repeatable()).isEqualTo(isChecked);
        assertThat(poke(jar, Program.BLANK, 1).repeatable()).isTrue();
    }

    @Test
    void untilVersion8FieldsComeBackAsRelease070GaveThem() throws IOException {
        Program jar = new TypeJar(Jars.probe(scratch, """
            enum T { A } Set<T> hashed = new HashSet<>(Set.of(T.A)); Map<Long, Long> fixed = Map.of(1L, 1L);
            TreeSet<Long> sorted = new TreeSet<>(Comparator.naturalOrder()); double na = Double.longBitsToDouble(-1);
            public long poke(long n) {
                return n == 0 ? 0 : (hashed instanceof SequencedSet ? 1 : 0) + (sorted.comparator() == null ? 2 : 0)
                        + (Double.doubleToRawLongBits(na) != -1 ? 4 : 0) + fixed.getOrDefault(null, 8L);
            }
            """));
        Program old = jar.beforeVersion8();

        assertThat(poke(old, poke(old, Program.BLANK, 0).state(), 1).result()).isEqualTo(Values.result(15));
    }

    @Test
    void fixedItemsStayInASetUntilVersion7() throws IOException {
        Program program = new TypeJar(Jars.probe(scratch, """
            record Pair(List<Long> a, Set<Long> b, Map<Long, Long> c) {} Set<Pair> all = new HashSet<>();
            public long poke(long n) { all.add(new Pair(List.of(n), Set.of(n), Map.of(n, n))); return all.size(); }
            """)).beforeVersion7();
        assertThat(poke(program, poke(program, Program.BLANK, 1).state(), 2).result())
                .isEqualTo(Values.result(2));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "transient List<Long> same = f;",
                "transient List<Long> same = Collections.synchronizedList(f);",
                "transient List<Long> same = m.get(\"a\");"
            })
    void aTransientFieldIsRefusedAndOneThatWasDeployedFailsItsCallsAndKeepsItsObjects(String field) throws IOException {
        String plain = "List<Long> f = new ArrayList<>(); Map<String, List<Long>> m = Map.of(\"a\", List.of());"
                + "public long poke(long n) { f.add(n); return f.size(); }";
        byte[] mended = Jars.probe(scratch, plain);
        byte[] flawed = Jars.probe(scratch, plain + field);
        byte[] state = poke(new TypeJar(mended), Program.BLANK, 5).state();

        try (CodeProcess process = new CodeProcess()) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> process.methodsOf(flawed))
                    .withMessageContainingAll("Code.same is transient", "static final");
            Program.Run refused = poke(process.load(flawed), state, 1);
            assertThat(refused.result()).startsWith(Status.FAILED.code());
            assertThat(refused.result()).asString(StandardCharsets.UTF_8).contains("Code.same is transient");

            NewVersion next = new NewVersion(process, mended, 2);
            assertThat(next.replace("probe", flawed)).isEmpty();
            assertThat(poke(process.load(next.jar()), refused.state(), 1).result())
                    .isEqualTo(Values.result(2));
        }
    }

    @Test
    void aWaitThatOnlyWatchesChangesNothing() throws IOException {
        TypeJar jar = new TypeJar(Jars.of(scratch, """
            @SharedType("probe") interface Face { @Blocking @ReadOnly long poke(long n); }
            class Code implements Face { long count; public long poke(long n) { Guard.waitUntil(n > 0); return ++count; } }
            """));

        assertThat(jar.methods().get("probe")).containsEntry("poke", "watches");
        assertThat(poke(jar, Program.BLANK, 0).result()).isNull();
        assertThat(poke(jar, Program.BLANK, 1).result()).isEqualTo(Values.result(1));
        assertThat(poke(jar, Program.BLANK, 1).state()).isEmpty();
    }

    @Test
    void aMethodThatIsNotBlockingCannotWait() throws IOException {
        TypeJar jar =
                new TypeJar(Jars.probe(scratch, "public long poke(long n) { Guard.waitUntil(n < 0); return n; }"));
        assertThat(poke(jar, Program.BLANK, 1).result())
                .asString(StandardCharsets.UTF_8)
                .contains("'poke' is not @Blocking");
    }

    private static Program.Run poke(Program jar, byte[] state, Object argument) {
        ByteWriter arguments = new ByteWriter();
        Values.write(arguments, argument);
        return jar.run("probe", state, "poke", new ByteReader(arguments.toArray()));
    }
}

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An object that is stored between calls answers as one instance of its class would. */
@Tag("slow")
class InitialValuesTest {
    @TempDir
    Path scratch;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    List<Long> came = new ArrayList<>(); Set<Long> f = new TreeSet<>(Comparator.comparing(came::indexOf)); | came.add(n); f.add(n); | 5132
    Map<Long, Long> cost = new HashMap<>(); Set<Long> f = new TreeSet<>(Comparator.<Long, Long>comparing(cost::get).reversed()); | cost.put(n, n); f.add(n); | 5321
    Set<Long> late = new HashSet<>(); Set<Long> f = new TreeSet<>(Comparator.<Long, Boolean>comparing(late::contains).thenComparing(x -> x)); | if (n < 3) late.add(n); f.add(n); | 3512
    record By(long[] all) implements Comparator<Long> { public int compare(Long a, Long b) { return Long.compare(all[a.intValue()], all[b.intValue()]); } } long[] w = new long[9]; Set<Long> f = new TreeSet<>(new By(w)); | w[(int) n] = -n; f.add(n); | 5321
    Set<Long> f = new TreeSet<>(Comparator.comparing(x -> this.votes.get("k" + x))); Map<String, Long> votes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER); | votes.put("K" + n, -n); f.add(n); | 5321
    Set<Long> f = Collections.synchronizedSet(new TreeSet<>()); | f.add(n); | 1235
    Map<Long, Long> m = Collections.synchronizedMap(new TreeMap<Long, Long>(Comparator.reverseOrder())); List<Long> f; | m.put(n, n); f = List.copyOf(m.keySet()); | 5321
    Queue<Long> f = Collections.asLifoQueue(new ArrayDeque<>()); | f.add(n); | 2315
    Deque<Long> gaps = new LinkedList<>(); List<Long> f = new ArrayList<>(); | gaps.add(null); f.add((long) gaps.size()); | 1234
    record Box(List<Long> came) {} Box b = new Box(new ArrayList<>()); Set<Long> f = new TreeSet<>(Comparator.comparing(b.came()::indexOf)); | b.came().add(n); f.add(n); | 5132
    Deque<Long> d = new ArrayDeque<>(); List<Long> f = new ArrayList<>(); | d.add(n); if (d instanceof ArrayDeque) f.add(n); | 5132
    List<Long> cost = Arrays.asList(new Long[6]); Set<Long> f = new TreeSet<>(Comparator.comparing(Long::intValue, Comparator.comparing(cost::get))); | cost.set((int) n, -n); f.add(n); | 5321
    Set<Long> f = new TreeSet<>(); | f = new LinkedHashSet<>(f); f.add(n); | 5132
    Set<Long> f = new TreeSet<>(Comparator.reverseOrder()); | f = n == 1 ? new TreeSet<>(List.copyOf(f)) : f; f.add(n); | 1235
    """)
    void fieldsKeepWhatTiesAndOrdersThem(String fields, String change, long digits) throws IOException {
        assertThat(afterFourCalls(fields, change)).isEqualTo(Values.result(digits));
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
    void aMapThatNothingRefersToStillComesBackSorted() throws IOException {
        String fields = "Map<Long, Long> m = new HashMap<>(); Set<Long> f = new TreeSet<>(Comparator.comparing("
                + "java.util.function.Function.<Long>identity().andThen(x -> -x)));";

        assertThat(afterFourCalls(fields, "if (m instanceof TreeMap) f.add(n);"))
                .isEqualTo(Values.result(321));
    }

    @Test
    void anOrderInsideAnObjectFailsItsCall() throws IOException {
        byte[] result = afterFourCalls(
                "Map<String, Object> m = new HashMap<>(); List<Long> f = List.of();",
                "m.put(\"a\", List.of(new TreeMap<>(Collections.reverseOrder())));");

        assertThat(new String(result, StandardCharsets.UTF_8))
                .contains("Code.m: a map in reverse order would come back");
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
        assertThat(afterFourCalls("List<Long> f = List.of();", "Guard.waitUntil(n < 0);"))
                .asString(StandardCharsets.UTF_8)
                .contains("'poke' is not @Blocking");
    }

    private byte[] afterFourCalls(String fields, String change) throws IOException {
        TypeJar jar = new TypeJar(Jars.probe(
                scratch,
                fields + "public long poke(long n) {" + change
                        + "return f.stream().reduce(0L, (a, b) -> 10 * a + b); }"));
        byte[] state = Program.BLANK;
        for (long n : new long[] {5, 1, 3}) {
            state = poke(jar, state, n).state();
        }
        return poke(jar, state, 2).result();
    }

    private static Program.Run poke(Program jar, byte[] state, long n) {
        ByteWriter arguments = new ByteWriter();
        Values.write(arguments, n);
        return jar.run("probe", state, "poke", new ByteReader(arguments.toArray()));
    }
}

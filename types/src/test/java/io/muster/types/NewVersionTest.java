package io.muster.types;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.deployed.Program;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deploy that changes a field's type keeps its value, or else the object's calls fail. */
@Tag("slow")
class NewVersionTest {
    private static final String MISFIT = "the stored object does not fit";

    @AutoClose
    private static final CodeProcess PROCESS = new CodeProcess();

    @TempDir
    Path scratch;

    private byte[] jar = {};
    private long version;
    private byte[] state = Program.BLANK;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    List<Map<String, Object>> f = List.of(Map.of("a", 1)); | record R(Long a, Long b) {} List<R> f; | [R[a=1, b=null]]
    Object f = Map.of("a", Map.of("x", 1)); | record I(long x) {} record R(I a) {} R f; | R[a=I[x=1]]
    record I(Long x) {} Map<String, I> f = Map.of("a", new I(1L)); | record I(Long x) {} record R(I a) {} R f; | R[a=I[x=1]]
    List<Long> f = List.of(2L, 1L); | Set<Long> f; | [2, 1]
    Object f = 7; | long f; | 7
    List<Object> f = List.of(7, 0.5f, (short) 1); | List<Double> f; | [7.0, 0.5, 1.0]
    long f = 1L << 60; | double f; | 1.152921504606847E18
    Map<String, Long> f = Map.of("-1", 1L); | Map<Long, Long> f; | {-1=1}
    """)
    void whatFitsIsKept(String before, String after, String shown) throws IOException {
        deployAndCall(before);
        assertThat(deployAndCall(after)).isEqualTo(shown);
        assertThat(call()).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Map<String, Long> f = new TreeMap<>(Map.of("a", 1L, "b", 2L)); | record R(Long a) {} R f; | no component for the key
    record R(Long a) {} Map<String, R> f = Map.of("k", new R(1L)); | record R(Long a) {} R f; | no component for the key
    record R(Long a) {} Collection<R> f = List.of(new R(1L)); | record R(Long a) {} R f; | no component for the key
    List<Long> f = List.of(1L, 1L); | Set<Long> f; | repeated items
    Collection<Long> f = List.of(1L, 1L); | Set<Long> f; | repeated items
    Set<Object> f = new LinkedHashSet<>(List.of(1L, 1.0)); | Set<Double> f; | repeated items
    Collection<Long> f = List.of(1L); | Object f; | a kind or an order
    List<Set<Long>> f = List.of(new TreeSet<>(List.of(1L))); | Object f; | a kind or an order
    Collection<Long> f = List.of(1L); | Map<String, List<Long>> f; | a kind or an order
    long f = (1L << 53) + 1; | double f; | does not fit a double
    long f = Long.MAX_VALUE; | double f; | does not fit a double
    long[] v = {(1L << 53) + 1}; long f; | double[] v; long f; | does not fit a double
    Map<String, Long> f = new TreeMap<>(Map.of("1", 1L, "01", 2L)); | Map<Long, Long> f; | would become 1
    """)
    void whatDoesNotFitFailsCallsUntilAVersionFits(String before, String after, String why) throws IOException {
        String stored = deployAndCall(before);
        assertThat(deployAndCall(after)).contains(MISFIT, why);
        assertThat(deployAndCall(before)).isEqualTo(stored);
    }

    @Test
    void aFormerMapsKeyIsDroppedAsAComponentAndDoesNotComeBack() throws IOException {
        String narrow = "record R(Long a) {} R f;";
        String wide = "record R(Long a, Long b) {} R f;";
        deployAndCall("Map<String, Long> f = Map.of(\"a\", 1L, \"b\", 2L);");
        byte[] ofMap = state;
        assertThat(deployAndCall(narrow)).contains(MISFIT);
        assertThat(deployAndCall(wide)).isEqualTo("R[a=1, b=2]");
        state = ofMap;
        assertThat(deployAndCall(narrow)).isEqualTo("R[a=1]");
        state = ofMap;
        assertThat(deployAndCall(wide)).isEqualTo("R[a=1, b=null]");
    }

    @Test
    void anUnusedObjectKeepsItsValuesBetweenMapsAndRecordsAndBack() throws IOException {
        deployAndCall("Map<String, Long> f = Map.of(\"a\", 1L);");
        deploy("record R(Long a) {} R f;");
        deploy("Map<String, Long> f;");
        assertThat(deployAndCall("record R(Long a) {} R f;")).isEqualTo("R[a=1]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    record R(Long a, Long b) {} R f = new R(1L, 2L); | record R(Long a) {} | R[a=1]
    record R(Long a, Long b) {} R f = new R(1L, 2L); | record R(Long a, Long b) {} | R[a=1, b=null]
    Map<String, Long> f = Map.of("a", 1L, "b", 2L); | record R(Long a) {} | R[a=1]
    Map<String, Long> f = Map.of("a", 1L, "b", 2L); | record R(Long a, Long b) {} | R[a=1, b=null]
    """)
    void aComponentStaysDroppedThroughADeployThatIsUndone(String first, String good, String shown) throws IOException {
        deployAndCall(first);
        deploy("record R(Long a, Long b) {} R f;");
        deploy("record R(Long a) {} R f;");
        deploy(good + " R f;");
        deploy(good + " List<R> f;");
        assertThat(deployAndCall(good + " R f;")).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource({"Set", "Collection"})
    void aDroppedComponentDoesNotFoldASet(String declared) throws IOException {
        deployAndCall("record R(Long a, Long b) {} " + declared
                + "<R> f = new HashSet<>(List.of(new R(1L, 5L), new R(2L, 5L)));");
        assertThat(deployAndCall("record R(Long b) {} " + declared + "<R> f;")).contains(MISFIT, "repeated items");
        assertThat(deployAndCall("record R(Long b) {} List<R> f;")).isEqualTo("[R[b=5], R[b=5]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    R | r | Map<String, Long> | {a=1}
    R | r | Object | {a=1}
    List<R> | List.of(r) | List<Map<String, Long>> | [{a=1}]
    Collection<R> | Set.of(r) | List<Object> | [{a=1}]
    Map<String, R> | Map.of("b", r) | Map<String, Map<String, Long>> | {b={a=1}}
    Map<String, R> | new TreeMap<>(new TreeMap<>(Map.of("b", r)).descendingMap()) | Map<String, Object> | {b={a=1}}
    Map<String, List<R>> | Map.of("b", List.of(r)) | Object | {b=[{a=1}]}
    record O(R b) {} O | new O(r) | record O(Map<String, Long> b) {} O | O[b={a=1}]
    record O(R b) {} O | new O(r) | Object | {b={a=1}}
    """)
    void aMapDoesNotShowAComponentThatItsRecordHadDropped(String first, String value, String last, String shown)
            throws IOException {
        deployAndCall(
                "record R(Long a, Long b) {} " + first + " f = " + value.replaceAll("\\br\\b", "new R(1L, 2L)") + ";");
        deploy("record R(Long a) {} " + first + " f;");
        assertThat(deployAndCall(last + " f;")).isEqualTo(shown);
    }

    @Test
    void aMapThat050MadeARecordKeepsItsValues() throws IOException {
        deployAndCall("Object f = Map.of(\"a\", Map.of(\"x\", 1L));");
        deployAs050("record I(Long x) {} record R(I a, Long b) {} R f;", "f.a", "f.a.x", "f.b");
        assertThat(call()).isEqualTo("R[a=I[x=1], b=null]");
    }

    @Test
    void oneWithOtherKeysKeepsThemOnceItHasBeenAMapAgain() throws IOException {
        deployAndCall("Map<String, Long> f = Map.of(\"a\", 1L, \"b\", 2L);");
        deployAs050("record R(Long a) {} R f;", "f.a");
        deploy("Map<String, Long> f;");
        assertThat(deployAndCall("record R(Long a, Long b) {} R f;")).isEqualTo("R[a=1, b=2]");
    }

    @Test
    void aComponentThat050DroppedAndAddedAgainStaysDropped() throws IOException {
        deployAndCall("record R(Long a) {} R f = new R(1L);");
        deployAs050("record R(Long b) {} R f;", "f.b");
        deployAs050("record R(Long a) {} R f;", "f.a");
        assertThat(call()).isEqualTo("R[a=null]");
    }

    @Test
    void aListThat050MadeASetIsNotFolded() throws IOException {
        deployAndCall("List<Long> f = List.of(7L, 7L);");
        deployAs050("Set<Long> f;");
        assertThat(call()).contains(MISFIT, "repeated items");
        assertThat(deployAndCall("List<Long> f;")).isEqualTo("[7, 7]");
    }

    @ParameterizedTest
    @CsvSource({"Long", "Object"})
    void aNewOrderDoesNotFoldASortedSet(String type) throws IOException {
        String sortedBy = """
            record R(%s a) implements Comparable<R> { public int compareTo(R o) { return %%s; } }
            List<Set<R>> f = List.of(new TreeSet<>(List.of(new R(1L), new R(2L))));
            """.formatted(type);
        String first = sortedBy.formatted("Long.compare((Long) a, (Long) o.a)");
        deployAndCall(first);
        assertThat(deployAndCall(sortedBy.formatted("0"))).contains(MISFIT, "tie");
        assertThat(deployAndCall(first)).isEqualTo("[[R[a=1], R[a=2]]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Map<String, Long> f = Map.of("a", 1L, "b", 2L); | record R(Long a) {} R f;
    record R(Long a, Long b) {} R f = new R(1L, 2L); | record R(Long a, Long b) {} List<R> f;
    record R(Long a, Long b) {} R f = new R(1L, 2L); | String f;
    """)
    void aMapKeepsWhatNoDeployDropped(String first, String mistaken) throws IOException {
        deployAndCall(first);
        deploy(mistaken);
        deploy("record R(Long a, Long b) {} R f;");
        assertThat(deployAndCall("Map<String, Long> f;")).isEqualTo("{a=1, b=2}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Map<Long, Long> f = new HashMap<>(); | Map<Long, Long> f = new LinkedHashMap<>(); | {5=0, 1=0}
    Map<Long, Long> f = new TreeMap<>(); | Map<Long, Long> f = new LinkedHashMap<>(); | {5=0, 1=0}
    Map<Long, Long> f = new LinkedHashMap<>(); | Map<Long, Long> f = new TreeMap<>(); | {1=0, 5=0}
    Map<Long, Long> f = new LinkedHashMap<>(); | Map<Long, Long> f = new TreeMap<>(Comparator.reverseOrder()); | {5=0, 1=0}
    """)
    void aFieldTakesTheOrderOfItsNewInitialValue(String before, String after, String shown) throws IOException {
        deployAndCall(before + "{ f.put(5L, 0L); }");
        deploy(after, "f.put(1L, 0L);");
        assertThat(call()).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Queue<Long> f = new PriorityQueue<>(); | Queue<Long> f; | [1, 5, 3]
    Set<Long> f = new TreeSet<>(); | Set<Long> f; | [1, 3, 5]
    TreeSet<Long> f = new TreeSet<>(Comparator.reverseOrder()); | TreeSet<Long> f; | [5, 3, 1]
    Set<Long> f = new TreeSet<>(); | List<Long> f; | [3, 5, 1]
    Queue<Long> f = new PriorityQueue<>(); | Queue<Long> f = new ArrayDeque<>(); | [3, 5, 1]
    PriorityQueue<Long> f = new PriorityQueue<>(Comparator.reverseOrder()); | PriorityQueue<Long> f = new PriorityQueue<>(); | [1, 5, 3]
    """)
    void aSortedFieldKeepsItsOrderUnlessANewInitialValueHasAnother(String before, String after, String shown)
            throws IOException {
        deployAndCall(before + "{ f.add(5L); f.add(3L); }");
        deploy(after, "f.add(1L);");
        assertThat(call()).isEqualTo(shown);
    }

    @Test
    void aLinkedMapKeepsItsOrderWhileItsRecordsChange() throws IOException {
        deployAndCall("""
            record R(Long a, Long b) {} List<Map<Long, R>> f = List.of(new LinkedHashMap<>());
            { f.get(0).put(5L, new R(1L, 2L)); f.get(0).put(1L, new R(3L, 4L)); }
            """);
        assertThat(deployAndCall("record R(Long a) {} List<Map<Long, R>> f;")).isEqualTo("[{5=R[a=1], 1=R[a=3]}]");
    }

    private String deployAndCall(String fields) throws IOException {
        deploy(fields);
        return call();
    }

    private void deploy(String fields) throws IOException {
        deploy(fields, "");
    }

    private void deploy(String fields, String change) throws IOException {
        NewVersion next = new NewVersion(PROCESS, Jars.of(scratch, """
            @SharedType("box") interface Face { String show(); }
            class Code implements Face { %s public String show() { %s return String.valueOf(f); } }
            """.formatted(fields, change)), ++version);
        if (version > 1) {
            next.replace("box", jar);
        }
        jar = next.jar();
    }

    /** That release noted only the paths that a version added. */
    private void deployAs050(String fields, String... added) throws IOException {
        FieldHistory history = FieldHistory.in(jar);
        deploy(fields);
        for (String path : added) {
            history.add("box", path, version);
        }
        jar = history.appendTo(jar);
    }

    /** Returns the field as text, or why the call failed. */
    private String call() {
        Program.Run run = new TypeJar(jar).run("box", state, "show", new ByteReader(new byte[0]));
        state = run.state();
        ByteReader result = new ByteReader(run.result());
        return result.u8() == Status.OK.code()
                ? (String) Values.read(result)
                : new String(result.raw(result.remaining()), UTF_8);
    }
}

package io.muster.types;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The source of a class with random fields. Its method {@code go(seed)} changes them at random, and shows all that the
 * manual promises of them. A lawful class does only what the manual allows, so none of its calls may be refused.
 */
final class GeneratedClass {
    static final String SHARED = """
        enum Tone { LOW, MID, HIGH }
        record Job(long id, long[] due, List<String> tags) implements Comparable<Job> {
            Job { if (tags.isEmpty()) throw new IllegalArgumentException("no tags"); }
            public boolean equals(Object o) { return o instanceof Job j && j.id == id; }
            public int hashCode() { return (int) id; }
            public int compareTo(Job o) { return Long.compare(due[0], o.due[0]); }
            public String toString() { return id + "@" + due[0] + tags; }
        }
        class Any {
            static Object make(Random r) {
                int n = r.nextInt(2);
                return switch (r.nextInt(9)) {
                    case 0 -> (Object) n;
                    case 1 -> (Object) (long) n;
                    case 2 -> (Object) (short) n;
                    case 3 -> (Object) (byte) n;
                    case 4 -> (Object) (n + 0.1f);
                    case 5 -> (Object) (n + 0.1);
                    case 6 -> new ArrayList<>(List.of(make(r), make(r)));
                    case 7 -> new TreeMap<>(Map.of("m", make(r), "z", make(r)));
                    default -> "s" + n;
                };
            }
            @SuppressWarnings("unchecked")
            static Object touch(Object v, Random r) {
                if (!(v instanceof Map) || r.nextInt(4) == 0) return make(r);
                ((Map<String, Object>) v).put("k" + r.nextInt(9), make(r));
                return v;
            }
            static String show(Object v) {
                if (v instanceof List<?> l) return "" + l.stream().map(Any::show).toList();
                if (v instanceof Map<?, ?> m) return m.keySet() + show(new ArrayList<>(m.values()));
                return v.getClass().getSimpleName() + v;
            }
        }
        """;

    /** Its methods are {@code make}, {@code touch} and {@code show}, each followed by its number. */
    private record Shape(int number, String type, boolean isComparable, boolean hasEquals) {}

    private enum Order {
        NONE,
        GIVEN,
        SORTED
    }

    private record Holder(String declared, String empty, Order order, boolean isSet) {}

    private static final List<Holder> HOLDERS = List.of(
            new Holder("List", "new ArrayList<>()", Order.GIVEN, false),
            new Holder("Queue", "new LinkedList<>()", Order.GIVEN, false),
            new Holder("Deque", "new ArrayDeque<>()", Order.GIVEN, false),
            new Holder("Queue", "Collections.asLifoQueue(new ArrayDeque<>())", Order.GIVEN, false),
            new Holder("Queue", "new PriorityQueue<>(%s)", Order.SORTED, false),
            new Holder("Set", "new HashSet<>()", Order.NONE, true),
            new Holder("Set", "new LinkedHashSet<>()", Order.GIVEN, true),
            new Holder("Set", "Collections.newSetFromMap(new LinkedHashMap<>())", Order.GIVEN, true),
            new Holder("Set", "new TreeSet<>(%s)", Order.SORTED, true),
            new Holder("Set", "Collections.newSetFromMap(new TreeMap<>(%s))", Order.SORTED, true));

    private static final List<String> UNLAWFUL_SETS = List.of(
            "Collections.newSetFromMap(new LinkedHashMap<>(4, 1, true))",
            "Collections.newSetFromMap(new LinkedHashMap<>() { protected boolean removeEldestEntry(Map.Entry<ITEM, Boolean> e) { return size() > 2; } })",
            "new LinkedHashSet<ITEM>().reversed()");

    private static final String REMOVE_AT =
            "var all = v.iterator(); for (int i = 0; i <= at; i++) all.next(); all.remove();";

    final String name;
    final boolean isLawful;
    final String source;

    private final Random random;
    private final StringBuilder members = new StringBuilder();
    private int shapes;

    GeneratedClass(int seed) {
        name = "type" + seed;
        isLawful = seed % 2 == 0;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<String> touches = new ArrayList<>(List.of("costs.replaceAll((key, cost) -> cost + 1);"));
        if (!isLawful) {
            touches.add(oneOf(
                    "costs.put(r.nextLong(6), r.nextLong(4));",
                    "costs.remove(r.nextLong(6));",
                    "costs = new TreeMap<>(costs);"));
        }
        StringBuilder shown = new StringBuilder("costs");
        for (int i = 0; i < 2; i++) {
            Shape shape = i == 0 ? collection(2, true) : shape(3);
            String initial = i == 0 ? "initial()" : "make" + shape.number + "(new Random(1))";
            members.append("%s f%d = %s;\n".formatted(shape.type, i, initial));
            touches.add("f%d = touch%d(f%1$d, r);".formatted(i, shape.number));
            touches.add(touches.getLast());
            shown.append(" + \" \" + show%d(f%d)".formatted(shape.number, i));
        }
        StringBuilder cases = new StringBuilder();
        for (int i = 0; i < touches.size(); i++) {
            cases.append("case %d -> { %s }\n".formatted(i, touches.get(i)));
        }
        source = """
            @SharedType("%1$s") interface I%1$s { String go(long seed); }
            @SuppressWarnings("unchecked") class C%1$s implements I%1$s {
                Map<Long, Long> costs = new TreeMap<>(Map.of(0L, 9L, 1L, 7L, 2L, 8L, 3L, 1L, 4L, 3L, 5L, 2L));
                %2$s
                public String go(long seed) {
                    Random r = new Random(seed);
                    for (int i = 0; i < 2; i++) switch (r.nextInt(%3$d)) { %4$s }
                    return %5$s;
                }
            }
            """.formatted(name, members, touches.size(), cases, shown);
    }

    private Shape shape(int depth) {
        return switch (depth == 0 ? 3 : random.nextInt(5)) {
            case 0 -> map(depth);
            case 1 -> record(depth);
            case 2, 4 -> collection(depth, false);
            default -> leaf();
        };
    }

    private Shape leaf() {
        return switch (random.nextInt(8)) {
            case 0, 1 -> value("Long", "r.nextLong(6)");
            case 2 -> oneOf(true, false) ? value("Integer", "r.nextInt(6)") : value("Double", "r.nextInt(6) / 3.0");
            case 3 ->
                oneOf(true, false)
                        ? value("String", "\"s\" + r.nextInt(6)")
                        : value("Tone", "Tone.values()[r.nextInt(3)]");
            case 4, 5 -> add("Object", false, true, "return Any.make(r);", "return Any.touch(v, r);", "Any.show(v)");
            default ->
                add(
                        "Job",
                        true,
                        true,
                        "return new Job(r.nextInt(3), new long[] {r.nextInt(9)}, new ArrayList<>(List.of(\"a\", \"b\")));",
                        "v.due()[0] = r.nextInt(9); "
                                + (isLawful ? "" : "if (r.nextInt(3) == 0) v.tags().removeLast(); ") + "return v;",
                        "\"\" + v");
        };
    }

    private Shape value(String type, String make) {
        return add(type, true, true, "return " + make + ";", "return " + make + ";", "\"\" + v");
    }

    private Shape record(int depth) {
        Shape inner = shape(depth - 1);
        String type = "R" + shapes;
        members.append("record %s(%s inner, int n) {}\n".formatted(type, inner.type));
        return add(
                type,
                false,
                inner.hasEquals,
                "return new %s(make%d(r), r.nextInt(2));".formatted(type, inner.number),
                "return new %s(touch%d(v.inner(), r), v.n());".formatted(type, inner.number),
                "v.n() + \":\" + show%d(v.inner())".formatted(inner.number));
    }

    private Shape map(int depth) {
        Shape inner = shape(depth - 1);
        String empty = oneOf("new HashMap<>()", "new TreeMap<>()", "new TreeMap<>(Comparator.reverseOrder())");
        return add(
                "Map<Integer, %s>".formatted(inner.type),
                false,
                inner.hasEquals,
                "Map<Integer, %s> v = %s; return %s;"
                        .formatted(inner.type, empty, oneOf("v", "Collections.synchronizedMap(v)")),
                "v.compute(9 + r.nextInt(3), (k, old) -> old == null ? make%d(r) : touch%1$d(old, r)); return v;"
                        .formatted(inner.number),
                "\"\" + %s.entrySet().stream().map(e -> e.getKey() + \"=\" + show%d(e.getValue())).toList()"
                        .formatted(empty.contains("Hash") ? "new TreeMap<>(v)" : "v", inner.number));
    }

    /** The first field's initial value may have a comparator that reads another field. */
    private Shape collection(int depth, boolean isFirstField) {
        Holder holder = HOLDERS.get(random.nextInt(HOLDERS.size()));
        Shape item = holder.order == Order.SORTED ? leaf() : shape(depth - 1);
        while (holder.order == Order.SORTED ? !item.isComparable : holder.isSet && !item.hasEquals) {
            item = leaf();
        }
        String comparator = oneOf("", "Comparator.<ITEM>reverseOrder()");
        if (isFirstField && item.type.equals("Long")) {
            comparator = oneOf(
                    "Comparator.<Long, Long>comparing(costs::get)",
                    "Comparator.<Long, Long>comparing(k -> costs.get(k))");
        } else if (isFirstField && item.type.equals("Job")) {
            comparator = oneOf("", "Comparator.<Job>comparingLong(job -> job.due()[0] / 2)");
        }
        boolean isOdd = !isLawful && holder.isSet && holder.order == Order.GIVEN && oneOf(true, false);
        String empty =
                isOdd ? UNLAWFUL_SETS.get(random.nextInt(UNLAWFUL_SETS.size())) : holder.empty.formatted(comparator);
        String declared = oneOf(holder.declared, holder.declared, "Collection");
        String wrapped = switch (declared) {
            case "Queue" -> "Collections.checkedQueue(v, (Class<ITEM>) (Class<?>) Object.class)";
            case "Deque" -> "v";
            default -> "Collections.synchronized" + declared + "(v)";
        };
        String type = declared + "<" + item.type + ">";
        String make = "%s<ITEM> v = %s; return %s;"
                .formatted(holder.declared, empty, oneOf("v", wrapped))
                .replace("ITEM", item.type);
        if (isFirstField) {
            members.append("%s initial() { %s }\n".formatted(type, make));
        }
        boolean isInPlace = !isLawful && holder.order == Order.SORTED;
        boolean takesNull = empty.contains("LinkedList");
        String items = "v.stream()"
                + (holder.order == Order.NONE
                        ? ".sorted(Comparator.comparing(y -> show%d(y)))".formatted(item.number)
                        : "");
        String change = isInPlace ? "" : holder.order == Order.NONE ? "v.remove(x);" : REMOVE_AT;
        String touch = """
            if (r.nextInt(3) > 0 || v.isEmpty()) { v.add(%s make%d(r)); return v; }
            int at = r.nextInt(v.size());
            %s x = %s.toList().get(at);
            if (x != null) { %s %s(touch%2$d(x, r)); }
            return v;
            """.formatted(
                        takesNull ? "r.nextInt(4) == 0 ? null :" : "",
                        item.number,
                        item.type,
                        items,
                        change,
                        isInPlace ? "List.of" : "v.add");
        return add(
                type,
                false,
                declared.equals("List") && item.hasEquals,
                isFirstField ? "return null;" : make,
                touch,
                "\"\" + %s.map(x -> x == null ? null : show%d(x)).toList()".formatted(items, item.number));
    }

    private Shape add(String type, boolean isComparable, boolean hasEquals, String make, String touch, String show) {
        members.append("""
            static %1$s make%2$d(Random r) { %3$s }
            static %1$s touch%2$d(%1$s v, Random r) { %4$s }
            static String show%2$d(%1$s v) { return %5$s; }
            """.formatted(type, shapes, make, touch, show));
        return new Shape(shapes++, type, isComparable, hasEquals);
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}

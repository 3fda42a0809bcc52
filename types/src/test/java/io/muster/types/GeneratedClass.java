package io.muster.types;

import java.util.List;
import java.util.Random;

/**
 * The source of a class with random fields. Its method {@code go(seed)} changes them at random, and shows all that Java
 * promises of them: contents, order, classes and whether they can be changed. A lawful class does only what the manual
 * allows, so none of its calls may be refused. Any other now and then makes a view, shares an item or breaks an order.
 */
final class GeneratedClass {
    static final String SHARED = """
        enum Tone { LOW, MID, HIGH }
        record Job(long due, List<String> tags) implements Comparable<Job> {
            Job { tags = List.copyOf(tags); }
            public int compareTo(Job o) { return Long.compare(due, o.due); }
        }
        record Lot(long[] due, List<String> tags) implements Comparable<Lot> {
            Lot { if (tags.isEmpty()) throw new IllegalArgumentException("no tags"); }
            public int compareTo(Lot o) { return Long.compare(due[0], o.due[0]); }
            public String toString() { return due[0] + "" + tags; }
        }
        class Any {
            static Object make(Random r) {
                int n = r.nextInt(2);
                return switch (r.nextInt(12)) {
                    case 0 -> (Object) n;
                    case 1 -> (Object) (long) n;
                    case 2 -> (Object) (short) n;
                    case 3 -> (Object) (byte) n;
                    case 4 -> (Object) (n + 0.1f);
                    case 5 -> (Object) (n + 0.1);
                    case 6 -> new ArrayList<>(List.of(make(r), make(r)));
                    case 7 -> new TreeMap<>(Map.of("m", make(r), "z", make(r)));
                    case 8 -> new LinkedHashMap<>(Map.of("z", make(r)));
                    case 9 -> List.of(make(r));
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
                if (v instanceof List<?> l) return kind(l) + l.stream().map(Any::show).toList();
                if (v instanceof Map<?, ?> m) return kind(m) + m.keySet() + show(new ArrayList<>(m.values()));
                return v.getClass().getSimpleName() + v;
            }
            static String kind(Object v) {
                try {
                    if (v instanceof Map<?, ?> m) m.putAll(Map.of()); else ((Collection<?>) v).addAll(List.of());
                    return v instanceof HashSet ? "HashSet" : v.getClass().getSimpleName();
                } catch (UnsupportedOperationException e) {
                    return "fixed";
                }
            }
        }
        """;

    /** Its methods are {@code make}, {@code touch} and {@code show}, each followed by its number. */
    private record Shape(int number, String type, boolean isComparable, boolean canChange) {}

    private enum Order {
        NONE,
        GIVEN,
        SORTED
    }

    /** A fixed one is made from an {@code ArrayList} called {@code all}. */
    private record Holder(String declared, String made, Order order, boolean isFixed) {
        boolean isSet() {
            return declared.equals("Set");
        }
    }

    private static final List<Holder> HOLDERS = List.of(
            new Holder("List", "new ArrayList<>()", Order.GIVEN, false),
            new Holder("List", "new LinkedList<>()", Order.GIVEN, false),
            new Holder("Queue", "new LinkedList<>()", Order.GIVEN, false),
            new Holder("Deque", "new ArrayDeque<>()", Order.GIVEN, false),
            new Holder("Queue", "new PriorityQueue<>(%s)", Order.SORTED, false),
            new Holder("Set", "new HashSet<>()", Order.NONE, false),
            new Holder("Set", "new LinkedHashSet<>()", Order.GIVEN, false),
            new Holder("Set", "new TreeSet<>(%s)", Order.SORTED, false),
            new Holder("List", "List.copyOf(all)", Order.GIVEN, true),
            new Holder("List", "all.stream().toList()", Order.GIVEN, true),
            new Holder("Set", "Set.copyOf(all)", Order.NONE, true));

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
        Shape first = collection(2);
        Shape second = shape(3);
        source = """
            @SharedType("%1$s") interface I%1$s { String go(long seed); }
            @SuppressWarnings("unchecked") class C%1$s implements I%1$s {
                %2$s
                %3$s a = make%4$d(new Random(1));
                %5$s b = make%6$d(new Random(1)), c = make%6$d(new Random(2));
                public String go(long seed) {
                    Random r = new Random(seed);
                    for (int i = 0; i < 3; i++) switch (r.nextInt(13)) {
                        case 0 -> c = %7$s;
                        case 1, 2 -> c = touch%6$d(c, r);
                        case 3, 4, 5, 6, 7 -> b = touch%6$d(b, r);
                        default -> a = touch%4$d(a, r);
                    }
                    return show%4$d(a) + " " + show%6$d(b) + " " + show%6$d(c) + %8$s;
                }
            }
            """.formatted(
                        name,
                        members,
                        first.type,
                        first.number,
                        second.type,
                        second.number,
                        isLawful && second.canChange ? "make%d(r)".formatted(second.number) : "b",
                        isLawful ? "0" : "(r.nextInt(4) == 0 && (Object) b == c)");
    }

    private Shape shape(int depth) {
        return switch (depth == 0 ? 3 : random.nextInt(6)) {
            case 0, 5 -> map(depth);
            case 1 -> record(depth);
            case 2, 4 -> collection(depth);
            default -> leaf();
        };
    }

    private Shape leaf() {
        return switch (random.nextInt(9)) {
            case 0, 1 -> value("Long", "r.nextLong(6)");
            case 2 -> oneOf(true, false) ? value("Integer", "r.nextInt(6)") : value("Double", "r.nextInt(6) / 3.0");
            case 3 -> value("String", "\"s\" + r.nextInt(6)");
            case 4 -> value("Tone", "Tone.values()[r.nextInt(3)]");
            case 5 -> value("Job", "new Job(r.nextInt(6), List.of(\"t\" + r.nextInt(2)))");
            case 6, 7 -> add("Object", false, true, "return Any.make(r);", "return Any.touch(v, r);", "Any.show(v)");
            default ->
                add(
                        "Lot",
                        true,
                        true,
                        "return new Lot(new long[] {r.nextInt(9)}, new ArrayList<>(List.of(\"a\", \"b\")));",
                        "v.due()[0] = r.nextInt(9); " + oddly("v.tags().removeLast();") + " return v;",
                        "\"\" + v");
        };
    }

    private Shape value(String type, String make) {
        return add(type, true, false, "return " + make + ";", "return " + make + ";", "\"\" + v");
    }

    private Shape record(int depth) {
        Shape inner = shape(depth - 1);
        String type = "R" + shapes;
        String check = oneOf("", type + " { Objects.requireNonNull(inner); }");
        members.append("record %s(%s inner, int n) { %s }\n".formatted(type, inner.type, check));
        return add(
                type,
                false,
                inner.canChange,
                "return new %s(make%d(r), r.nextInt(2));".formatted(type, inner.number),
                "return new %s(touch%d(v.inner(), r), v.n());".formatted(type, inner.number),
                "v.n() + \":\" + show%d(v.inner())".formatted(inner.number));
    }

    private Shape map(int depth) {
        Shape inner = shape(depth - 1);
        String empty = oneOf(
                "new HashMap<>()",
                "new LinkedHashMap<>()",
                "new TreeMap<>()",
                "new TreeMap<>(Comparator.reverseOrder())",
                "Map.of()");
        boolean isFixed = empty.equals("Map.of()");
        String odd = oneOf(
                "return Collections.synchronizedMap(v);",
                "var lru = new LinkedHashMap<Integer, %s>(4, 1, true); lru.putAll(new TreeMap<>(v)); return lru;"
                        .formatted(inner.type),
                "if (v.containsKey(9)) v.put(10, v.get(9));");
        String touch = """
            %s %s
            int key = 8 + r.nextInt(4);
            if (r.nextInt(5) == 0) v.remove(key); else v.compute(key, (k, old) -> old == null ? make%d(r) : touch%3$d(old, r));
            return %s;
            """.formatted(
                isFixed ? "v = new HashMap<>(v);" : "", oddly(odd), inner.number, isFixed ? "Map.copyOf(v)" : "v");
        return add(
                "Map<Integer, %s>".formatted(inner.type),
                false,
                !isFixed || inner.canChange,
                "return " + empty + ";",
                touch,
                "Any.kind(v) + %s.entrySet().stream().map(e -> e.getKey() + \"=\" + show%d(e.getValue())).toList()"
                        .formatted(isFixed || empty.startsWith("new Hash") ? "new TreeMap<>(v)" : "v", inner.number));
    }

    private Shape collection(int depth) {
        Holder holder = HOLDERS.get(random.nextInt(HOLDERS.size()));
        Shape item = holder.order == Order.SORTED ? leaf() : shape(depth - 1);
        while ((holder.order == Order.SORTED && !item.isComparable) || (isLawful && holder.isSet() && item.canChange)) {
            item = leaf();
        }
        String made = holder.made.formatted(oneOf("", "Comparator.<%s>reverseOrder()".formatted(item.type)));
        if (item.type.equals("Tone") && made.equals("new TreeSet<>()")) {
            made = "EnumSet.noneOf(Tone.class)";
        }
        String declared = oneOf(holder.declared, holder.declared, "Collection");
        String items = "v.stream()"
                + (holder.order == Order.NONE
                        ? ".sorted(Comparator.comparing(y -> show%d(y)))".formatted(item.number)
                        : "");
        String list = "List<%s> all = new ArrayList<>".formatted(item.type);
        String touch = holder.isFixed
                ? "%s(%s.toList()); all.add(make%d(r)); if (all.size() > 3) all.removeFirst(); return %s;"
                        .formatted(list, items, item.number, made)
                : touchInPlace(holder, declared, item, items);
        return add(
                declared + "<" + item.type + ">",
                false,
                !holder.isFixed || item.canChange,
                "%s(); return %s;".formatted(list, made),
                touch,
                "Any.kind(v) + %s.map(x -> x == null ? null : show%d(x)).toList()".formatted(items, item.number));
    }

    private String touchInPlace(Holder holder, String declared, Shape item, String items) {
        String view = switch (declared) {
            case "List" -> oneOf("v.reversed()", "v.subList(0, 1)");
            case "Set" ->
                "v instanceof TreeSet<%s> t ? t.descendingSet() : Collections.synchronizedSet(v)".formatted(item.type);
            case "Deque" -> "v.reversed()";
            case "Queue" -> "Collections.asLifoQueue(new LinkedList<>(v))";
            default -> "Collections.unmodifiableCollection(v)";
        };
        return """
            if (r.nextInt(3) > 0 || v.isEmpty()) { v.add(%s make%d(r)); return v; }
            int at = r.nextInt(v.size());
            %s x = %s.toList().get(at);
            if (x != null) { %s %s v.add(touch%2$d(x, r)); }
            return v;
            """.formatted(
                        holder.made.contains("LinkedList") ? "r.nextInt(4) == 0 ? null :" : "",
                        item.number,
                        item.type,
                        items,
                        oddly(oneOf(
                                "return " + view + ";",
                                "v.add(x); return v;",
                                "touch%d(x, r); return v;".formatted(item.number))),
                        holder.order == Order.NONE ? "v.remove(x);" : REMOVE_AT);
    }

    /** What an unlawful class does now and then. */
    private String oddly(String statements) {
        return isLawful ? "" : "if (r.nextInt(4) == 0) { " + statements + " }";
    }

    private Shape add(String type, boolean isComparable, boolean canChange, String make, String touch, String show) {
        members.append("""
            static %1$s make%2$d(Random r) { %3$s }
            static %1$s touch%2$d(%1$s v, Random r) { %4$s }
            static String show%2$d(%1$s v) { return %5$s; }
            """.formatted(type, shapes, make, touch, show));
        return new Shape(shapes++, type, isComparable, canChange);
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}

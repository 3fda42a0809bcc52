import io.muster.client.types.*;
import java.util.*;

@SharedType("ranked") interface Ranked { void fill(); @ReadOnly String show(); }

/** It has a comparator, a view, and a record that its constructor changes. */
class Ranking implements Ranked {
    record Score(long points) { Score { points = Math.max(points, 0); } }

    Set<Long> best = new TreeSet<>(Comparator.comparing(x -> -x));
    Collection<Long> view;
    Score score;

    public void fill() { best.addAll(List.of(1L, 3L, 2L)); view = Collections.unmodifiableCollection(best); score = new Score(7); }
    public String show() { return best + " " + view + " " + score.points(); }
}

@SharedType("ordinary") interface Ordinary { String add(long n); }

/** It keeps the rules. */
class Containers implements Ordinary {
    enum Tone { LOW, MID, HIGH }
    record Pair(List<Long> both) { Pair { both = List.copyOf(both); } }

    Map<Long, Long> counts = new HashMap<>();
    Set<Long> falling = new TreeSet<>(Comparator.reverseOrder());
    Set<Tone> tones = EnumSet.noneOf(Tone.class);
    Set<List<Long>> lists = new LinkedHashSet<>();
    Queue<Long> least = new PriorityQueue<>();
    List<Pair> pairs = new ArrayList<>();

    public String add(long n) {
        counts.merge(n, 1L, Long::sum);
        falling.add(n);
        tones.add(Tone.values()[(int) n % 3]);
        lists.add(List.of(n));
        least.add(n);
        pairs.add(new Pair(List.of(n, n)));
        return new TreeMap<>(counts) + " " + falling + tones + lists + least.peek() + " " + pairs.size();
    }
}

@SharedType("line") interface Line { String join(String name); }

class FirstCome implements Line {
    Map<String, Long> waiting = new LinkedHashMap<>();

    public String join(String name) { waiting.put(name, 1L); return waiting.keySet().toString(); }
}

package io.muster.objects.vectors;

import io.muster.protocol.Block;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.ElementType;
import io.muster.protocol.Limits;
import io.muster.protocol.PackedArray;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * How often each element of a sum of integers has wrapped upwards, less downwards. Only those for which that is not zero take
 * room, and equal carries are held and saved alike. Immutable.
 */
public final class Carries {
    public static final Carries NONE = new Carries(new TreeMap<>());

    /** The elements that are packed together. No block lies across two such spans. */
    private static final int SPAN = 1 << 16;

    /** By their first elements. None is empty. */
    private final NavigableMap<Integer, Term> spans;

    private Carries(NavigableMap<Integer, Term> spans) {
        this.spans = spans;
    }

    /** Reads what formats 3 to 5 saved, which is a long for every element. */
    public static Carries readDense(ByteReader in) {
        Carries carries = NONE;
        int length = in.count();
        for (int first = 0; first < length; first += SPAN) {
            long[] turns = new long[Math.min(SPAN, length - first)];
            Arrays.setAll(turns, place -> in.i64());
            carries = carries.plus(first, IntStream.range(0, turns.length).toArray(), turns);
        }
        return carries;
    }

    /** After some integers of one block are added to those that are held. Their places rise, and count from {@code first}. */
    Carries afterAdding(ElementType type, int first, int[] places, long[] held, long[] added) {
        long[] turns = new long[held.length];
        Arrays.setAll(turns, i -> carryOf(held[i], added[i], type));
        return plus(first, places, turns);
    }

    /** The first element whose sum does not fit its type, or -1. */
    public int firstOverflow() {
        return spans.isEmpty()
                ? -1
                : spans.firstKey() + spans.firstEntry().getValue().block().places()[0];
    }

    /** The same on every replica. */
    public long bytes() {
        return spans.isEmpty()
                ? 0
                : spans.values().stream().mapToLong(Term::weight).sum();
    }

    /** At least one. */
    public int pieces() {
        return spans.isEmpty() ? 1 : spans.lastKey() / SPAN + 1;
    }

    public void writePiece(ByteWriter out, int piece) {
        spanFrom(piece * SPAN).array().writeTo(out.varint(piece));
    }

    public Carries withPiece(ByteReader in) {
        return with(in.upTo(Limits.MAX_NARROW_ARRAY_LENGTH / SPAN) * SPAN, Term.of(null, 0, PackedArray.read(in), 0));
    }

    /** Narrower elements are held in longs, which do not wrap. */
    private static long carryOf(long held, long added, ElementType type) {
        long sum = held + added;
        if (type == ElementType.INT32) {
            return ((sum - (int) sum) - (held - (int) held)) >> Integer.SIZE;
        }
        return ((held ^ sum) & (added ^ sum)) < 0 ? Long.signum(added) : 0;
    }

    private Carries plus(int first, int[] places, long[] turns) {
        if (Arrays.stream(turns).allMatch(turn -> turn == 0)) {
            return this;
        }
        int offset = first % SPAN;
        Block old = spanFrom(first - offset).block();
        int[] oldPlaces = old.places();
        long[] oldTurns = old.longs();
        int[] allPlaces = new int[old.count() + turns.length];
        long[] allTurns = new long[allPlaces.length];
        int count = 0;
        for (int i = 0, j = 0; i < old.count() || j < turns.length; count++) {
            int oldPlace = i < old.count() ? oldPlaces[i] : SPAN;
            int newPlace = j < turns.length ? offset + places[j] : SPAN;
            allPlaces[count] = Math.min(oldPlace, newPlace);
            allTurns[count] = (oldPlace <= newPlace ? oldTurns[i++] : 0) + (newPlace <= oldPlace ? turns[j++] : 0);
        }
        return with(first - offset, Term.ofIntegers(ElementType.INT64, SPAN, allPlaces, allTurns, count));
    }

    private Term spanFrom(int first) {
        return spans.getOrDefault(first, Term.zeros(null));
    }

    private Carries with(int first, Term span) {
        TreeMap<Integer, Term> changed = new TreeMap<>(spans);
        changed.compute(first, (same, old) -> span.count() == 0 ? null : span.copy());
        return new Carries(changed);
    }
}

package io.muster.objects.vectors;

/** How an object takes in a total, and the room that it must first reserve beyond eight bytes an element. */
public interface Sums {
    Sums EXACT = new Sums() {};

    default long roomToStart(Total total) {
        return total.roomToStart();
    }

    default long roomToMerge(Total total, Accumulator into) {
        return total.roomToMergeInto(into);
    }

    default long roomToStartKey(Total total) {
        return roomToStart(total);
    }

    default long roomToMergeKey(Total total, Accumulator into) {
        return roomToMerge(total, into);
    }

    default void merge(Total total, Accumulator into) {
        total.mergeInto(into);
    }
}

package io.muster.state.namespace;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Counts pairs of a key's fingerprint and a number, in at most 24 bytes each. Its tables hold no pointers, which the collector would
 * have to follow, and are short, so that little is held twice while one is resized.
 */
final class KeyCounts {
    private static final int MEAN_TABLE_LIMIT = 4096;

    private Table[] tables = {new Table()};
    private long size;

    /** A pair whose count falls to 0 is forgotten. */
    void change(long key, int number, int by) {
        size += tableOf(key).change(key, number, by);
        if (size > (long) MEAN_TABLE_LIMIT * tables.length) {
            spreadOver(2 * tables.length);
        } else if (tables.length > 1 && size < (long) MEAN_TABLE_LIMIT / 8 * tables.length) {
            spreadOver(tables.length / 2);
        }
    }

    void forEachNumber(long key, IntConsumer visitor) {
        Table table = tableOf(key);
        for (int at = table.homeOf(key); table.isTaken(at); at = table.next(at)) {
            if (table.keyAt(at) == key) {
                visitor.accept(table.numberAt(at));
            }
        }
    }

    private Table tableOf(long key) {
        return tables[(int) key & (tables.length - 1)];
    }

    private void spreadOver(int count) {
        Table[] old = tables;
        tables = new Table[count];
        Arrays.setAll(tables, _ -> new Table());
        for (int i = 0; i < old.length; i++) {
            Table from = old[i];
            old[i] = new Table();
            // Keys come in the order of their places, and would all crowd the start of a table that had yet to grow.
            for (int to = i % count; to < count; to += old.length) {
                tables[to].resize(tables[to].size + from.size);
            }
            for (int at = 0; at < from.capacity(); at++) {
                if (from.isTaken(at)) {
                    tableOf(from.keyAt(at)).insert(from.keyAt(at), from.slots[2 * at + 1]);
                }
            }
            for (int to = i % count; to < count; to += old.length) {
                tables[to].resize(tables[to].size);
            }
        }
    }

    /** Probes linearly, and is kept between two thirds and five sixths full. A slot is a key, and then its number and count. */
    private static final class Table {
        private static final int SPARE_SLOTS = 2;

        long[] slots = new long[2 * SPARE_SLOTS];
        int size;

        /** Returns by how many pairs it has grown. */
        int change(long key, int number, int by) {
            int before = size;
            int at = homeOf(key);
            while (isTaken(at) && (keyAt(at) != key || numberAt(at) != number)) {
                at = next(at);
            }
            if (!isTaken(at)) {
                insert(key, (long) number << Integer.SIZE | by);
            } else if ((int) (slots[2 * at + 1] += by) == 0) {
                remove(at);
            }
            if (6 * size >= 5 * capacity() || 2 * (capacity() - SPARE_SLOTS) > 3 * size) {
                resize(size);
            }
            return size - before;
        }

        void insert(long key, long numberAndCount) {
            int at = homeOf(key);
            while (isTaken(at)) {
                at = next(at);
            }
            slots[2 * at] = key;
            slots[2 * at + 1] = numberAndCount;
            size++;
        }

        /** Moves back each later pair whose search would otherwise end at the gap. */
        private void remove(int place) {
            int gap = place;
            for (int at = next(gap); isTaken(at); at = next(at)) {
                if (distance(homeOf(keyAt(at)), at) >= distance(gap, at)) {
                    System.arraycopy(slots, 2 * at, slots, 2 * gap, 2);
                    gap = at;
                }
            }
            slots[2 * gap + 1] = 0;
            size--;
        }

        void resize(int pairs) {
            long[] old = slots;
            slots = new long[2 * (pairs + pairs / 3 + SPARE_SLOTS)];
            size = 0;
            for (int i = 0; i < old.length; i += 2) {
                if (old[i + 1] != 0) {
                    insert(old[i], old[i + 1]);
                }
            }
        }

        int capacity() {
            return slots.length / 2;
        }

        int homeOf(long key) {
            return (int) Math.unsignedMultiplyHigh(key, capacity());
        }

        int next(int at) {
            return at + 1 == capacity() ? 0 : at + 1;
        }

        private int distance(int from, int to) {
            return to >= from ? to - from : to - from + capacity();
        }

        boolean isTaken(int at) {
            return slots[2 * at + 1] != 0;
        }

        long keyAt(int at) {
            return slots[2 * at];
        }

        int numberAt(int at) {
            return (int) (slots[2 * at + 1] >> Integer.SIZE);
        }
    }
}

package io.muster.objects.map;

import io.muster.objects.values.Key;
import io.muster.protocol.LittleEndian;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree, or any subtree of one. A node packs its keys into one array, so a small map is a single node and two
 * arrays, and a large one grows a node at a time, with nothing to rehash.
 */
final class KeyTree {
    /** With keys of at most 1,024 bytes, offsets fit 16 bits. */
    private static final int MAX_ENTRIES = 32;

    /** With fewer, a node would take more heap than its entries are counted as. */
    private static final int MIN_ENTRIES = 12;

    private static final int FEW_VALUES = 4;
    private static final byte[] NO_KEYS = {};
    private static final Object[] NO_VALUES = {};

    /** Where each key ends, in two bytes counted from the end of this table; then the keys. */
    private byte[] keys = NO_KEYS;

    /** In a branch: subtrees, each from its key up to the next. The first also holds everything lower. */
    private Object[] values = NO_VALUES;

    private boolean branch;

    interface Visitor {
        /** Returns false to stop. The key stays valid. */
        boolean visit(Key key, Object value);
    }

    /** Finds rising keys. Most are next to the one before, and take one comparison. */
    final class Cursor {
        private KeyTree leaf = KeyTree.this;

        /** In the leaf, the first key above the last that was sought. */
        private int next = Integer.MAX_VALUE;

        @Nullable
        Object seek(byte[] bytes, int from, int to) {
            int order = next < leaf.values.length ? leaf.compareAt(next, bytes, from, to) : -1;
            int index = order == 0 ? next : ~next;
            if (order < 0) {
                leaf = leafOf(bytes, from, to);
                index = leaf.search(bytes, from, to, 0);
            }
            next = index < 0 ? ~index : index + 1;
            return index < 0 ? null : leaf.values[index];
        }

        /** Replaces the value that was just found. */
        void set(Object value) {
            leaf.values[next - 1] = value;
        }

        /** A key has been added or removed. */
        void reset() {
            next = Integer.MAX_VALUE;
        }
    }

    @Nullable
    Object get(byte[] bytes, int from, int to) {
        KeyTree leaf = leafOf(bytes, from, to);
        int index = leaf.search(bytes, from, to, 0);
        return index < 0 ? null : leaf.values[index];
    }

    private KeyTree leafOf(byte[] bytes, int from, int to) {
        KeyTree node = this;
        while (node.branch) {
            node = node.child(node.childIndex(bytes, from, to));
        }
        return node;
    }

    /** Loads this node, then its arrays, then its values if they are few. */
    long touch(int depth) {
        if (depth == 0) {
            return branch ? 1 : 0;
        }
        long sum = (long) keys.length + values.length;
        if (depth > 1 && values.length <= FEW_VALUES) {
            for (Object value : values) {
                sum += value instanceof long[] longs && longs.length > 0
                        ? longs[longs.length / 2] + longs[longs.length - 1]
                        : 0;
            }
        }
        return sum;
    }

    /** Returns the value that was there. */
    @Nullable
    Object put(Key key, Object value) {
        Object old = putBelow(key, value);
        if (values.length > MAX_ENTRIES) {
            KeyTree lower = new KeyTree();
            lower.become(this);
            become(new KeyTree());
            branch = true;
            insert(0, lower.keyAt(0), lower);
            splitChild(0);
        }
        return old;
    }

    /** Returns the value that was there. */
    @Nullable
    Object remove(Key key) {
        Object old = removeBelow(key);
        while (branch && values.length == 1) {
            become(child(0));
        }
        return old;
    }

    /** Visits in order the keys above {@code after}, or all if it is null. Returns false if the visitor stopped it. */
    boolean scan(@Nullable Key after, Visitor visitor) {
        if (branch) {
            int first = after == null ? 0 : childIndex(after);
            for (int i = first; i < values.length; i++) {
                if (!child(i).scan(i == first ? after : null, visitor)) {
                    return false;
                }
            }
            return true;
        }
        int found = after == null ? -1 : search(after);
        for (int i = found < 0 ? ~found : found + 1; i < values.length; i++) {
            if (!visitor.visit(keyAt(i), values[i])) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Object putBelow(Key key, Object value) {
        if (branch) {
            int index = childIndex(key);
            Object old = child(index).putBelow(key, value);
            if (child(index).values.length > MAX_ENTRIES) {
                splitChild(index);
            }
            return old;
        }
        int index = search(key);
        if (index < 0) {
            insert(~index, key, value);
            return null;
        }
        Object old = values[index];
        values[index] = value;
        return old;
    }

    private @Nullable Object removeBelow(Key key) {
        int index = branch ? childIndex(key) : search(key);
        if (index < 0) {
            return null;
        }
        Object old = branch ? child(index).removeBelow(key) : values[index];
        if (!branch) {
            cut(index, index + 1);
        } else if (child(index).values.length < MIN_ENTRIES) {
            joinWithNext(Math.max(0, index - 1));
        }
        return old;
    }

    private void joinWithNext(int index) {
        KeyTree lower = child(index);
        lower.append(child(index + 1));
        cut(index + 1, index + 2);
        if (lower.values.length > MAX_ENTRIES) {
            splitChild(index);
        }
    }

    /** The first key of a branch that has a lower neighbour is the one by which its parent finds it, so it still parts the two. */
    private void append(KeyTree upper) {
        int before = values.length;
        int added = upper.values.length;
        int keyBytes = upper.startOf(added);
        int start = resize(before, before, added, keyBytes);
        System.arraycopy(upper.keys, 2 * added, keys, 2 * values.length + start, keyBytes);
        System.arraycopy(upper.values, 0, values, before, added);
        for (int i = 0; i < added; i++) {
            LittleEndian.putShort(keys, 2 * (before + i), (short) (start + upper.startOf(i + 1)));
        }
    }

    int countNodes() {
        return 1
                + (branch
                        ? IntStream.range(0, values.length)
                                .map(i -> child(i).countNodes())
                                .sum()
                        : 0);
    }

    private void splitChild(int index) {
        KeyTree lower = child(index);
        KeyTree upper = new KeyTree();
        upper.become(lower);
        int half = lower.values.length / 2;
        lower.cut(half, lower.values.length);
        upper.cut(0, half);
        insert(index + 1, upper.keyAt(0), upper);
    }

    private void become(KeyTree other) {
        keys = other.keys;
        values = other.values;
        branch = other.branch;
    }

    private KeyTree child(int index) {
        return (KeyTree) values[index];
    }

    private int childIndex(Key key) {
        return childIndex(key.bytes(), key.from(), key.to());
    }

    private int childIndex(byte[] bytes, int from, int to) {
        int index = search(bytes, from, to, 1);
        return index < 0 ? ~index - 1 : index;
    }

    private int search(Key key) {
        return search(key.bytes(), key.from(), key.to(), 0);
    }

    /** The key's index from {@code low} up, or the complement of where it would go. */
    private int search(byte[] bytes, int from, int to, int low) {
        int high = values.length - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = compareAt(middle, bytes, from, to);
            if (order == 0) {
                return middle;
            }
            if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return ~low;
    }

    private int compareAt(int index, byte[] bytes, int from, int to) {
        int table = 2 * values.length;
        return Arrays.compareUnsigned(keys, table + startOf(index), table + startOf(index + 1), bytes, from, to);
    }

    private int startOf(int index) {
        return index == 0 ? 0 : LittleEndian.getShort(keys, 2 * index - 2) & 0xFFFF;
    }

    private Key keyAt(int index) {
        int table = 2 * values.length;
        return new Key(keys, table + startOf(index), table + startOf(index + 1));
    }

    private void insert(int index, Key key, Object value) {
        int start = resize(index, index, 1, key.length());
        System.arraycopy(key.bytes(), key.from(), keys, 2 * values.length + start, key.length());
        LittleEndian.putShort(keys, 2 * index, (short) (start + key.length()));
        values[index] = value;
    }

    private void cut(int from, int to) {
        resize(from, to, 0, 0);
    }

    /** Makes new arrays with blank entries in place of those from {@code from}, and returns where their keys start. */
    private int resize(int from, int to, int blanks, int blankBytes) {
        int oldCount = values.length;
        int count = oldCount - (to - from) + blanks;
        int start = startOf(from);
        int end = startOf(to);
        int tailBytes = startOf(oldCount) - end;
        byte[] newKeys = new byte[2 * count + start + blankBytes + tailBytes];
        System.arraycopy(keys, 0, newKeys, 0, 2 * from);
        for (int i = to; i < oldCount; i++) {
            int movedEnd = startOf(i + 1) - end + start + blankBytes;
            LittleEndian.putShort(newKeys, 2 * (i - to + from + blanks), (short) movedEnd);
        }
        System.arraycopy(keys, 2 * oldCount, newKeys, 2 * count, start);
        System.arraycopy(keys, 2 * oldCount + end, newKeys, newKeys.length - tailBytes, tailBytes);
        Object[] newValues = new Object[count];
        System.arraycopy(values, 0, newValues, 0, from);
        System.arraycopy(values, to, newValues, from + blanks, oldCount - to);
        keys = newKeys;
        values = newValues;
        return start;
    }
}

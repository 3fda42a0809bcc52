package io.muster.objects.core;

/** Parked calls in arrival order. Their numbers rise, so one is found by binary search. */
public final class Waiters {
    private static final long[] NONE = {};

    /** A withdrawn call stays in place as its complement until the next repacking. */
    private long[] numbers = NONE;

    private int head;
    private int end;
    private int size;

    public int size() {
        return size;
    }

    public long bytes() {
        return 48 + (long) Long.BYTES * numbers.length;
    }

    public void add(long waiter) {
        if (end == numbers.length) {
            repack();
        }
        numbers[end++] = waiter;
        size++;
    }

    /** Adds so many consecutive numbers. */
    public void add(long first, int count) {
        for (int i = 0; i < count; i++) {
            add(first + i);
        }
    }

    public boolean remove(long waiter) {
        int low = head;
        int high = end - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (numbers[middle] == waiter) {
                numbers[middle] = ~waiter;
                countRemoval();
                return true;
            }
            if (Math.max(numbers[middle], ~numbers[middle]) < waiter) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return false;
    }

    public long removeFirst() {
        while (numbers[head] < 0) {
            head++;
        }
        long first = numbers[head++];
        countRemoval();
        return first;
    }

    public void wakeEach(byte[] result, Context context) {
        for (long waiter : toArray()) {
            context.wake(waiter, result);
        }
    }

    public void clear() {
        numbers = NONE;
        head = end = size = 0;
    }

    public long[] toArray() {
        return copyInto(new long[size]);
    }

    private void countRemoval() {
        if (--size < numbers.length / 8) {
            repack();
        }
    }

    private void repack() {
        numbers = copyInto(new long[2 * size + 4]);
        head = 0;
        end = size;
    }

    private long[] copyInto(long[] target) {
        for (int i = head, at = 0; i < end; i++) {
            if (numbers[i] >= 0) {
                target[at++] = numbers[i];
            }
        }
        return target;
    }
}

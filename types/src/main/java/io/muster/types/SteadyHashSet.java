package io.muster.types;

import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Spliterator;
import java.util.Spliterators;
import org.jspecify.annotations.Nullable;

/**
 * A hash set whose items' hash codes differ between JVMs, and which has one order on all of them. It claims no order, so that
 * each save sorts it again.
 */
final class SteadyHashSet extends HashSet<@Nullable Object> {
    private static final long serialVersionUID = 1L;

    private final LinkedHashSet<@Nullable Object> items;

    SteadyHashSet(Collection<?> items) {
        this.items = new LinkedHashSet<>(items);
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
        return items.iterator();
    }

    @Override
    public Spliterator<@Nullable Object> spliterator() {
        return Spliterators.spliterator(this, Spliterator.DISTINCT);
    }

    @Override
    public int size() {
        return items.size();
    }

    @Override
    public boolean isEmpty() {
        return items.isEmpty();
    }

    @Override
    public boolean contains(@Nullable Object item) {
        return items.contains(item);
    }

    @Override
    public boolean add(@Nullable Object item) {
        return items.add(item);
    }

    @Override
    public boolean remove(@Nullable Object item) {
        return items.remove(item);
    }

    @Override
    public void clear() {
        items.clear();
    }

    @Override
    public @Nullable Object[] toArray() {
        return items.toArray();
    }

    @Override
    public <T> T[] toArray(T[] array) {
        return items.toArray(array);
    }

    @Override
    public Object clone() {
        return new SteadyHashSet(items);
    }
}

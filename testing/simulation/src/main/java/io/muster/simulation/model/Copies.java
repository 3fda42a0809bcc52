package io.muster.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Changed copies of the small collections that models hold. */
final class Copies {
    private Copies() {}

    static <T> SortedSet<T> with(SortedSet<T> set, T element) {
        SortedSet<T> copy = new TreeSet<>(set);
        copy.add(element);
        return copy;
    }

    static <T> SortedSet<T> without(SortedSet<T> set, T element) {
        SortedSet<T> copy = new TreeSet<>(set);
        copy.remove(element);
        return copy;
    }

    static <K, V> SortedMap<K, V> with(SortedMap<K, V> map, K key, V value) {
        SortedMap<K, V> copy = new TreeMap<>(map);
        copy.put(key, value);
        return copy;
    }

    static <K, V> SortedMap<K, V> without(SortedMap<K, V> map, K key) {
        SortedMap<K, V> copy = new TreeMap<>(map);
        copy.remove(key);
        return copy;
    }

    static <T> List<T> with(List<T> list, T element) {
        List<T> copy = new ArrayList<>(list);
        copy.add(element);
        return copy;
    }

    static <T> List<T> without(List<T> list, T element) {
        List<T> copy = new ArrayList<>(list);
        copy.remove(element);
        return copy;
    }
}

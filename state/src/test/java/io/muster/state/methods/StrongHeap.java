package io.muster.state.methods;

import java.lang.ref.Reference;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.openjdk.jol.vm.VM;
import org.openjdk.jol.vm.VirtualMachine;

/** Measures what an object keeps alive. JOL's own walks follow weak references too, and a group has those for its caches. */
final class StrongHeap {
    private static final VirtualMachine JVM = VM.current();
    private static final Map<Class<?>, Long> SIZES = new ConcurrentHashMap<>();

    private static final ClassValue<long[]> POINTER_OFFSETS = new ClassValue<>() {
        @Override
        protected long[] computeValue(Class<?> type) {
            return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .filter(declaring -> declaring != Reference.class)
                    .flatMap(declaring -> Arrays.stream(declaring.getDeclaredFields()))
                    .filter(field -> !field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                    .mapToLong(JVM::fieldOffset)
                    .toArray();
        }
    };

    private StrongHeap() {}

    static long bytesOf(Object root) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> unvisited = new ArrayDeque<>();
        Consumer<Object> reach = object -> {
            if (object != null && !(object instanceof Class || object instanceof WeakHashMap) && seen.add(object)) {
                unvisited.push(object);
            }
        };
        long bytes = 0;
        for (reach.accept(root); !unvisited.isEmpty(); ) {
            Object object = unvisited.pop();
            Class<?> type = object.getClass();
            bytes += type.isArray() ? JVM.sizeOf(object) : SIZES.computeIfAbsent(type, _ -> JVM.sizeOf(object));
            if (object instanceof Object[] elements) {
                Arrays.asList(elements).forEach(reach);
            }
            for (long offset : POINTER_OFFSETS.get(type)) {
                reach.accept(JVM.getObject(object, offset));
            }
        }
        return bytes;
    }
}

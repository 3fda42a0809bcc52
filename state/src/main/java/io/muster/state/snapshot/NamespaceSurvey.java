package io.muster.state.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.protocol.ByteReader;
import io.muster.state.core.GroupClocks;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/** Reads through every group's snapshot, for what a restore of one namespace must know before it begins. */
public final class NamespaceSurvey {
    private final String registryType;
    private final BiConsumer<ByteReader, Long> registryReader;
    private final Map<String, SavedType> deployed = new HashMap<>();
    private final Map<Long, Map<String, Long>> countsByType = new HashMap<>();

    public record SavedType(long version, ByteBuffer jar) {}

    /** The reader gets the saved state of the directory's object of that type, and its group's time. */
    public NamespaceSurvey(String registryType, BiConsumer<ByteReader, Long> registryReader) {
        this.registryType = registryType;
        this.registryReader = registryReader;
    }

    public Consumer<byte[]> readerOfGroup() {
        GroupNamespaces namespaces = new GroupNamespaces(new GroupClocks(1));
        return new SnapshotParser(namespaces, new SnapshotParser.Visitor() {
            private boolean isRegistry;

            @Override
            public void type(ByteReader saved) {
                deployed.merge(
                        saved.text(),
                        new SavedType(saved.varint(), ByteBuffer.wrap(saved.blob())),
                        BinaryOperator.maxBy(Comparator.comparingLong(SavedType::version)));
            }

            @Override
            public void object(long generation, ByteReader type, byte[] name, long key) {
                String typeName = new String(type.raw(type.remaining()), UTF_8);
                isRegistry = Slots.ofKey(key) == Slots.DIRECTORY && typeName.equals(registryType);
                countsByType.computeIfAbsent(generation, _ -> new HashMap<>()).merge(typeName, 1L, Long::sum);
            }

            @Override
            public void part(ByteReader part) {
                if (isRegistry) {
                    registryReader.accept(part, namespaces.clocks.now);
                }
            }
        })::add;
    }

    public long objectsOf(long generation) {
        return countsByType.getOrDefault(generation, Map.of()).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** The deployed types of its objects, at their newest versions. */
    public Map<String, SavedType> deployedTypesOf(long generation) {
        Map<String, SavedType> used = new TreeMap<>(deployed);
        used.keySet().retainAll(countsByType.getOrDefault(generation, Map.of()).keySet());
        return used;
    }
}

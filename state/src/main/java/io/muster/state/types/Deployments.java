package io.muster.state.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.state.core.SnapshotFormat;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A group's deployed types. Every change can be repeated, and can come late. */
public final class Deployments {
    static final int MAX_TYPES = 64;
    /** Every group keeps a jar for each type, and writes them all at the start of a snapshot. */
    private static final long MAX_BYTES = 8 << 20;

    /** A user's type that took one of these names keeps it, and hides the built-in one. */
    private static final Set<String> FREE_IN_VERSION_1 = Set.of("tasks", "allreduce");

    private final TypeTable types;
    private final Map<String, UserType> byName = new TreeMap<>();

    Deployments(TypeTable types) {
        this.types = types;
    }

    public boolean isEmpty() {
        return byName.isEmpty();
    }

    public Collection<UserType> all() {
        return byName.values();
    }

    public UserType named(String name) {
        return Objects.requireNonNull(byName.get(name));
    }

    /** Installs all the types of a jar, or throws {@link Refusal}. */
    public void deploy(long version, byte[] jar, Map<?, ?> methodsByType, boolean version1) {
        Map<String, UserType> offered = new TreeMap<>();
        methodsByType.forEach((key, listed) -> {
            String name = String.valueOf(key);
            byte[] encoded = name.getBytes(UTF_8);
            boolean taken = types.named(encoded, 0, encoded.length) != null
                    && !byName.containsKey(name)
                    && !(version1 && FREE_IN_VERSION_1.contains(name));
            if (taken || name.isEmpty() || name.charAt(0) == Operation.SYSTEM_PREFIX) {
                throw new Refusal(Status.BAD_ARGUMENT, "the name '" + name + "' is kept for a built-in type");
            }
            if (!(listed instanceof Map<?, ?> methods) || offered.size() == MAX_TYPES) {
                throw new Refusal(
                        Status.BAD_ARGUMENT, "a jar has up to " + MAX_TYPES + " types, each with its methods");
            }
            offered.put(name, UserType.of(name, version, jar, methods));
        });
        Map<String, UserType> after = new TreeMap<>(byName);
        after.putAll(offered);
        if (after.size() > MAX_TYPES
                || after.values().stream().mapToLong(type -> type.jar().length).sum() > MAX_BYTES) {
            throw new Refusal(
                    Status.TOO_LARGE,
                    "a cluster takes " + MAX_TYPES + " types and " + MAX_BYTES
                            + " bytes of jars, counted once for each type");
        }
        offered.values().forEach(this::install);
    }

    public void fence(String name, long version, String method) {
        UserType type = byName.get(name);
        if (type != null && type.version() == version) {
            install(type.fenced(method));
        }
    }

    public void install(UserType type) {
        UserType present = byName.get(type.name());
        if (present == null || type.supersedes(present)) {
            byName.put(type.name(), type);
            types.put(type);
        }
    }

    public List<Map<String, Object>> describe() {
        return all().stream()
                .map(type -> Map.<String, Object>of(
                        "name", type.name(),
                        "version", type.version(),
                        "jar", HexFormat.of().toHexDigits(type.hash()),
                        "methods", type.methods(),
                        "fenced", type.fencedFor()))
                .toList();
    }

    public void write(ByteWriter out) {
        all().forEach(type -> type.write(out.u8(SnapshotFormat.TYPE)));
    }
}

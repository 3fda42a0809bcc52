package io.muster.ext.deployed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
import io.muster.objects.values.Refusal;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.state.types.StoredType;
import io.muster.state.types.TypeTable;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A group's deployed types. Every change can be repeated, and can come late. */
final class Deployments {
    static final int MAX_TYPES = 64;
    /** Every group keeps a jar for each type, and writes them all at the start of a snapshot. */
    private static final long MAX_BYTES = 8 << 20;

    private final TypeTable types;

    Deployments(TypeTable types) {
        this.types = types;
    }

    boolean isEmpty() {
        return types.stored().isEmpty();
    }

    private static Stream<UserType> all(Map<String, StoredType> byName) {
        return byName.values().stream().map(UserType.class::cast);
    }

    UserType named(String name) {
        return (UserType) Objects.requireNonNull(types.stored().get(name));
    }

    /** Empty if there is no such type. */
    byte[] jarOf(String name) {
        return types.stored().get(name) instanceof UserType type ? type.jar() : new byte[0];
    }

    /**
     * Installs all the types of a jar, or throws {@link Refusal}.
     *
     * @param replaced for the group that puts deploys in order: the version that each type must have, or 0 for none
     */
    void deploy(long version, byte[] jar, Map<?, ?> methodsByType, @Nullable Map<?, ?> replaced, LogRules rules) {
        Map<String, UserType> offered = new TreeMap<>();
        methodsByType.forEach((key, listed) -> {
            String name = String.valueOf(key);
            byte[] encoded = name.getBytes(UTF_8);
            boolean taken = types.named(encoded, 0, encoded.length) != null
                    && !types.stored().containsKey(name)
                    && !rules.lacksType(name);
            if (taken || name.isEmpty() || name.charAt(0) == Operation.SYSTEM_PREFIX) {
                throw new Refusal(Status.BAD_ARGUMENT, "the name '" + name + "' is kept for a built-in type");
            }
            if (!(listed instanceof Map<?, ?> methods) || offered.size() == MAX_TYPES) {
                throw new Refusal(
                        Status.BAD_ARGUMENT, "a jar has up to " + MAX_TYPES + " types, each with its methods");
            }
            offered.put(name, UserType.of(name, version, jar, methods));
        });
        if (replaced != null) {
            offered.values().forEach(type -> requireSuccessor(type, replaced.get(type.name())));
        }
        Map<String, StoredType> after = new TreeMap<>(types.stored());
        after.putAll(offered);
        if (after.size() > MAX_TYPES
                || all(after).mapToLong(type -> type.jar().length).sum() > MAX_BYTES) {
            throw new Refusal(
                    Status.TOO_LARGE,
                    "a cluster takes " + MAX_TYPES + " types and " + MAX_BYTES
                            + " bytes of jars, counted once for each type");
        }
        offered.values().forEach(types::install);
    }

    private void requireSuccessor(UserType offered, @Nullable Object replacedVersion) {
        UserType present = (UserType) types.stored().get(offered.name());
        boolean repeats = present != null && present.version() == offered.version() && present.hash() == offered.hash();
        if (!repeats && !Long.valueOf(present == null ? 0 : present.version()).equals(replacedVersion)) {
            throw new Refusal(Status.FAILED, "another deploy of '" + offered.name() + "' came first");
        }
    }

    void fence(String name, long version, String method) {
        if (types.stored().get(name) instanceof UserType type && type.version() == version) {
            types.install(type.fenced(method));
        }
    }

    boolean waits(String name, String method) {
        String kind = types.stored().get(name) instanceof UserType type
                ? type.methods().get(method)
                : null;
        if (kind == null) {
            throw new Refusal(Status.NO_SUCH_METHOD, "type '" + name + "' has no method '" + method + "'");
        }
        return kind.equals("watches") || kind.equals("waits");
    }

    List<Map<String, Object>> describe() {
        return all(types.stored())
                .map(type -> Map.<String, Object>of(
                        "name", type.name(),
                        "version", type.version(),
                        "jar", HexFormat.of().toHexDigits(type.hash()),
                        "methods", type.methods(),
                        "fenced", type.fencedFor()))
                .toList();
    }
}

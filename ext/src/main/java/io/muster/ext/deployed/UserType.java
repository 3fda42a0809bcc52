package io.muster.ext.deployed;

import io.muster.objects.core.LiveObject;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Values;
import io.muster.state.core.Hashes;
import io.muster.state.types.StoredType;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of a deployed type. Its methods are listed beside the jar, so that no replicated decision depends on
 * loading it.
 *
 * @param methods each is {@code reads}, {@code watches}, {@code waits} or {@code changes}
 * @param fencedFor the method that was found not to be deterministic, or empty
 */
public record UserType(String name, long version, byte[] jar, long hash, Map<String, String> methods, String fencedFor)
        implements StoredType {
    static UserType of(String name, long version, byte[] jar, Map<?, ?> methods) {
        Map<String, String> sorted = new TreeMap<>();
        methods.forEach((method, kind) -> sorted.put(String.valueOf(method), String.valueOf(kind)));
        long hash = Hashes.of(jar, 0, jar.length);
        return new UserType(name, version, SharedJars.intern(jar, hash), hash, sorted, "");
    }

    public static UserType read(ByteReader in) {
        String name = in.text();
        long version = in.varint();
        byte[] jar = in.blob();
        if (!(Values.read(in) instanceof Map<?, ?> methods)) {
            throw new MalformedException("a deployed type has no methods");
        }
        return of(name, version, jar, methods).fenced(in.text());
    }

    @Override
    public void write(ByteWriter out) {
        Values.write(out.text(name).varint(version).blob(jar), methods);
        out.text(fencedFor);
    }

    @Override
    public @Nullable Effect effectOf(String method) {
        return switch (methods.get(method)) {
            case null -> null;
            case "reads" -> Effect.READS;
            case "watches", "waits" -> Effect.UPDATES;
            default -> Effect.GROWS;
        };
    }

    @Override
    public LiveObject create() {
        return new UserObject(name);
    }

    UserType fenced(String method) {
        return new UserType(name, version, jar, hash, methods, method);
    }

    boolean isFenced() {
        return !fencedFor.isEmpty();
    }

    String whyFenced() {
        return "type '" + name + "' is fenced off, as its method '" + fencedFor
                + "' is not deterministic: deploy a mended version";
    }

    /** Differs whenever a call could end differently. */
    public long stamp() {
        return Hashes.chain(hash, isFenced() ? ~version : version);
    }

    @Override
    public boolean supersedes(StoredType stored) {
        UserType other = (UserType) stored;
        if (version != other.version) {
            return version > other.version;
        }
        return hash != other.hash ? hash > other.hash : isFenced() && !other.isFenced();
    }
}

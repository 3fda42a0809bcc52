package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.types.Blocking;
import io.muster.client.types.ReadOnly;
import io.muster.client.types.SharedType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Builds a jar of types as a user would: for Java 17, against the client's jar alone. */
final class UserJars {
    static final String IMPORTS = """
            import io.muster.client.*;
            import io.muster.client.types.*;
            import java.util.*;
            import java.util.concurrent.*;
            """;

    /** The interface of {@link #ledger}, as a worker has it. */
    @SharedType("ledger")
    interface Ledger {
        long add(long amount);

        @ReadOnly
        long total();

        @Blocking
        @ReadOnly
        long awaitTotal(long least);
    }

    private UserJars() {}

    /** A jar of a type called {@code name}, whose {@code add} has this body. */
    static Path ledger(Path scratch, String name, String add) throws IOException {
        return build(scratch, "Ledger", """
                @SharedType("%s") public interface Ledger {
                    long add(long amount);
                    @ReadOnly long total();
                    @Blocking @ReadOnly long awaitTotal(long least);
                }
                class Book implements Ledger {
                    long total;
                    public long add(long amount) { %s }
                    public long total() { return total; }
                    public long awaitTotal(long least) { Guard.waitUntil(total >= least); return total; }
                }
                """.formatted(name, add));
    }

    static Path build(Path scratch, String publicType, String source) throws IOException {
        Path folder = Files.createTempDirectory(scratch, "type");
        Path file = Files.writeString(folder.resolve(publicType + ".java"), IMPORTS + source);
        Path classes = folder.resolve("classes");
        Path jar = folder.resolve("type.jar");
        try (Stream<Path> built = Files.list(Path.of("../../client/target"))) {
            Path client = built.filter(path -> path.toString().endsWith(".jar"))
                    .findFirst()
                    .orElseThrow();
            tool("javac", "--release", 17, "-cp", client, "-d", classes, file);
        }
        tool("jar", "cf", jar, "-C", classes, ".");
        return jar;
    }

    private static void tool(String name, Object... words) {
        String[] arguments = Stream.of(words).map(Object::toString).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}

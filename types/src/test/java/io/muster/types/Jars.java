package io.muster.types;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.types.Blocking;
import io.muster.client.types.ReadOnly;
import io.muster.client.types.SharedType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** Builds jars from source text, as a user's build would. */
final class Jars {
    private Jars() {}

    /** A jar of the type {@code probe}, with the methods of {@link Probe}, whose class has this body. */
    static byte[] probe(Path scratch, String body) throws IOException {
        return of(scratch, """
                @SharedType("probe") interface Face {
                    long poke(long n);
                    @ReadOnly long peek();
                    @Blocking long take(long n);
                }
                class Code implements Face {
                    long count;
                    public long peek() { return count; }
                    public long take(long n) { count -= n; Guard.waitUntil(count >= 0); return count; }
                    %s
                }
                """.formatted(body));
    }

    static byte[] of(Path scratch, String source) throws IOException {
        Path folder = Files.createTempDirectory(scratch, "jar");
        Path file = Files.writeString(
                folder.resolve("Source.java"), "import io.muster.client.types.*; import java.util.*;" + source);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", file.toString()))
                .isZero();
        Path jar = Files.createTempDirectory(scratch, "out").resolve("type.jar");
        java.util.spi.ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "cf", jar.toString(), "-C", folder.toString(), ".");
        return Files.readAllBytes(jar);
    }

    @SharedType("probe")
    interface Probe {
        long poke(long n);

        @ReadOnly
        long peek();

        @Blocking
        long take(long n);
    }
}

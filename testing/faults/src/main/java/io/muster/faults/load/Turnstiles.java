package io.muster.faults.load;

import static java.util.Objects.requireNonNull;

import io.muster.faults.record.Recorder;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.Shape;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;

/** The jar of {@link Turnstile}, and requests to it. */
public final class Turnstiles {
    private static final int OBJECTS = 48;

    private Turnstiles() {}

    public static Path writeJar(Path file) throws IOException {
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file))) {
            for (Class<?> type : List.of(Turnstile.class, CountingTurnstile.class)) {
                String name = type.getName().replace('.', '/') + ".class";
                jar.putNextEntry(new JarEntry(name));
                try (InputStream bytes = requireNonNull(type.getResourceAsStream("/" + name))) {
                    bytes.transferTo(jar);
                }
            }
        }
        return file;
    }

    /** One for each of a family of objects, which reaches nearly every group of a small cluster. */
    public static List<ModelRequest> toEach(String family, String method) {
        return IntStream.range(0, OBJECTS)
                .mapToObj(number -> ModelRequest.of(
                        Turnstile.TYPE, Shape.count(family + "-" + number).name(), method))
                .map(request -> request.isWait()
                        ? request.withWaitLimit(
                                Recorder.DEADLINE.multipliedBy(4).toMillis())
                        : request)
                .toList();
    }
}

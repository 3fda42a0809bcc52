package io.muster.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadedPathTest {
    @TempDir
    Path folder;

    @Test
    void aJarThatIsUnpackedOverIsFoundAsItWas() throws IOException {
        Path jar = Files.writeString(folder.resolve("muster.jar"), "this release");
        LoadedPath loaded = new LoadedPath(jar);
        assertThat(loaded.find()).isEqualTo(jar);

        try (InputStream _ = Files.newInputStream(jar)) {
            Files.delete(jar);
            Files.writeString(jar, "the next release");

            assertThat(loaded.find()).hasContent("this release").isEqualTo(loaded.find());
            Files.delete(loaded.find()); // As a cleaner of temporary files may.
            assertThat(loaded.find()).hasContent("this release");
        }
    }

    @Test
    void oneThatIsNotOpenCannotBeFound() throws IOException {
        Path jar = Files.writeString(folder.resolve("muster.jar"), "this release");
        LoadedPath loaded = new LoadedPath(jar);
        Files.move(jar, folder.resolve("old.jar"));

        assertThatIOException().isThrownBy(loaded::find).withMessageContaining("has been replaced");
    }
}

package io.muster.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.Versions;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
    @TempDir
    private Path folder;

    @Test
    void aLaterReleasesBackupIsRefusedAndLeftUnchanged() throws IOException {
        Path file = folder.resolve("nightly");
        try (DataOutputStream out = new DataOutputStream(Files.newOutputStream(file))) {
            out.writeBytes("Muster backup\n");
            out.writeInt(99);
            out.writeUTF("forest:1/first");
        }
        byte[] before = Files.readAllBytes(file);

        assertThatThrownBy(() -> BackupFile.check(file, "nightly"))
                .hasMessageContainingAll("has format 99", "formats up to");
        assertThat(file).hasBinaryContent(before);
    }

    @Test
    void aBackupThatDoesNotReadBackWholeLeavesTheOlderFile() throws IOException {
        Path file = Files.writeString(folder.resolve("nightly"), "the older backup");

        try (var withoutGroups = new BackupFile.Writer(file, new Label("forest:1", "second"), Versions.CURRENT)) {
            assertThatThrownBy(withoutGroups::finish).hasMessageContaining("a group is missing");
        }

        assertThat(file).hasContent("the older backup");
        assertThat(folder).isDirectoryNotContaining("glob:**.partial");
    }
}

package io.muster.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabelTest {
    private final Label label = new Label("forest:1", "second");

    @TempDir
    private Path folder;

    private Path backupOfFormat(int format) throws IOException {
        Path file = folder.resolve("backup-" + format);
        try (DataOutputStream out = new DataOutputStream(Files.newOutputStream(file))) {
            out.writeBytes("Muster backup\n");
            out.writeInt(format);
            out.writeUTF("forest:1/first");
        }
        return file;
    }

    @Test
    void theBackupFromBeforeAnUpgradeIsNotReplaced() throws IOException {
        label.requireMayReplace(backupOfFormat(6), 6);
        label.requireMayReplace(backupOfFormat(7), 7);

        for (int format : new int[] {6, 7}) {
            Path old = backupOfFormat(format - 1);
            assertThatThrownBy(() -> label.requireMayReplace(old, format))
                    .hasMessageContaining("another release's backup");
        }
    }
}

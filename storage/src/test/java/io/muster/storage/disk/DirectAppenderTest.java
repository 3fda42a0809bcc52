package io.muster.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectAppenderTest {
    @Test
    void aWriteWhoseAlignmentIsRefusedGoesThroughTheCache(@TempDir Path folder) throws IOException {
        Path path = Files.createFile(folder.resolve("log"));
        NativeFile file = NativeFile.openDirect(path);
        assumeTrue(file != null, "the file system has direct writes");

        file.write(ByteBuffer.allocateDirect(2).put(0, new byte[] {7, 8}), 1);
        file.close();

        assertThat(Files.readAllBytes(path)).containsExactly(0, 7, 8);
    }

    @Test
    void aLogFileHoldsWhatWasWrittenWhereverWritesBeginAndEnd(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        ByteWriter expected = new ByteWriter();
        try (FileDisk disk = new FileDisk(folder);
                Disk.Handle file = disk.openLog(FileNames.segment(1))) {
            for (int i = 0; i < 300; i++) {
                int toEndOfBlock = -expected.size() & (DirectAppender.BLOCK_BYTES - 1);
                byte[] bytes = new byte[i % 100 == 1 ? 3 << 19 : i % 7 == 0 ? toEndOfBlock : random.nextInt(9000)];
                random.nextBytes(bytes);
                file.write(expected.size(), bytes, bytes.length);
                expected.raw(bytes);
                if (random.nextInt(4) == 0) {
                    file.sync();
                }
                if (random.nextInt(5) == 0) {
                    expected.truncate(expected.size() - bytes.length / 3);
                }
            }
        } finally {
            FileDisk.removeMark(folder);
        }

        byte[] found = Files.readAllBytes(folder.resolve(FileNames.segment(1)));
        assertThat(Payload.of(found, 0, expected.size())).isEqualTo(expected.takePayload());
    }
}

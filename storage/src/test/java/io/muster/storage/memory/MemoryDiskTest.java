package io.muster.storage.memory;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryDiskTest {
    private static MemoryDisk withUnsyncedChanges(long seed) throws IOException {
        var disk = new MemoryDisk(new SplittableRandom(seed));
        var file = disk.open("old");
        file.write(0, "k....".getBytes(US_ASCII), 5);
        file.sync();
        disk.syncDirectory();
        file.write(1, "ab".getBytes(US_ASCII), 2);
        file.write(3, "cd".getBytes(US_ASCII), 2);
        disk.rename("old", "new");
        disk.writeMark(new byte[] {1});
        return disk;
    }

    private static String describe(MemoryDisk disk) {
        var file = disk.copy().files().firstEntry();
        return file.getKey() + " " + new String(file.getValue(), US_ASCII);
    }

    private static List<String> powerLosses() throws IOException {
        var outcomes = new ArrayList<String>();
        for (int seed = 0; seed < 1000; seed++) {
            MemoryDisk disk = withUnsyncedChanges(seed);
            disk.losePower();
            assertThat(disk.readMark()).isEmpty();
            outcomes.add(describe(disk));
        }
        return outcomes;
    }

    @Test
    void aPowerLossDropsTearsAndReordersOnlyWhatWasNotSynced() throws IOException {
        assertThat(powerLosses())
                .allMatch(outcome -> outcome.matches("(old|new) k[a.][b.][c.][d.]"))
                .contains("old k....", "new k....", "old kabcd", "new ka...", "new k..cd")
                .isEqualTo(powerLosses());
    }

    @Test
    void aProcessCrashKeepsTheCacheAndTheMark() throws IOException {
        MemoryDisk disk = withUnsyncedChanges(1);
        disk.crashProcess();
        assertThat(describe(disk)).isEqualTo("new kabcd");
        assertThat(disk.readMark()).containsExactly(1);
    }
}

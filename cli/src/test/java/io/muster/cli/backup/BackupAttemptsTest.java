package io.muster.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupAttemptsTest {
    @Test
    void attemptsGoOnWhileTheMapChangesAndEndOnceItStandsStill() {
        BackupAttempts attempts = new BackupAttempts();

        long retries = LongStream.range(0, 100)
                .takeWhile(attempt -> {
                    attempts.onMap(Math.min(attempt, 20));
                    return attempts.onFailure();
                })
                .count();

        assertThat(retries).isEqualTo(24);
    }
}

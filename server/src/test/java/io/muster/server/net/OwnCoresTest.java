package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class OwnCoresTest {
    @Test
    void readsRangesAndSingleCores() {
        assertThat(OwnCores.parse("\t0-2,8,64-65\n")).containsExactly(0, 1, 2, 8, 64, 65);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void confinesOnlyTheCallingThread() throws Exception {
        List<Integer> before = coresOfThisThread();
        try (var other = Executors.newSingleThreadExecutor()) {
            other.execute(() -> OwnCores.keepThisThreadOn(before.getLast()));
            assertThat(other.submit(OwnCoresTest::coresOfThisThread).get()).containsExactly(before.getLast());
        }
        assertThat(coresOfThisThread()).isEqualTo(before);
    }

    private static List<Integer> coresOfThisThread() throws Exception {
        return OwnCores.parse(Files.readString(Path.of("/proc/thread-self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:(\\s*\\S+).*", "$1"));
    }
}

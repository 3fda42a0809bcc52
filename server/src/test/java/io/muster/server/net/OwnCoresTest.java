package io.muster.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class OwnCoresTest {
    private static final Path THIS_THREAD = Path.of("/proc/thread-self");

    @Test
    void readsRangesAndSingleCores() {
        assertThat(OwnCores.parse("\t0-2,8,64-65\n")).containsExactly(0, 1, 2, 8, 64, 65);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void confinesARelayToOneCore() throws Exception {
        List<Integer> cores = OwnCores.allowedTo(THIS_THREAD);
        assertThat(afterPlacing("relay-0", cores, () -> OwnCores.allowedTo(THIS_THREAD)))
                .containsExactly(cores.get(1 % cores.size()));
        assertThat(OwnCores.allowedTo(THIS_THREAD)).isEqualTo(cores);
    }

    private static <T> T afterPlacing(String name, List<Integer> cores, Callable<T> look) throws Exception {
        try (var thread =
                Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory())) {
            return thread.submit(() -> {
                        OwnCores.place(THIS_THREAD.toRealPath(), cores, 0);
                        return look.call();
                    })
                    .get();
        }
    }
}

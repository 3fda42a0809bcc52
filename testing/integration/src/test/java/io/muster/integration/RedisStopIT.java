package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.LocalCluster;
import io.muster.client.Muster;
import io.muster.server.net.Address;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RedisStopIT {
    @Test
    void theTakeOfARedisClientWhoseNodeStopsIsWithdrawnAndRemovesNoItem(@TempDir Path scratch) throws Exception {
        LocalCluster cluster = LocalCluster.create(scratch.resolve("cluster"), 1);
        try {
            cluster.startAll();
            cluster.awaitHealthy();
            Address port = Address.parse(cluster.view().map().member(0).resp());
            try (Socket taker = new Socket(port.host(), port.port())) {
                taker.getOutputStream()
                        .write("PING\r\nMUSTER.CALL CLIENT ada SEQ 1 queue jobs take\r\n".getBytes(UTF_8));
                assertThat(taker.getInputStream().readNBytes(7)).asString(UTF_8).isEqualTo("+PONG\r\n");
                cluster.stop();
                assertThat(taker.getInputStream().readAllBytes())
                        .asString(UTF_8)
                        .startsWith("-WITHDRAWN");
            }
            cluster.startAll();
            cluster.awaitHealthy();
            try (Muster muster = cluster.client().connect()) {
                assertThat(muster.call("queue", "jobs", "put", "job")).isEqualTo(1L);
                assertThat(muster.queue("jobs").take()).isEqualTo("job");
            }
        } finally {
            cluster.delete();
        }
    }
}

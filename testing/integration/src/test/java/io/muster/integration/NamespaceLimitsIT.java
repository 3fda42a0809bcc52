package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Json;
import io.muster.cli.common.Polling;
import io.muster.cli.local.LocalCluster;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.client.Namespace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Quotas, lifetimes and the commands that show what is held, on real nodes. */
@Timeout(120)
class NamespaceLimitsIT {
    private static final int VALUE_BYTES = 100_000;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Shell shell;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.create(folder.resolve("cluster"), 3);
        shell = new Shell(folder).with("MUSTER_CLUSTER", String.join(",", cluster.addresses()));
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.delete();
    }

    @Test
    void aRunOverItsQuotaIsRefusedWhileOthersGoOn() throws Exception {
        Namespace run = Namespace.parse(
                shell.run("namespace create greedy --quota 1MiB --ttl 1h").succeeds());
        try (Muster inside = cluster.client().namespace(run).connect();
                Muster outside = cluster.client().connect()) {
            for (int i = 0; i < 12; i++) {
                isAccepted(inside, "v" + i); // The last few may or may not get in before the groups are told.
            }
            assertThat(eventually(() -> !isAccepted(inside, "more"))).isTrue();
            assertThatThrownBy(() -> inside.value("more").set(new byte[2 * VALUE_BYTES]))
                    .hasMessageContaining("over its quota");
            assertThat(shell.run("status --wait 50s").succeeds()).contains("is strained", "has refused");
            assertThat(isAccepted(outside, "more")).isTrue();
            assertThat((byte[]) inside.value("v0").get()).hasSize(VALUE_BYTES);
            assertThat(shell.run("namespace extend greedy --ttl 3d").succeeds()).contains("3d 0h left");
            assertThat(shell.run("namespace list").succeeds())
                    .contains(run.token(), "2d 23h left", "OVER its quota of 1.0 MiB");

            assertThat(outside.namespaces().setQuota(run, 1 << 30).quota()).hasValue(1 << 30);
            assertThat(eventually(() -> isAccepted(inside, "yet more"))).isTrue();
        }
    }

    @Test
    void usageNamesTheLargestObjectAndTheClientThatKeepsTheMost() throws Exception {
        try (Muster driver = cluster.client().connect()) {
            Namespace run = driver.namespaces().create("paging");
            try (Muster reader =
                            cluster.client().namespace(run).clientName("reader").connect();
                    Muster writer = cluster.client().namespace(run).connect()) {
                for (int page = 0; page < 3; page++) {
                    byte[] bytes = new byte[VALUE_BYTES + page * 1000];
                    new Random(page).nextBytes(bytes);
                    writer.value("page-" + page).set(bytes);
                    reader.value("page-" + page).get();
                }
            }
        }
        JsonNode usage = Json.MAPPER.readTree(
                shell.run("usage --namespace paging --top 1 --json").succeeds());
        assertThat(usage.at("/namespaces/0/bytes").asLong()).isBetween(6L * VALUE_BYTES, 7L * VALUE_BYTES);
        assertThat(usage.at("/objects/0/name").asText()).isEqualTo("page-2");
        assertThat(usage.at("/clients/0/name").asText()).isEqualTo("reader");
        assertThat(usage.at("/clients/0/bytes").asLong()).isBetween(3L * VALUE_BYTES, 4L * VALUE_BYTES);
    }

    private static boolean eventually(BooleanSupplier condition) {
        return Polling.await(Duration.ofSeconds(30), Duration.ofMillis(50), condition);
    }

    private static boolean isAccepted(Muster muster, String name) {
        try {
            muster.value(name).set(new byte[VALUE_BYTES]);
            return true;
        } catch (DidNotHappenException e) {
            assertThat(e).hasMessageContaining("over its quota");
            return false;
        }
    }
}

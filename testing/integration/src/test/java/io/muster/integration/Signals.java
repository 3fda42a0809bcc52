package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.NodeProcess;
import java.io.IOException;

/** Freezes and thaws a node's process. */
final class Signals {
    private Signals() {}

    static void freeze(NodeProcess node) throws IOException, InterruptedException {
        send("-STOP", node);
    }

    static void thaw(NodeProcess node) throws IOException, InterruptedException {
        send("-CONT", node);
    }

    private static void send(String signal, NodeProcess node) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("kill", signal, Long.toString(node.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }
}

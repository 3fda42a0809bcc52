package io.muster.cli.common;

import io.muster.client.Muster;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that looks at every node. */
public final class SurveyOptions {
    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            description = "A node that takes longer than this to answer counts as down. Default: 2s.")
    private Duration timeout = Survey.USUAL_TIMEOUT;

    public Survey survey() {
        return new Survey(cluster.addresses(), cluster::client, timeout);
    }

    /** Starts from every member in the view, for when the nodes that were given may go away. */
    public Survey surveyFrom(ClusterView view) {
        return new Survey(view.map().servingAddresses(), cluster::client, timeout);
    }

    public Muster.Builder client() {
        return cluster.client();
    }
}

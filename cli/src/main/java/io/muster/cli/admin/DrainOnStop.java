package io.muster.cli.admin;

import io.muster.cli.common.ClusterView;
import io.muster.cli.common.CommandFailure;
import io.muster.cli.common.Polling;
import io.muster.cli.common.Survey;
import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.server.security.CredentialsFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node that was told to stop drains itself, with the checks of {@code muster drain}, while it goes on serving. */
final class DrainOnStop {
    private static final Duration LONGEST = Duration.ofHours(1);

    private final String address;
    private final @Nullable Path credentials;
    private Survey survey;
    private @Nullable Drain drain;
    private long begunAtVersion;
    private long unhinderedAtNanos = System.nanoTime();
    private boolean removed;
    private String obstacle = "the drain has taken an hour";

    DrainOnStop(String address, @Nullable Path credentials) {
        this.address = address;
        this.credentials = credentials;
        survey = new Survey(List.of(address), this::client, Survey.USUAL_TIMEOUT);
    }

    /** Returns whether the node was removed from its cluster, and says why if it was not. */
    boolean run() {
        Polling.await(LONGEST, Drain.POLL, this::isOver);
        if (!removed) {
            System.err.println("muster: stopping without having been drained: " + obstacle);
        }
        return removed;
    }

    private boolean isOver() {
        try {
            ClusterView view = survey.take();
            survey = surveyFrom(view);
            boolean over = drain == null ? !tryBegin(view) : hasEnded(drain, view);
            unhinderedAtNanos = System.nanoTime();
            return over;
        } catch (CommandFailure | MusterException | IllegalArgumentException e) {
            obstacle = String.valueOf(e.getMessage());
            // Most likely the other nodes are stopping too.
            return System.nanoTime() - unhinderedAtNanos > Drain.PATIENCE.toNanos();
        }
    }

    private boolean tryBegin(ClusterView view) {
        if (view.map().members().size() <= view.map().replicas()) {
            obstacle = "the cluster has no node to spare";
            return false;
        }
        Drain own = new Drain(
                view.member(address), this::client, last -> surveyFrom(last).take());
        begunAtVersion = own.begin(view).version();
        drain = own;
        return true;
    }

    private boolean hasEnded(Drain begun, ClusterView view) {
        if (view.map().version() < begunAtVersion || !begun.hasEnded(view.map())) {
            begun.requireAbleToGoOn(view);
            return false;
        }
        removed = begun.hasRemoved(view.map());
        obstacle = "the drain was cancelled";
        return true;
    }

    private Survey surveyFrom(ClusterView view) {
        return new Survey(view.map().servingAddresses(), this::client, Survey.USUAL_TIMEOUT);
    }

    private Muster.Builder client() {
        Muster.Builder client = Muster.builder().addresses(List.of(address));
        return credentials == null ? client : client.credentials(CredentialsFolder.readAny(credentials));
    }
}

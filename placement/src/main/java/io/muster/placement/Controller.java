package io.muster.placement;

import io.muster.placement.directory.Directory;
import io.muster.placement.directory.NamespaceDrops;
import io.muster.placement.directory.NamespaceQuotas;
import io.muster.placement.directory.RepeatedCall;
import io.muster.placement.directory.SystemTypes;
import io.muster.placement.gossip.Gossip;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Directive;
import io.muster.placement.map.LocalNode;
import io.muster.placement.plan.Planner;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the directory's primary, for one term: it reads the true map into gossip, and runs the planner on it. */
final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final long IDLE_STEP_MILLIS = 250;

    private final Gossip gossip;
    private final Planner planner;
    private final NamespaceDrops drops;
    private final NamespaceQuotas quotas;
    private final RepeatedCall reading;
    private final RepeatedCall deciding;
    private long readAtIndex = -1;
    private long publishedVersion;
    private long awaitedVersion;
    private long steppedVersion;
    private long nextStepMillis;

    Controller(LocalNode node, Gossip gossip, Planner planner) {
        this.gossip = gossip;
        this.planner = planner;
        drops = new NamespaceDrops(node);
        quotas = new NamespaceQuotas(node);
        reading = new RepeatedCall(node, SystemTypes.CLUSTER);
        deciding = new RepeatedCall(node, SystemTypes.CLUSTER);
    }

    void tick(long appliedIndex, long now) {
        drops.tick(gossip.map(), appliedIndex);
        quotas.tick(gossip.map(), appliedIndex);
        boolean current = gossip.map().version() == publishedVersion;
        if ((appliedIndex != readAtIndex || !current) && reading.isFree()) {
            reading.read(Directory.CHANGES, List.of(gossip.map().version()), changes -> publish(changes, appliedIndex));
        }
        ClusterMap map = gossip.map();
        boolean due = now >= nextStepMillis || map.version() != steppedVersion || planner.isDrafting();
        if (due && current && map.version() >= awaitedVersion && deciding.isFree()) {
            nextStepMillis = now + IDLE_STEP_MILLIS;
            steppedVersion = map.version();
            Planner.Decision decision = planner.step(map, now);
            if (decision != null) {
                log(decision.orders(), map);
                deciding.write(
                        Directory.DECIDE,
                        List.of(decision.basis(), Directive.encode(decision.orders())),
                        version -> awaitedVersion = (Long) Objects.requireNonNull(version));
            }
        }
    }

    boolean isPlanning() {
        return planner.isDrafting();
    }

    private void publish(@Nullable Object changes, long appliedIndex) {
        if (changes instanceof byte[] bytes) {
            readAtIndex = appliedIndex;
            gossip.adopt(bytes);
            publishedVersion = ClusterMap.versionOf(bytes);
            // Every node stores each version that is published, so a large cluster gets fewer and larger steps.
            reading.pause(gossip.map().membersAndRemoved().size());
        } else {
            reading.write(Directory.SEED, List.of(gossip.map().encode()), _ -> {});
        }
    }

    private static void log(List<Directive> orders, ClusterMap map) {
        for (Directive order : orders) {
            switch (order.kind()) {
                case GIVE_UP ->
                    LOG.warn(
                            "giving up node {} at {}; its replicas will be rebuilt elsewhere",
                            order.subject(),
                            map.addressOf(order.subject()));
                case REMOVE ->
                    LOG.info(
                            "node {} at {} is drained and leaves the cluster",
                            order.subject(),
                            map.addressOf(order.subject()));
                case PLANNED ->
                    LOG.info(
                            "placed {} groups on {} nodes; {} are to change",
                            map.dataGroups().size(),
                            map.activeMembers().size(),
                            orders.size() - 1);
                case LEAD ->
                    LOG.info(
                            "group {} goes to node {} to even out load",
                            order.subject(),
                            order.values().getFirst());
                case INTEND, START, SPLIT, KEEP_WHOLE -> LOG.debug("{}", order);
            }
        }
    }
}

package io.muster.server;

import io.muster.client.Muster;
import io.muster.client.MusterException;
import io.muster.node.identity.Founder;
import io.muster.node.identity.NodeIdentity;
import io.muster.placement.directory.Joining;
import io.muster.placement.map.ClusterMap;
import io.muster.placement.map.Member;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import io.muster.server.net.Address;
import io.muster.server.net.StartFailure;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a blank node its identity in a running cluster. It waits for as long as that takes, and never founds one. */
final class Joiner {
    private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);
    private static final Duration DEADLINE = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final ServerSettings settings;
    private final Listener listener;
    private final List<Address> members;
    private final String address;

    Joiner(ServerSettings settings, Listener listener, List<Address> members) {
        this.listener = listener;
        this.members = members;
        this.settings = settings;
        address = settings.location().address().toString();
    }

    NodeIdentity join() {
        for (int attempt = 0; ; attempt++) {
            try (Muster member = clientOf(members)) {
                return askThrough(member, true);
            } catch (MusterException e) {
                if (e.status() == Status.MALFORMED) {
                    throw new StartFailure("cannot join through " + e.getMessage());
                }
                if (List.of(Status.DENIED, Status.BAD_ARGUMENT, Status.FAILED).contains(e.status())) {
                    throw new StartFailure("the cluster refused this node: " + e.getMessage());
                }
                if (Integer.bitCount(attempt) <= 1) {
                    LOG.info("Waiting to join through {}: {}", members, e.getMessage());
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    /** One attempt, in which only the directory's own word counts, if it can give one without this node. Null if it did not answer. */
    @Nullable
    NodeIdentity joinIfAdmitted() {
        return tryAsking(members, member -> askThrough(member, false)).orElse(null);
    }

    /** Whether the nodes that this one joins through are at least half of their cluster. False if none answers. */
    boolean knowsHalfTheCluster() {
        return tryAsking(members, Joiner::mapOf)
                .filter(map -> 2 * members.size() >= map.members().size())
                .isPresent();
    }

    private NodeIdentity askThrough(Muster member, boolean mayGoByMap) {
        Joining joined = joinThrough(member, mayGoByMap);
        LOG.info("Joined cluster {} as node {}", joined.map().clusterId(), joined.node());
        return new NodeIdentity(joined.node(), joined.map());
    }

    private Joining joinThrough(Muster member, boolean mayGoByMap) {
        ClusterMap map = mapOf(member);
        if (settings.clusterId() != null && !ClusterMap.isCalled(map.clusterId(), settings.clusterId())) {
            throw new StartFailure(member.node().orElse("the node to join") + " belongs to cluster " + map.clusterId()
                    + ", not " + settings.clusterId());
        }
        Member before = map.memberAt(address);
        if (before == null) {
            member.read(Operation.NODE_TYPE, "self", "may-join", Versions.CURRENT);
        } else if (!address.equals(settings.listen().toString())) {
            awaitBeingReached();
        }
        Object[] arguments =
                Joining.arguments(settings.location().asMember(0, before)).toArray();
        try {
            return Joining.fromResult(member.call(Joining.TYPE, Joining.NAME, Joining.METHOD, arguments));
        } catch (MusterException e) {
            // This gives it a number and no vote. `status` can then show that its disk is lost, and what to do.
            Joining former = Joining.fromMap(map, address);
            if (former == null
                    || !(mayGoByMap || Founder.joinsByMap(map, former.node(), voter -> isRunning(voter, map)))
                    || e.status() == Status.DENIED) {
                throw e;
            }
            return former;
        }
    }

    private boolean isRunning(int node, ClusterMap map) {
        String at = map.addressOf(node);
        if (at == null || at.equals(address)) {
            return false;
        }
        return tryAsking(List.of(Address.parse(at)), Joiner::mapOf)
                .filter(its -> its.clusterId().equals(map.clusterId()))
                .isPresent();
    }

    /** A mistyped or copied address must not give this node the id of another, whether that is running or stopped. */
    private void awaitBeingReached() {
        Address own = settings.location().address();
        for (int attempt = 0; !listener.founders.isReachedAt(own, listener.prober()); attempt++) {
            if (tryAsking(List.of(own), Joiner::mapOf).isPresent()) {
                throw new StartFailure("another node is running at the advertised address " + address);
            }
            if (Integer.bitCount(attempt) <= 1) {
                LOG.warn(
                        "Waiting to take the place of the member at {}, as that address does not lead to this node."
                                + " Check --advertise",
                        address);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private <T> Optional<T> tryAsking(List<Address> nodes, Function<Muster, T> question) {
        try (Muster node = clientOf(nodes)) {
            return Optional.of(question.apply(node));
        } catch (MusterException _) {
            return Optional.empty();
        }
    }

    private static ClusterMap mapOf(Muster node) {
        return ClusterMap.decode((byte[]) Objects.requireNonNull(node.read(Operation.NODE_TYPE, "self", "map")));
    }

    private Muster clientOf(List<Address> addresses) {
        return settings.security()
                .client()
                .addresses(addresses.stream().map(Address::toString).toList())
                .pinned()
                .deadline(DEADLINE)
                .build();
    }
}

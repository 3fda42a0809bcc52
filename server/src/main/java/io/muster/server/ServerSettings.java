package io.muster.server;

import io.muster.server.net.Address;
import io.muster.server.security.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the operator says about one node.
 *
 * @param join members to ask for a place, if the data folder is blank, and to look for peers through if it is not
 * @param founding if given, a blank node at a founder's address founds this cluster, and any other joins it
 * @param clusterId if given, the node refuses to be part of any other cluster
 * @param staysAlone whether a cluster of one trusts its own disk after a reboot
 * @param repairAfter how long a peer may be silent before its replicas are rebuilt elsewhere
 * @param electionTimeout how long a primary may be silent before its followers look for another
 */
public record ServerSettings(
        Path data,
        Address listen,
        NodeLocation location,
        List<Address> join,
        @Nullable Founding founding,
        @Nullable String clusterId,
        boolean staysAlone,
        Duration repairAfter,
        Duration electionTimeout,
        Security security,
        Threads threads) {

    /** Where members may be found when the cluster map does not help. */
    List<Address> seeds() {
        return Stream.concat(join.stream(), founding == null ? Stream.empty() : founding.addresses().stream())
                .distinct()
                .toList();
    }

    /**
     * Where the relays run.
     *
     * @param relayThreads how many threads do nothing but relay
     * @param relayOnNodeThread whether the node thread hosts one more relay
     */
    public record Threads(int relayThreads, boolean relayOnNodeThread) {
        private static final int MAX_DEFAULT_RELAY_THREADS = 15;

        private static final int MAX_BULK_THREADS = 4;

        /** For the links that carry bulk between nodes. They are busy mostly while the relays are not. */
        public int bulkThreads() {
            return relayOnNodeThread ? 0 : Math.min(Math.ceilDiv(relayThreads, 2), MAX_BULK_THREADS);
        }

        /** One busy thread for each core. With one or two cores, the node thread must take its share of the clients. */
        public static Threads forCores(int cores) {
            return new Threads(Math.min(cores - 1, MAX_DEFAULT_RELAY_THREADS), cores <= 2);
        }
    }
}

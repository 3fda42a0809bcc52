package io.muster.server;

import io.muster.node.compat.UnusedIdentity;
import io.muster.node.identity.Founder;
import io.muster.node.identity.NodeIdentity;
import io.muster.placement.map.ClusterMap;
import io.muster.server.net.Address;
import io.muster.server.net.StartFailure;
import io.muster.server.peer.Prober;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a data folder its identity in a cluster, by founding or by joining. It waits for as long as that takes. */
final class Bootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);

    private static final Duration PAUSE = Duration.ofMillis(50);

    /** Several of the gaps at which running nodes dial a member that is down. */
    private static final Duration LISTENING = Duration.ofMillis(700);

    private static final int QUIET_POLLS = 20;

    private final ServerSettings settings;
    private final Listener listener;

    Bootstrap(ServerSettings settings, Listener listener) {
        this.settings = settings;
        this.listener = listener;
    }

    /** Returns this folder if it has an identity, or else closes it and opens it again once it has one. */
    DataFolder admitted(DataFolder opened, Executor nodeThread) {
        DataFolder folder = opened;
        boolean unused = UnusedIdentity.isIn(folder.contents());
        if (folder.identity() == null || unused) {
            boolean prepared = unused || Founder.plannedName(folder.contents()) != null;
            try {
                folder.close();
                if (unused) {
                    giveUpUnusedIdentity();
                }
                takeIdentity(prepared);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            folder = new DataFolder(settings.data(), nodeThread);
        }
        NodeIdentity identity = Objects.requireNonNull(folder.identity());
        requireCluster(identity.map().clusterId());
        listener.founders.publish(Founder.statementOf(identity, folder.contents()));
        return folder;
    }

    private void giveUpUnusedIdentity() throws IOException {
        try (FolderEdit edit = new FolderEdit(settings.data())) {
            NodeIdentity identity = Objects.requireNonNull(edit.folder.identity());
            UnusedIdentity.turnIntoPlan(identity, edit.folder.store(), edit.folder.contents());
            edit.sync();
        }
    }

    private void takeIdentity(boolean prepared) throws IOException {
        Founding founding = settings.founding();
        Address self = settings.location().address();
        if (!prepared && founding != null && founding.addresses().contains(self)) {
            founding.write(settings.data(), self);
        } else if (!prepared && settings.seeds().isEmpty()) {
            throw new StartFailure(settings.data() + " belongs to no cluster: give --join with a member's address,"
                    + " or create a new cluster with `muster init`");
        }
        try (FolderEdit edit = new FolderEdit(settings.data())) {
            String planned = Founder.plannedName(edit.folder.contents());
            listener.bind();
            if (planned == null) {
                NodeIdentity identity = new Joiner(settings, listener, settings.seeds()).join();
                edit.endTrial();
                identity.join(edit.folder.store());
            } else {
                requireCluster(planned);
                edit.endTrial();
                found(edit, planned);
            }
            edit.sync();
        }
    }

    private void found(FolderEdit edit, String name) throws IOException {
        Founder founder = Founder.start(edit.folder.store(), edit.folder.contents(), new SecureRandom());
        edit.sync();
        listener.founders.publish(founder.statement());
        NodeIdentity former = founder.isFirst() ? identityInCallersCluster(name) : null;
        if (former != null) {
            former.join(edit.folder.store());
            return;
        }
        Prober prober = listener.prober();
        String logged = "";
        for (int poll = 1; ; poll++) {
            Set<Address> asked = new LinkedHashSet<>(settings.join());
            founder.whomToAsk().forEach(address -> asked.add(Address.parse(address)));
            Founder.Outcome outcome = founder.endPoll(ask(prober, asked));
            if (outcome == Founder.Outcome.HAS_IDENTITY) {
                return;
            }
            String wait = founder.describeWait();
            listener.explainWait(wait);
            if (!wait.equals(logged) && (poll >= QUIET_POLLS || outcome == Founder.Outcome.TOO_LATE)) {
                LOG.info("Not serving yet: {}", wait);
                logged = wait;
            }
            // The other founders may all have left a cluster that still dials this address.
            List<Address> members = outcome == Founder.Outcome.TOO_LATE
                    ? founder.membersOfNamesake().stream().map(Address::parse).toList()
                    : poll % QUIET_POLLS == 0 ? listener.founders.callersFrom(name) : List.of();
            if (!members.isEmpty()) {
                NodeIdentity identity = new Joiner(settings, listener, members).joinIfAdmitted();
                if (identity != null) {
                    identity.join(edit.folder.store());
                    return;
                }
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    /**
     * The cluster may have grown beyond its founders, and then only its calls to this address show that it exists. Callers
     * that are few and have no majority are passed over, or a forgotten node could keep a new cluster from being created.
     */
    private @Nullable NodeIdentity identityInCallersCluster(String name) {
        LockSupport.parkNanos(LISTENING.toNanos());
        List<Address> callers = listener.founders.callersFrom(name);
        if (callers.isEmpty()) {
            return null;
        }
        LOG.info("A cluster called {} already runs at {}, and takes this node for a member", name, callers);
        Joiner joiner = new Joiner(settings, listener, callers);
        return joiner.knowsHalfTheCluster() ? joiner.join() : joiner.joinIfAdmitted();
    }

    private static Map<String, List<byte[]>> ask(Prober prober, Set<Address> addresses) {
        Map<Address, CompletableFuture<List<byte[]>>> answers = new LinkedHashMap<>();
        addresses.forEach(address -> answers.put(address, prober.probe(address, FounderResponder.QUESTION)));
        Map<String, List<byte[]>> statements = new TreeMap<>();
        answers.forEach(
                (address, frames) -> statements.put(address.toString(), FounderResponder.statementsIn(frames.join())));
        return statements;
    }

    private void requireCluster(String id) {
        String wanted = settings.clusterId();
        if (wanted != null && !ClusterMap.isCalled(id, wanted)) {
            throw new StartFailure(
                    "the data folder " + settings.data() + " belongs to another cluster: " + id + ", not " + wanted);
        }
    }
}

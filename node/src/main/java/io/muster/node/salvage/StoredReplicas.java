package io.muster.node.salvage;

import io.muster.node.Node;
import io.muster.node.env.Lane;
import io.muster.node.env.Network;
import io.muster.node.env.NodeEnvironment;
import io.muster.node.env.NodeSettings;
import io.muster.node.identity.GroupRecord;
import io.muster.node.identity.NodeIdentity;
import io.muster.node.replica.GroupReplica;
import io.muster.placement.map.Member;
import io.muster.replication.HardState;
import io.muster.replication.Log;
import io.muster.replication.LogPosition;
import io.muster.state.api.GroupState;
import io.muster.storage.Store;
import io.muster.storage.compat.FolderTrial;
import io.muster.storage.compat.UpgradedFrom;
import io.muster.storage.log.FrozenStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads the replicas of a stopped node, a few at a time, in a node that never takes a turn. Their whole logs are applied,
 * since the commit index on disk lags behind the calls that were acknowledged.
 */
public final class StoredReplicas {
    /** A replica at the end of its log. */
    public record Loaded(GroupState state, LogPosition last, Recency recency, List<Integer> voters) {}

    private final NodeIdentity identity;
    private final Store store;
    private final Store.Contents contents;
    private final GroupState.Factory states;
    private final NavigableMap<Integer, GroupRecord> records = new TreeMap<>();

    public StoredReplicas(NodeIdentity identity, FrozenStore store, GroupState.Factory states) {
        this.identity = identity;
        this.store = store;
        this.states = states;
        contents = store.load();
        contents.records().tailMap(0).forEach((id, bytes) -> records.put(id, GroupRecord.decode(bytes)));
        for (int id : store.groupsWithSnapshots()) {
            records.putIfAbsent(id, GroupRecord.of(GroupRecord.Base.SNAPSHOT, HardState.empty(0)));
        }
    }

    /** The groups that have a state of their own to start from. The others were split off these. */
    public List<Integer> roots() {
        return records.keySet().stream()
                .filter(id -> holdsData(id) && !needsParent(id))
                .toList();
    }

    /** Whether the replica had caught up with its group, and is not known to have lost anything since. */
    public boolean wasSound(int id) {
        GroupRecord record = records.get(id);
        return record != null
                && holdsData(id)
                && !record.hardState().lost()
                && record.hardState().trustedLineage() != 0;
    }

    long trustedLineageOf(int id) {
        GroupRecord record = records.get(id);
        return record == null ? 0 : record.hardState().trustedLineage();
    }

    /** The root and the groups that its log splits off, less any whose data is damaged. */
    public List<Loaded> load(int root) {
        return load(root, _ -> true);
    }

    /** The same from only some entries, which must leave no gap in a log. */
    List<Loaded> load(int root, Predicate<Store.LoggedEntry> replayed) {
        NavigableMap<Integer, byte[]> family = new TreeMap<>();
        UpgradedFrom.note(UpgradedFrom.formatIn(contents.records()), family);
        records.forEach((id, record) -> {
            if (id == root || (id > root && needsParent(id))) {
                HardState committed = new HardState(record.hardState().term(), 0, HardState.ALL_COMMITTED, 0, 0, false);
                family.put(id, record.with(committed).encode());
            }
        });
        Member self = Member.of(identity.node(), "nowhere", "", "", "", "");
        NodeEnvironment nowhere = new NodeEnvironment(
                self,
                store,
                FolderTrial.NONE,
                new NoNetwork(),
                _ -> {},
                Runnable::run,
                Runnable::run,
                () -> 0,
                () -> 0,
                new SplittableRandom(0),
                states);
        NodeSettings settings = NodeSettings.defaults(Runtime.getRuntime().maxMemory());
        Collection<GroupReplica> replicas =
                new Node(identity, new Narrowed(contents, family, replayed), settings, nowhere).replicas();
        List<Loaded> loaded = new ArrayList<>();
        for (GroupReplica replica : replicas) {
            if (replica.hasState()) {
                Log log = replica.replica.log();
                GroupReplica voucher = family.containsKey(replica.id) ? replica : parentOf(replica, replicas);
                Recency recency = new Recency(
                        log.last().term(), voucher.id, voucher.replica.log().last());
                loaded.add(new Loaded(
                        replica.state(), log.last(), recency, log.membership().voters()));
            }
        }
        return loaded;
    }

    private static GroupReplica parentOf(GroupReplica child, Collection<GroupReplica> replicas) {
        return replicas.stream()
                .filter(replica -> replica.dependants.contains(child))
                .findFirst()
                .orElseThrow();
    }

    private boolean holdsData(int id) {
        return switch (Objects.requireNonNull(records.get(id)).base()) {
            case NONE, REMOVED -> false;
            case FOUNDED, SPLIT, SNAPSHOT -> true;
        };
    }

    private boolean needsParent(int id) {
        return Objects.requireNonNull(records.get(id)).base() == GroupRecord.Base.SPLIT && store.snapshotBytes(id) == 0;
    }

    private record Narrowed(
            Store.Contents whole, NavigableMap<Integer, byte[]> records, Predicate<Store.LoggedEntry> replayed)
            implements Store.Contents {
        @Override
        public boolean damaged() {
            return false;
        }

        @Override
        public Store.SnapshotCondition readSnapshot(int group, Consumer<byte[]> chunks) {
            return whole.readSnapshot(group, chunks);
        }

        @Override
        public void setSnapshotAside(int group) {}

        @Override
        public void readEntries(Consumer<Store.LoggedEntry> entries) {
            whole.readEntries(entry -> {
                if (replayed.test(entry)) {
                    entries.accept(entry);
                }
            });
        }
    }

    private static final class NoNetwork implements Network {
        @Override
        public void send(int peer, @Nullable String address, Lane lane, byte[] packet, int length) {}

        @Override
        public void reset(int peer) {}
    }
}

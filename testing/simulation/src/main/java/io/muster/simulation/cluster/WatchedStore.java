package io.muster.simulation.cluster;

import io.muster.node.replica.GroupReplica;
import io.muster.placement.map.ReplicaReport;
import io.muster.protocol.Payload;
import io.muster.replication.Entry;
import io.muster.replication.Membership;
import io.muster.simulation.kernel.SimulatedProcess;
import io.muster.storage.Store;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.List;

/** Passes everything on to a node's store, and tells the simulator what it sees. */
final class WatchedStore implements Store {
    private final Store store;
    private final Machine machine;
    private final ReplicaAudit audit;
    private final SimulatedProcess life;
    /** A replica may give up its trust in mid-run, with its acknowledgements still on their way. */
    private final Int2LongMap trustedThrough = new Int2LongOpenHashMap();

    private final Int2LongMap lastIndexByGroup = new Int2LongOpenHashMap();
    private final Int2LongMap lastTermByGroup = new Int2LongOpenHashMap();
    private long syncedWhenAsked;

    WatchedStore(Store store, Machine machine, ReplicaAudit audit, SimulatedProcess life) {
        this.store = store;
        this.machine = machine;
        this.audit = audit;
        this.life = life;
    }

    @Override
    public void append(int group, long index, long term, Payload entry) {
        store.append(group, index, term, entry);
        machine.cluster.appended(group, index, term, entry);
        long ticket = store.written();
        ReplicaAudit.EntryId id = new ReplicaAudit.EntryId(group, index, term);
        // A node writes old entries again to free a segment, and the plan may have changed since.
        boolean isRepeat = audit.hasLogged(machine, id, entry);
        audit.appended(
                id,
                new ReplicaAudit.Copy(
                        machine,
                        entry,
                        entry.hashCode(),
                        () -> !life.isAlive()
                                || (store.synced() >= ticket
                                        && (trustedThrough.get(group) >= ticket || !isRecovering(group)))));
        noteIfLoggingAlone(group);
        if (entry.byteAt(0) == Entry.MEMBERSHIP && !isRepeat) {
            checkZones(group, index, Membership.read(new Entry(term, entry).body()));
        }
        if (lastIndexByGroup.put(group, index) >= index) {
            machine.reached(Moment.LOG_CUT_BACK);
        }
        machine.reached(lastTermByGroup.put(group, term) < term ? Moment.NEW_TERM_LOGGED : Moment.ENTRY_LOGGED);
    }

    private void checkZones(int group, long index, Membership next) {
        RunningNode running = machine.running();
        if (running == null) {
            return;
        }
        for (GroupReplica held : running.node().replicas()) {
            if (held.id == group
                    && held.replica.leader() != null
                    && ZoneAudit.check(
                            running.node().map(), group, held.replica.log().membershipAt(index - 1), next)) {
                machine.count("zones checked at " + next.voters().size() + " voters");
            }
        }
    }

    /** A folder that a fault has touched can do that only by its mark, which holds for all its sound replicas. */
    private void noteIfLoggingAlone(int group) {
        RunningNode running = machine.running();
        if (machine.id() == 0
                && running != null
                && running.node().replicas().stream().anyMatch(held -> held.id == group && isTrustedSoleVoter(held))) {
            running.node().replicas().stream()
                    .filter(held -> held.replica.isMarked())
                    .forEach(held -> machine.drive().noteLoggingAlone(held.id));
        }
    }

    private boolean isTrustedSoleVoter(GroupReplica held) {
        return !held.replica.isRecovering()
                && held.replica.log().membership().voters().equals(List.of(machine.id()));
    }

    private boolean isRecovering(int group) {
        return machine.replica(group).filter(ReplicaReport::recovering).isPresent();
    }

    @Override
    public void saveRecord(int key, byte[] record) {
        if (key >= 0) {
            machine.reached(Moment.RECORD_SAVED);
            if (machine.replica(key).filter(replica -> !replica.recovering()).isPresent()) {
                trustedThrough.put(key, store.written());
            }
        }
        store.saveRecord(key, record);
    }

    @Override
    public SnapshotWriter beginSnapshot(int group) {
        machine.reached(Moment.SNAPSHOT_BEGUN);
        return store.beginSnapshot(group);
    }

    @Override
    public SnapshotWriter beginOutvotedCopy(int group) {
        return store.beginOutvotedCopy(group);
    }

    @Override
    public List<String> outvotedCopies() {
        return store.outvotedCopies();
    }

    @Override
    public void adopt(int group, SnapshotWriter finished, long index, boolean keepLater) {
        machine.reached(Moment.SNAPSHOT_ADOPTED);
        store.adopt(group, finished, index, keepLater);
    }

    @Override
    public void erase(int group) {
        machine.reached(Moment.REPLICA_ERASED);
        lastIndexByGroup.remove(group);
        store.erase(group);
    }

    @Override
    public void shelve(int group, long mostBytes) {
        store.shelve(group, mostBytes);
    }

    @Override
    public Contents load() {
        return store.load();
    }

    @Override
    public long lineage() {
        return store.lineage();
    }

    @Override
    public long folderCreatedAt() {
        return store.folderCreatedAt();
    }

    @Override
    public long written() {
        return store.written();
    }

    @Override
    public long synced() {
        long synced = store.synced();
        RunningNode running = machine.running();
        if (synced > syncedWhenAsked && running != null) {
            syncedWhenAsked = synced;
            running.node().replicas().stream()
                    .filter(held -> !held.replica.isRecovering())
                    .forEach(held -> trustedThrough.mergeLong(held.id, synced, Math::max));
        }
        return synced;
    }

    @Override
    public void flush() {
        store.flush();
    }

    @Override
    public long writtenBytes() {
        return store.writtenBytes();
    }

    @Override
    public long unsyncedBytes() {
        return store.unsyncedBytes();
    }

    @Override
    public long bulkLogBytes(int group) {
        return store.bulkLogBytes(group);
    }

    @Override
    public long logBytes() {
        return store.logBytes();
    }

    @Override
    public long snapshotBytes(int group) {
        return store.snapshotBytes(group);
    }

    @Override
    public int[] groupsPinningLog() {
        return store.groupsPinningLog();
    }

    @Override
    public void raiseFormat(int format) {
        store.raiseFormat(format);
    }

    @Override
    public int format() {
        return store.format();
    }

    @Override
    public void rollLog() {
        store.rollLog();
    }

    @Override
    public long freeBytes() {
        return store.freeBytes();
    }

    @Override
    public Spool beginSpool() {
        return store.beginSpool();
    }

    @Override
    public void holdRoom(long needed, long unheld) {
        store.holdRoom(needed, unheld);
    }

    @Override
    public boolean isOutOfRoom() {
        return store.isOutOfRoom();
    }

    @Override
    public int mostPaddingBytes() {
        return store.mostPaddingBytes();
    }

    @Override
    public ByteBuffer startNote() {
        return store.startNote();
    }
}

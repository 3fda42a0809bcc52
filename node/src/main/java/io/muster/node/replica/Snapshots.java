package io.muster.node.replica;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Payload;
import io.muster.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's saves, uploads, downloads and audits between calls, in a bounded share of its thread. */
final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);

    /** Not counting those that are stuck, which must not keep other peers waiting. */
    private static final int MAX_UPLOADS = 2;

    private static final long PLAN_EVERY_MILLIS = 50;

    /** While calls keep coming, background work gets this share of the thread, or down to the next if nobody waits for it. */
    private static final double SHARE = 0.2;

    private static final double LEISURELY_SHARE = 0.03;

    /** A longer step was held up by something else, such as the collector. */
    private static final long LONGEST_COUNTED_STEP_NANOS = 2_000_000;

    /** A peer that is about to apply a split has no need of its child's snapshot, so a request has to be repeated. */
    private static final long REPEAT_WITHIN_MILLIS = 1000;

    /** What the jobs get of each turn while their snapshots keep too much memory, or calls wait for them. */
    private static final long PRESSED_NANOS = 5_000_000;

    private static final int PRESSED_STEPS = 256;

    final SavePolicy policy;

    private final NodeView view;
    private final Store store;
    private final ReplicaOutbox outbox;
    private final NodeBudget budget;
    private final ReplicaKeeper groups;
    /** A group has one job at most, besides an upload and an export that have closed their snapshots. */
    private final List<SnapshotJob> jobs = new ArrayList<>();

    private final List<SnapshotDownload> downloads = new ArrayList<>();
    private final Map<Request, Long> requestedAt = new HashMap<>();

    /** Groups whose upload waits for a save. They begin no other, or saves in a row would keep it waiting for ever. */
    private final Map<Integer, Long> wantedAt = new HashMap<>();

    private long nextPlanAt;
    private long restUntilNanos;
    private int nextJob;
    private long advancingUntil;
    private long oldValueBytes;
    private boolean callsWait;
    private boolean callsMaySoonWait;

    /** Whether the open snapshots keep so much memory that they go before calls. */
    private boolean pressed;

    private record Request(int group, int node) {}

    Snapshots(NodeView view, Store store, ReplicaOutbox outbox, NodeBudget budget, ReplicaKeeper groups) {
        this.view = view;
        this.store = store;
        this.outbox = outbox;
        this.budget = budget;
        this.groups = groups;
        policy = new SavePolicy(view, store, budget, groups);
        restUntilNanos = view.clock().nanos();
    }

    void requestTransfer(int id, int node) {
        GroupReplica group = Objects.requireNonNull(groups.find(id));
        Request request = new Request(id, node);
        long now = view.now();
        if (!group.hasState() || requestedAt.put(request, now) == null) {
            return;
        }
        // A group with no primary logs nothing, so there is no lag to follow.
        Primary primary = group.primary();
        FollowerLag lag = primary != null ? primary.lags.of(node, now) : new FollowerLag(now);
        if (lag.isInstalling(now)) {
            return;
        }
        SnapshotUpload underWay = uploadOf(group);
        if (underWay != null && (underWay.node == node || !underWay.isStuck())) {
            return;
        }
        cancel(underWay);
        if (jobOf(group) instanceof SnapshotJob.Save && policy.leisure() < 1) {
            wantedAt.put(id, now); // The log must be freed first, so the save goes to full speed.
        } else if (givesWayToUpload(group)
                && uploads().stream().filter(upload -> !upload.isStuck()).count() < MAX_UPLOADS) {
            wantedAt.remove(id);
            start(group, () -> new SnapshotUpload(group, node, lag, view, outbox));
        }
    }

    /** Takes the group's digest as of now, unless it is busy with a snapshot: the others will still compare theirs. */
    void audit(GroupReplica group) {
        if (jobOf(group) == null) {
            jobs.add(new SnapshotJob.Digest(group));
        }
    }

    /** A backup cannot wait, as the whole cluster is paused for it. What it displaces is started again later. */
    void export(GroupReplica group, long backup) {
        cancel(exportOf(group));
        start(group, () -> new Export(group, backup, view));
    }

    void cancel(GroupReplica group) {
        cancel(jobOf(group));
        cancel(uploadOf(group));
        cancel(exportOf(group));
    }

    /** The node's new process has had no start of these, so they could only keep its refill waiting until they stall. */
    void cancelUploadsTo(int node) {
        uploads().stream().filter(upload -> upload.node == node).forEach(this::cancel);
    }

    void cancelDownload(GroupReplica group) {
        SnapshotDownload download = downloadOf(group);
        if (download != null) {
            download.cancel();
            downloads.remove(download);
        }
    }

    void onChunk(int from, ByteReader in) {
        int id = in.natural();
        long term = in.varint();
        long transfer = in.i64();
        long stateBytes = in.varint();
        long number = in.varint();
        int chunkBytes = in.natural();
        int length = in.natural();
        Payload slice = Payload.of(in.array(), in.skip(length), length);
        GroupReplica group = groups.find(id);
        if (group == null) {
            SnapshotDownload.acknowledge(outbox.peers(), from, id, transfer, SnapshotDownload.ALL_TAKEN);
            return;
        }
        group.replica.observeTerm(term);
        groups.activate(group);
        SnapshotDownload download = downloadOf(group);
        if (number == 0 && (download == null || (download.transfer != transfer && !download.isComplete()))) {
            var announcement = new SnapshotDownload.Announcement(
                    from, transfer, SnapshotHeader.decode(slice.toArray()), stateBytes);
            cancelDownload(group);
            downloads.add(new SnapshotDownload(group, announcement, downloads, view, store, outbox, budget));
        } else if (number > 0 && download != null && download.transfer == transfer) {
            download.onSlice(number, chunkBytes, slice);
            downloads.forEach(each -> each.onHeard(from));
        }
    }

    void onAck(int from, ByteReader in) {
        GroupReplica group = groups.find(in.natural());
        long transfer = in.i64();
        long chunks = in.varint();
        SnapshotUpload upload = group == null ? null : uploadOf(group);
        if (upload != null && upload.node == from && upload.transfer == transfer) {
            upload.onAck(chunks);
            requestedAt.remove(new Request(upload.group.id, from));
        }
    }

    /** How much more the node will hold once its downloads are installed. */
    long expectedBytes() {
        return downloads.isEmpty()
                ? 0
                : downloads.stream().mapToLong(SnapshotDownload::growthBytes).sum();
    }

    /** Whether saves, or the uploads that they wait for, are getting on. An export that is not will soon be given up. */
    boolean isAdvancing() {
        return view.now() < advancingUntil || jobs.stream().anyMatch(job -> job instanceof Export && !job.isDrained());
    }

    /** What the open snapshots keep of values that have changed since. */
    long oldValueBytes() {
        return oldValueBytes;
    }

    long oldValueLimit() {
        return Math.max(budget.memory().spareBytes(), leastKeptBytes() / 2);
    }

    /** A snapshot may always keep the largest value that it is writing, and a chunk that holds it. */
    private long leastKeptBytes() {
        return 2L * view.settings().largestFrameBytes() + (4 << 20);
    }

    /** Says whether calls are held back until snapshots have been saved or sent, and whether it may come to that. */
    void setUrgency(boolean wait, boolean maySoonWait) {
        callsWait = wait;
        callsMaySoonWait = maySoonWait;
    }

    void tick() {
        long now = view.now();
        if (now >= nextPlanAt + (jobs.stream().anyMatch(SnapshotJob::isAway) ? PLAN_EVERY_MILLIS : 0)) {
            nextPlanAt = now + PLAN_EVERY_MILLIS;
            limitKeptBytes();
            requestedAt.values().removeIf(at -> now - at > REPEAT_WITHIN_MILLIS);
            wantedAt.values().removeIf(at -> now - at > REPEAT_WITHIN_MILLIS);
            planSave();
        }
    }

    boolean step(boolean idle) {
        if (jobs.isEmpty() && downloads.isEmpty()) {
            return false;
        }
        for (SnapshotDownload download : List.copyOf(downloads)) { // One that applies a split cancels its child's.
            if (downloads.contains(download) && download.isOver(this)) {
                downloads.remove(download);
            }
        }
        if (jobs.removeIf(SnapshotJob::isOver)) {
            planSave();
        }
        if (pressed || callsWait || isAnyGroupHeld() || mustCatchUp()) {
            return hurry();
        }
        long start = view.clock().nanos();
        SnapshotJob job = nextReadyJob();
        if (job == null) {
            return false;
        }
        double leisure = isAnyJobAwaited() || callsMaySoonWait ? 0 : policy.leisure();
        long end = start;
        if ((idle && leisure == 0) || start - restUntilNanos >= 0) {
            long nanos = step(job, false);
            end = view.clock().nanos();
            long factor = Math.round(1 / (SHARE - leisure * (SHARE - LEISURELY_SHARE))) - 1;
            restUntilNanos = end + factor * Math.clamp(nanos, 0, LONGEST_COUNTED_STEP_NANOS);
        }
        return leisure == 0 || end - restUntilNanos >= 0; // Otherwise the next call or tick is soon enough.
    }

    private boolean hurry() {
        long start = view.clock().nanos();
        for (int steps = 0; steps < PRESSED_STEPS && view.clock().nanos() - start < PRESSED_NANOS; steps++) {
            SnapshotJob job = nextReadyJob();
            if (job == null) {
                return false;
            }
            step(job, true);
        }
        return true;
    }

    private long step(SnapshotJob job, boolean hurried) {
        if (!(job instanceof SnapshotJob.Digest)) {
            advancingUntil = view.now() + FollowerLag.STALL_MILLIS;
        }
        return job.step(view.clock(), hurried);
    }

    /** A snapshot keeps the old values of what calls change before it is written. At the bound, its group's changes wait for it, unless it is not getting on: a second try would only meet the same. */
    private void limitKeptBytes() {
        long spare = budget.memory().spareBytes();
        long kept = jobs.stream().mapToLong(SnapshotJob::keptBytes).sum();
        pressed = kept > spare / 2;
        oldValueBytes = jobs.stream()
                .filter(job -> !(job instanceof SnapshotJob.Digest)
                        && !(job instanceof SnapshotUpload upload && upload.isStuck()))
                .mapToLong(SnapshotJob::oldValueBytes)
                .sum();
        boolean overfull = kept > Math.max(2 * spare, leastKeptBytes());
        long averageKept = kept / Math.max(1, jobs.size());
        long now = view.now();
        for (SnapshotJob job : List.copyOf(jobs)) {
            boolean tooCostly = overfull && job.keptBytes() >= averageKept;
            if (job.isSpoilt()) {
                job.group.needsHeldSnapshot |= !(job instanceof SnapshotJob.Digest);
                cancel(job);
            } else if (job.isWorthHoldingFor(now)) {
                job.holdGroup(overfull && job.oldValueBytes() > 0);
            } else if (tooCostly) {
                LOG.warn(
                        "Group {}: giving up a snapshot that keeps too many old values and is not worth waiting for",
                        job.group.id);
                cancel(job);
            } else {
                job.releaseGroup();
            }
        }
    }

    private boolean isAnyGroupHeld() {
        for (SnapshotJob job : jobs) {
            if (job.holdsGroup()) {
                return true;
            }
        }
        return false;
    }

    /** Slow calls in a row leave their group's job a single turn between them, and one chunk for each would starve it. */
    private boolean mustCatchUp() {
        for (SnapshotJob job : jobs) {
            if ((isAwaited(job) || wantedAt.containsKey(job.group.id)) && job.mayCatchUp()) {
                return true;
            }
        }
        return false;
    }

    private boolean isAnyJobAwaited() {
        for (SnapshotJob job : jobs) {
            if (isAwaited(job)) {
                return true;
            }
        }
        return !wantedAt.isEmpty() || view.trial().isOn();
    }

    private static boolean isAwaited(SnapshotJob job) {
        return isSent(job) && !job.isDrained();
    }

    private static boolean isSent(SnapshotJob job) {
        return job instanceof SnapshotUpload || job instanceof Export;
    }

    private @Nullable SnapshotJob nextReadyJob() {
        for (int tried = 0; tried < jobs.size(); tried++) {
            nextJob = (nextJob + 1) % jobs.size();
            if (jobs.get(nextJob).canStep()) {
                return jobs.get(nextJob);
            }
        }
        return null;
    }

    private void planSave() {
        policy.review();
        if (store.isOutOfRoom()) {
            giveUpUnfinishedFiles();
            return;
        }
        uploads().forEach(this::makeWayForSave);
        jobsOfKind(Export.class).forEach(this::makeWayForSave);
        GroupReplica group =
                jobs.stream().anyMatch(SnapshotJob.Save.class::isInstance) ? null : policy.next(this::maySave);
        if (group != null) {
            start(group, () -> new SnapshotJob.Save(group, store));
        }
    }

    /** They would keep the last room from the log, and nodes that share a disk would wait for each other's for ever. */
    private void giveUpUnfinishedFiles() {
        jobsOfKind(SnapshotJob.Save.class).forEach(this::cancel);
        jobsOfKind(Export.class).stream().filter(Export::hasSpool).forEach(this::cancel);
        List.copyOf(downloads).forEach(download -> cancelDownload(download.group));
    }

    /** A slow peer must not keep the log from being freed. Starting again is the last resort: it might never finish. */
    private void makeWayForSave(SnapshotUpload upload) {
        if (callsWait || upload.holdsGroup()) {
            upload.hurry();
        }
        upload.readAhead(
                policy.isOverdue(upload.group, 0.5)
                        ? budget.memory().spareBytes()
                                / Math.max(MAX_UPLOADS, uploads().size())
                        : 0);
        if (upload.waitsForPeer() && policy.isOverdue(upload.group, upload.isStuck() ? 1 : 2)) {
            cancel(upload);
        }
    }

    /** Nor must a slow backup. Without the disk to spool it, calls are slowed, and it ends before the log fills the disk. */
    private void makeWayForSave(Export export) {
        if (budget.condition().hasDiskToCopyState()) {
            if (pressed || callsMaySoonWait || policy.isOverdue(export.group, 0.5)) {
                export.spoolTo(store);
            }
        } else if (budget.condition().isReserveNearlyGone()
                && (export.hasSpool() || (!export.isDrained() && policy.isOverdue(export.group, 1)))) {
            LOG.warn("Group {}: giving up a slow backup, which would fill the disk", export.group.id);
            cancel(export);
        }
    }

    void start(GroupReplica group, Supplier<SnapshotJob> job) {
        cancel(jobOf(group));
        SnapshotJob begun = job.get();
        if (group.needsHeldSnapshot && begun.isWorthHoldingFor(view.now())) {
            begun.holdGroupThroughout();
        }
        jobs.add(begun);
    }

    private void cancel(@Nullable SnapshotJob job) {
        if (job != null) {
            job.cancel();
            jobs.remove(job);
        }
    }

    /** A busy group's save at leisure can take half a minute, which a group that lacks a replica cannot spare. */
    private boolean givesWayToUpload(GroupReplica group) {
        return isFree(group) || jobOf(group) instanceof SnapshotJob.Save;
    }

    private boolean maySave(GroupReplica group) {
        return isFree(group) && !group.isBusy() && !wantedAt.containsKey(group.id);
    }

    /** An audit gives way to anything else. */
    private boolean isFree(GroupReplica group) {
        SnapshotJob job = jobOf(group);
        return job == null || job instanceof SnapshotJob.Digest;
    }

    /** The job that keeps others from taking a snapshot of the group. */
    @Nullable
    SnapshotJob jobOf(GroupReplica group) {
        return jobs.stream()
                .filter(job -> job.group == group && !(isSent(job) && job.isDrained()))
                .findFirst()
                .orElse(null);
    }

    private List<SnapshotUpload> uploads() {
        return jobsOfKind(SnapshotUpload.class);
    }

    private <T> List<T> jobsOfKind(Class<T> kind) {
        return jobs.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    @Nullable
    Export exportOf(GroupReplica group) {
        return jobsOfKind(Export.class).stream()
                .filter(export -> export.group == group)
                .findFirst()
                .orElse(null);
    }

    private @Nullable SnapshotUpload uploadOf(GroupReplica group) {
        return uploads().stream()
                .filter(upload -> upload.group == group)
                .findFirst()
                .orElse(null);
    }

    private @Nullable SnapshotDownload downloadOf(GroupReplica group) {
        return downloads.stream()
                .filter(download -> download.group == group)
                .findFirst()
                .orElse(null);
    }
}

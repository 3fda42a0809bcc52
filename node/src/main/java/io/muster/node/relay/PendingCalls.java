package io.muster.node.relay;

import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A relay's unanswered calls, by tag. Most are only rows of its sheets, until somebody asks for one. */
final class PendingCalls {
    final CallSheets sheets;

    private final Long2ObjectLinkedOpenHashMap<PendingCall> underWay = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<PendingCall> waiting = new Long2ObjectLinkedOpenHashMap<>();
    private final RelayShares shares;
    private final PathCounters counters;

    /** Picks the rows that must leave. */
    interface RowTest {
        boolean test(CallSheet sheet, int row, ClientRequest request);
    }

    PendingCalls(RelayShares shares, RandomGenerator random, PathCounters counters) {
        this.shares = shares;
        this.counters = counters;
        sheets = new CallSheets(random);
    }

    boolean isEmpty() {
        return underWayCount() == 0 && waiting.isEmpty();
    }

    int underWayCount() {
        return sheets.rows() + underWay.size();
    }

    int waitingCount() {
        return waiting.size();
    }

    /** Lists the call under a new tag, which has these flags. */
    void list(PendingCall call, long flags) {
        unlist(call);
        call.tag = sheets.takeTags(1) | flags;
        enlist(call);
    }

    /** In place of listing it. Its request pays what it will weigh if it leaves, and must be charged next. */
    void addRow(CallSheet sheet, PendingCall call) {
        sheets.add(sheet, call);
        call.request.stageBytes += PendingCall.weightOf(call.length);
    }

    /** Charges what a listed call now weighs to this share, in place of its last charge. */
    void charge(PendingCall call, Share share) {
        if ((share == Share.WAITING) == (call.share == Share.WAITING)) {
            shares.charge(call, share);
        } else {
            unlist(call);
            shares.charge(call, share);
            enlist(call);
        }
    }

    /** A row leaves its sheet for this. */
    @Nullable
    PendingCall find(long tag) {
        CallSheet sheet = sheets.sheetOf(tag);
        return sheet == null ? findListed(tag) : leave(sheet, CallSheet.rowOf(tag));
    }

    /** A row stays where it is. */
    @Nullable
    ClientRequest requestOf(long tag) {
        CallSheet sheet = sheets.sheetOf(tag);
        if (sheet != null) {
            return sheet.requestAt(CallSheet.rowOf(tag));
        }
        PendingCall call = findListed(tag);
        return call == null ? null : call.request;
    }

    /** Lists the calls of these rows. */
    void listRows(RowTest leaves) {
        for (CallSheet sheet : sheets.all()) {
            for (int row = 0; row < sheet.rows() && !sheet.isEmpty(); row++) {
                ClientRequest request = sheet.requestAt(row);
                if (request != null && leaves.test(sheet, row, request)) {
                    leave(sheet, row);
                }
            }
        }
    }

    /** The one way out of a sheet, for a call that does not simply succeed. */
    private PendingCall leave(CallSheet sheet, int row) {
        PendingCall call = sheet.callAt(row);
        sheets.strike(sheet, row);
        counters.count(PathEvent.CALLS_LOOKED_AFTER);
        // Its chain may still be among the waiting, but it has been sent and is not known to wait.
        shares.charge(call, call.share == Share.WAITING ? Share.RESERVE : call.share);
        call.request.stageBytes -= call.weight();
        if (!call.request.hasEnded) {
            shares.charge(call.request, call.request.share);
        }
        enlist(call);
        return call;
    }

    void remove(PendingCall call) {
        unlist(call);
        shares.release(call);
    }

    /** Those that are listed. The action may remove calls, or make them wait. */
    void forEachUnderWay(Consumer<PendingCall> action) {
        for (PendingCall call : underWay.values().toArray(new PendingCall[0])) {
            if (call.isListed && call.share != Share.WAITING) {
                action.accept(call);
            }
        }
    }

    /** The action must leave them where they are. */
    void forEachWaiting(Consumer<PendingCall> action) {
        waiting.values().forEach(action);
    }

    /** Gives each waiting call in turn. There must be one. */
    PendingCall nextWaiting() {
        return waiting.getAndMoveToLast(waiting.firstLongKey());
    }

    private @Nullable PendingCall findListed(long tag) {
        PendingCall call = underWay.get(tag);
        return call == null ? waiting.get(tag) : call;
    }

    private void enlist(PendingCall call) {
        call.isListed = true;
        tableOf(call).put(call.tag, call);
    }

    private void unlist(PendingCall call) {
        if (call.isListed) {
            call.isListed = false;
            tableOf(call).remove(call.tag);
        }
    }

    private Long2ObjectMap<PendingCall> tableOf(PendingCall call) {
        return call.share == Share.WAITING ? waiting : underWay;
    }
}

package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.Arguments;
import io.muster.objects.core.Partial;
import io.muster.objects.map.LiveMap;
import io.muster.objects.rendezvous.LiveAllreduce;
import io.muster.objects.tasks.TaskSet;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.TaskCalls;
import io.muster.protocol.Values;
import io.muster.state.api.AbandonedBatch;
import io.muster.state.apply.StagedWrites.Write;
import io.muster.state.compat.SharedPieces;
import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.core.QuotaSteps;
import io.muster.state.core.Replies;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.namespace.Waiter;
import io.muster.state.namespace.Waits;
import io.muster.state.records.Envelope;
import io.muster.state.table.CopyOnWrite;
import io.muster.state.types.TypeTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The methods of {@code $range} that hold a batch of tasks' writes unseen, and make or drop them once its set has
 * decided. Each acts on one piece of the batch, in the call's slot and namespace, and can be repeated or come late.
 *
 * <ul>
 *   <li>{@code stage BATCH TURN SET WORKER}, followed by the writes: a ticket. A late copy gets a new one, which no
 *       commit names, so its writes can never be made. A merge of the wrong shape gives BAD_ARGUMENT, and CONFLICT
 *       means that the batch must give way to another. {@link CheckedKeys} may precede a write.
 *   <li>{@code stage-any-shape}: the same, and in version 5 with no check of shapes.
 *   <li>{@code apply-staged BATCH TURN TICKET}: null once the writes have been made, why one was refused, or false if
 *       it has got further, and should be called again at once.
 *   <li>{@code discard-staged BATCH TURN}: null.
 * </ul>
 */
public final class Staging {
    public static final String STAGE = "stage";
    public static final String APPLY = "apply-staged";
    public static final String DISCARD = "discard-staged";

    private static final byte[] STAGE_BYTES = STAGE.getBytes(UTF_8);
    private static final byte[] STAGE_ANY_SHAPE_BYTES = "stage-any-shape".getBytes(UTF_8);
    private static final byte[] APPLY_BYTES = APPLY.getBytes(UTF_8);
    private static final byte[] DISCARD_BYTES = DISCARD.getBytes(UTF_8);
    private static final byte[] DELETE_BYTES = "delete".getBytes(UTF_8);
    private static final byte[] NOT_YET = Status.LATER.result("the writes are waiting for room or for their type");
    private static final byte[] NO_ROOM =
            Status.FULL.result("a node is short of memory or disk, so it may not add data");
    private static final byte[] OVER_QUOTA = Status.FULL.result(QuotaSteps.CAUSE + ", so it may not add data");

    private final TypeTable types;
    private final GroupNamespaces namespaces;
    private final ObjectHost host;
    private final Dispatcher dispatcher;

    /** At the last search, which a state that is new to this replica has yet to have. It is not replicated. */
    private boolean foundAbandonedBatches = true;

    Staging(TypeTable types, GroupNamespaces namespaces, ObjectHost host, Dispatcher dispatcher) {
        this.types = types;
        this.namespaces = namespaces;
        this.host = host;
        this.dispatcher = dispatcher;
    }

    /**
     * Begins one of the writes that follow the arguments of {@code stage}. Its operation fills the section that this returns.
     *
     * @param total whether its arguments are what a {@link Partial} wrote
     * @param leads whether it is the first of its task's writes there
     */
    public static int beginWrite(ByteWriter out, boolean total, boolean leads) {
        return out.bool(total).bool(leads).beginSection();
    }

    public static boolean stages(CallView call) {
        return Slots.isRangeCall(call)
                && (call.method().is(STAGE_BYTES)
                        || call.method().is(STAGE_ANY_SHAPE_BYTES)
                        || SharedPieces.areStagedBy(call));
    }

    public static boolean handles(CallView call) {
        return Slots.isRangeCall(call)
                && (stages(call)
                        || call.method().is(APPLY_BYTES)
                        || call.method().is(DISCARD_BYTES));
    }

    byte[] run(Envelope envelope, boolean full, Replies replies) {
        CallView call = envelope.call();
        byte[] refusal = namespaces.refusal(call.namespace());
        if (refusal != null) {
            return refusal;
        }
        NamespaceState space = namespaces.change(call.namespace());
        ByteReader in = call.arguments();
        Arguments arguments = new Arguments("staging", in);
        try {
            long batch = arguments.integer("BATCH");
            long turn = arguments.integer("TURN");
            String piece = Long.toHexString(batch) + "/" + turn;
            byte[] name = Slots.nameIn(Slots.ofKey(envelope.objectKey()), piece);
            long key = Slots.keyOfName(name, 0, name.length);
            StoredObject found = space.objects.find(key, name, 0, name.length);
            StagedWrites staged = found != null && found.live instanceof StagedWrites writes ? writes : null;
            if (stages(call)) {
                long[] others = {};
                if (found == null) {
                    staged = new StagedWrites();
                    staged.batch = batch;
                    staged.turn = turn;
                    others = readLabel(staged, call, arguments);
                    PieceRoom room = readWrites(space, staged, in);
                    admit(space, call, key, new StoredObject(name, staged), room, full);
                }
                return staged == null ? Status.WRONG_TYPE.result("the name is taken") : tell(others, staged, replies);
            }
            if (found == null || staged == null) {
                if (call.method().is(APPLY_BYTES) && !host.rules().hasExactNumbers()) {
                    namespaces.clocks.oldNumbers.noteAbsent(
                            OldNumbers.idOf(space.generation, key), arguments.integer("TICKET"));
                }
                return CommonResults.NULL;
            }
            if (call.method().is(APPLY_BYTES)) {
                if (isMeant(space, key, found, arguments.integer("TICKET"))) {
                    return apply(space, key, found, replies);
                }
                return CommonResults.NULL;
            }
            host.delete(space, key, found, replies);
            return CommonResults.NULL;
        } catch (Refusal e) {
            return host.account.wasPutOff() ? NOT_YET : host.account.wasShort() ? noRoom(space) : e.result();
        } catch (MalformedException e) {
            return Status.BAD_ARGUMENT.result("bad staged writes: " + e.getMessage());
        } finally {
            host.account.cancel();
            host.letGo();
        }
    }

    private void admit(
            NamespaceState space, CallView call, long key, StoredObject piece, PieceRoom room, boolean full) {
        StagedWrites staged = (StagedWrites) piece.live;
        space.shapes.add(piece);
        try {
            if (host.rules().checksShapesByKey()) {
                staged.stagedAt = namespaces.clocks.now;
                PieceShapes.requireFitWithMaps(room);
            } else if (host.rules().checksStagedShapes() && call.method().is(STAGE_BYTES)) {
                Version5Shapes.check(staged, room, space, Slots.ofKey(key), namespaces.clocks.now);
            }
            reserve(space, call, room, full);
            if (host.rules().checksShapesByKey()) {
                // Only now, since a piece that waits for room comes many times.
                new PieceShapes(namespaces, space).check(piece, room);
            }
            host.account.settle();
        } catch (Refusal e) {
            space.shapes.remove(piece);
            throw e;
        }
        add(space, key, piece);
    }

    /** A piece that an old entry means takes that entry's ticket, since its set knows it by that. */
    private boolean isMeant(NamespaceState space, long key, StoredObject piece, long ticket) {
        StagedWrites staged = (StagedWrites) piece.live;
        if (host.rules().hasExactNumbers()) {
            return staged.ticket == ticket;
        }
        OldNumbers numbers = namespaces.clocks.oldNumbers;
        long id = OldNumbers.idOf(space.generation, key);
        if (numbers.meansPiece(id, staged.ticket, ticket)) {
            namespaces.snapshots.beforeChange(space.generation, piece);
            staged.ticket = ticket;
            return true;
        }
        if (!numbers.wasUsed(id, ticket)) {
            numbers.noteGuess(id);
        }
        return false;
    }

    /** Returns OTHERS. */
    private long[] readLabel(StagedWrites staged, CallView call, Arguments arguments) {
        staged.set = arguments.bytes("SET");
        staged.worker = arguments.integer("WORKER");
        long[] others = SharedPieces.readOthers(call, arguments);
        staged.batches = 1 + others.length / 2;
        return others;
    }

    private PieceRoom readWrites(NamespaceState space, StagedWrites staged, ByteReader in) {
        PieceRoom room = new PieceRoom(types, space, host.rules());
        while (in.hasMore()) {
            CheckedKeys checked = host.rules().checksShapesByKey() ? CheckedKeys.read(in) : null;
            staged.add(room.add(Write.read(in, host.rules()), checked));
        }
        return room;
    }

    private static byte[] tell(long[] others, StagedWrites staged, Replies replies) {
        return staged.batches == 1
                ? Values.result(staged.ticket)
                : SharedPieces.tell(others, staged.ticket, staged.batches, staged.batch, replies);
    }

    private void reserve(NamespaceState space, CallView call, PieceRoom room, boolean full) {
        if (full || space.overQuota) {
            throw new Refusal(Status.FULL, messageOf(noRoom(space)));
        }
        host.account.begin(call, false, 0);
        host.account.admit(Purpose.ORDINARY);
        host.account.reserveFootprint(room.footprint());
        host.requireRoomToSend(room.longestNewValue());
    }

    private void add(NamespaceState space, long key, StoredObject object) {
        if (namespaces.clocks.oldNumbers.doubts(namespaces.clocks.nextNumber)) {
            namespaces.clocks.oldNumbers.awaitConfirmation(OldNumbers.idOf(space.generation, key));
        }
        ((StagedWrites) object.live).ticket = namespaces.clocks.nextNumber++;
        namespaces.snapshots.markNew(object);
        space.objects.add(key, object);
        host.change(
                space, key, object, Replies.NONE, timer -> timer.wakeAt(timer.now() + StagedWrites.PATIENCE_MILLIS));
    }

    /** A piece that has failed stays until its set has been told, so that a second driver does not take it for done. */
    private byte[] apply(NamespaceState space, long key, StoredObject object, Replies replies) {
        StagedWrites staged = (StagedWrites) object.live;
        namespaces.snapshots.beforeChange(space.generation, object);
        boolean putOff = false;
        boolean gotFurther = false;
        boolean mustWait = false;
        for (int place = 0; place < staged.size() && !putOff && !mustWait && staged.failure() == null; place++) {
            Write write = staged.pending(place);
            if (write != null) {
                mustWait = mustWait(staged, write);
                putOff = !mustWait && !make(space, staged, place, write, replies);
                gotFurther |= !mustWait && !write.retried();
            }
        }
        space.objects.reweigh(key, object);
        space.shapes.onChanged(object);
        if (staged.failure() != null) {
            return Values.result(staged.failure());
        }
        if (mustWait && gotFurther) {
            return CommonResults.of(false);
        }
        if (putOff || staged.isRunning()) {
            return NOT_YET;
        }
        host.delete(space, key, object, replies);
        return CommonResults.NULL;
    }

    /** Only another task's call of a deployed type may queue behind one that has yet to end. A delete would end it. */
    private boolean mustWait(StagedWrites staged, Write write) {
        return staged.isRunning()
                && host.rules().ordersStagedWrites()
                && !(write.leads()
                        && dispatcher.hook.claims(write.view())
                        && !write.view().method().is(DELETE_BYTES));
    }

    /** Returns false, having done nothing, if the replicas have yet to grant it room. */
    private boolean make(NamespaceState space, StagedWrites staged, int place, Write write, Replies replies) {
        CallView call = write.view();
        ByteReader total = write.total() ? call.arguments() : null;
        if (total != null && !write.isPacked() && host.rules().packsTotals()) {
            boolean isOfRound = host.rules().packsOldContributions()
                    && LiveAllreduce.TYPE.name().equals(call.type().toString());
            total = isOfRound ? LiveAllreduce.packOldTotal(total) : LiveMap.packOldTotal(total);
        }
        boolean ran = dispatch(space, call, total, write.room(), replies);
        if (!ran && host.account.wasPutOff()) {
            return false;
        }
        host.account.settle();
        if (ran && host.ending() == ObjectHost.Ending.PARKED) {
            // A deployed type's method, which ends later. With a wait limit of 0, it cannot stay.
            Waiter waiter = host.addWaiter(null, new Envelope().wrap(0, 0, 0, write.call(), 0, write.call().length));
            staged.began(place, waiter.number);
            host.ring(space, waiter, replies);
        } else {
            staged.ended(place, !ran ? noRoom(space) : host.hasFailed() ? host.result() : CommonResults.NULL);
        }
        return true;
    }

    private boolean dispatch(
            NamespaceState space, CallView call, @Nullable ByteReader total, long room, Replies replies) {
        host.account.cancel();
        host.account.begin(call, space.overQuota, 0);
        host.account.drawOn(host.rules().forecastsStagedWrites() ? room : 2 * Footprint.atMost(room));
        if (total != null) {
            host.combineNext(total, 1);
        }
        boolean ran = dispatcher.apply(space, call, Slots.keyOf(call), false, replies);
        host.endCombined();
        space.clients.results.forgetUnheld(); // Nobody hears a staged write's result.
        return ran;
    }

    /** A call with no client has stopped waiting. If it was a staged write, that has ended, or must wait for room. */
    static void onAnswer(NamespaceState space, CopyOnWrite snapshots, Waiter waiter, byte[] answer, LogRules rules) {
        int slot = Slots.ofKey(waiter.waits.key);
        for (Waits waits : space.room.byObject()) {
            if (Slots.ofKey(waits.key) == slot
                    && waits.object.live instanceof StagedWrites staged
                    && staged.awaits(waiter.number)) {
                snapshots.beforeChange(space.generation, waits.object);
                if (answer[0] == Status.FULL.code() && rules.forecastsStagedWrites()) {
                    staged.putBack(waiter.number);
                } else {
                    staged.answered(waiter.number, answer);
                }
                space.objects.reweigh(waits.key, waits.object);
            }
        }
    }

    /** Both kinds belong to objects that have timers, and arise only when one rings or is restored. */
    List<AbandonedBatch> abandonedBatches() {
        List<AbandonedBatch> found = new ArrayList<>();
        if (!host.takeChangedOutsideCalls() && !foundAbandonedBatches) {
            return found;
        }
        for (NamespaceState space : namespaces.all()) {
            for (Waits waits : space.sealed ? List.<Waits>of() : space.room.byObject()) {
                if (waits.object.live instanceof TaskSet set) {
                    set.overdue(namespaces.clocks.now)
                            .forEach(late -> found.add(new AbandonedBatch.Unapplied(
                                    space.generation, waits.object.name, late.batch(), late.receipts())));
                } else if (waits.object.live instanceof StagedWrites staged && staged.overdue) {
                    found.add(new AbandonedBatch.Unsettled(
                            space.generation,
                            staged.set,
                            staged.batch,
                            keeperOf(staged, space),
                            Slots.ofKey(waits.key),
                            staged.turn));
                }
            }
        }
        foundAbandonedBatches = !found.isEmpty();
        return found;
    }

    /** Over a quota, others need a piece's room. So it is kept only while its home asks for that, whatever its worker does. */
    private static long keeperOf(StagedWrites staged, NamespaceState space) {
        return space.overQuota && staged.worker != TaskCalls.CONTESTED ? staged.batch : staged.worker;
    }

    private static byte[] noRoom(NamespaceState space) {
        return space.overQuota ? OVER_QUOTA : NO_ROOM;
    }

    private static String messageOf(byte[] result) {
        return new String(result, 1, result.length - 1, UTF_8);
    }
}

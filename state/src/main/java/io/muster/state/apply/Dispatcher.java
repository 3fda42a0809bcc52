package io.muster.state.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.objects.core.Arguments;
import io.muster.objects.core.LiveObject;
import io.muster.objects.core.ObjectType;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.leases.Lessor;
import io.muster.objects.leases.LiveQueue;
import io.muster.objects.tasks.TaskSet;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.WillCalls;
import io.muster.state.compat.Format4Semaphore;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.records.Client;
import io.muster.state.records.Envelope;
import io.muster.state.records.ResultPool;
import io.muster.state.types.StoredType;
import io.muster.state.types.TypeTable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes a call to its object, making or deleting that if need be, or else to the hook that claims it. How the call ended
 * is left in the host. What is public here is all that an {@link Extension} is given of its group.
 */
public final class Dispatcher {

    private static final byte[] WAITS_QUESTION = BuiltInMethods.WAITS_QUESTION.getBytes(UTF_8);

    public final TypeTable types;
    public final GroupNamespaces namespaces;
    public final ObjectHost host;
    final CallHook hook;
    private final HotSampler sampler;

    /** As last given to {@code GroupState.foreseeHolds}. */
    public Map<Long, HoldEvidence> foreseenHolds = Map.of();

    /** What the members of a list all call. */
    static final class Callee {
        private final TypeTable.Method method;
        final StoredObject object;

        /** Of a method that only reads, once it has run. */
        private byte @Nullable [] result;

        private Callee(TypeTable.Method method, StoredObject object) {
            this.method = method;
            this.object = object;
        }
    }

    Dispatcher(TypeTable types, GroupNamespaces namespaces, ObjectHost host, HotSampler sampler, Extension extension) {
        this.types = types;
        this.namespaces = namespaces;
        this.host = host;
        this.sampler = sampler;
        hook = extension.hookInto(this);
    }

    /** Answers a call that has skipped the log. */
    void read(Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        NamespaceState space = namespaces.find(call.namespace());
        if (hook.claims(call)) {
            hook.read(space, envelope, replies);
        } else if (asksWhetherUnlistedTypeWaits(call)) {
            envelope.answer(Values.result(false), replies);
        } else {
            readMethod(space, call, envelope.objectKey());
            host.answer(envelope, replies);
        }
        host.releaseResult();
    }

    /** Clients take any type that {@link BuiltInMethods} lacks for a deployed one, though a node may have been built with it. */
    private boolean asksWhetherUnlistedTypeWaits(CallView call) {
        return call.method().is(WAITS_QUESTION)
                && BuiltInMethods.isDeployed(call)
                && types.named(call.bytes(), call.type().offset(), call.type().length()) != null;
    }

    boolean apply(NamespaceState space, CallView call, long key, boolean full, Replies replies) {
        if (BuiltInMethods.isReceipt(call) && host.rules().hasLeases()) {
            host.complete(CommonResults.NULL);
            return host.account.admitWork(Purpose.FREEING, 0, 0) == RoomVerdict.ADMITTED;
        }
        return hook.claims(call)
                ? hook.apply(space, call, key, full, replies)
                : applyMethod(space, call, key, full, replies);
    }

    public void readMethod(@Nullable NamespaceState space, CallView call, long key) {
        try {
            TypeTable.Method method = types.methodOf(call);
            host.read(objectToRead(space, call, key, method), method.name(), call);
        } catch (Refusal refusal) {
            host.complete(refusal.result());
        }
    }

    /** The call's object, or a fresh one that is not kept. Throws {@link Refusal} unless the method only reads. */
    public StoredObject objectToRead(@Nullable NamespaceState space, CallView call, long key, TypeTable.Method method) {
        if (method.effect() != Effect.READS) {
            throw new Refusal(Status.BAD_ARGUMENT, needsIdentity(call));
        }
        StoredObject object = space == null ? null : find(space, key, call, method.type());
        return object == null ? create(call, method.type()) : object;
    }

    /** Runs a committed call. Returns false, having done nothing, if there is no room for it. */
    public boolean applyMethod(NamespaceState space, CallView call, long key, boolean full, Replies replies) {
        return applyMethod(space, call, key, null, full, replies);
    }

    /**
     * The call's method and object, which stay the same for as long as only calls with its operation run. Null if they may not,
     * or if the call is not for a method of an object that exists.
     */
    @Nullable
    Callee calleeOf(Envelope envelope) {
        CallView call = envelope.call();
        NamespaceState space = namespaces.find(call.namespace());
        StoredObject object = space == null ? null : space.objectOf(call, envelope.objectKey());
        if (object == null || BuiltInMethods.isReceipt(call) || hook.claims(call)) {
            return null;
        }
        try {
            TypeTable.Method method = types.methodOf(call);
            return method.deletes() || method.type() != object.live.type() ? null : new Callee(method, object);
        } catch (Refusal _) {
            return null;
        }
    }

    /** The same, with the callee if that is known. */
    boolean applyMethod(
            NamespaceState space, CallView call, long key, @Nullable Callee callee, boolean full, Replies replies) {
        try {
            TypeTable.Method method = callee == null ? types.methodOf(call) : callee.method;
            StoredObject found = callee == null ? find(space, key, call, method.type()) : count(space, callee.object);
            host.account.limitByQuota(space.quotaStep);
            if (LeaseCalls.isOnLease(call) && host.rules().hasLeases()) {
                applyOnLease(space, call, key, method, found, replies);
                return true;
            }
            if (found == null && method.version() > 0 && method.name().equals(WillCalls.FORFEIT)) {
                host.account.admit(Purpose.FREEING); // A death must not bring a deleted object back.
                host.complete(CommonResults.NULL);
                return true;
            }
            boolean releases = full && releasesWaiter(call, method, found);
            host.account.admit(releases ? Purpose.UNCHECKED : purposeOf(call, method, found));
            if (found != null && call.isSystem() && call.kind() > CallHeader.GENERATED) {
                chargeSponsor(space, call, key, found, replies);
            }
            if (method.deletes()) {
                delete(space, key, found, call, replies);
            } else if (method.effect() == Effect.READS && !(method.type() instanceof StoredType)) {
                read(found == null ? create(call, method.type()) : found, method, call, callee);
                checkResult(space.clients.results);
            } else if (full
                    && !releases
                    && !method.alwaysHasRoom()
                    && (found == null || method.effect() == Effect.GROWS)) {
                return false;
            } else {
                StoredObject object = found == null ? create(call, method.type()) : found;
                host.account.reserveData(found == null ? roomToMake(object) : 0);
                host.update(space, key, object, method.name(), call, replies);
                if (found == null) {
                    space.objects.add(key, object);
                } else {
                    space.objects.reweigh(key, object);
                }
            }
        } catch (Refusal refusal) {
            space.clients.results.forgetUnheld();
            if (host.account.wasShort()) {
                host.letGo();
                return false;
            }
            host.complete(refusal.result());
        }
        return true;
    }

    /** Waiters take room, and must not keep out what they wait for. Such a call adds about as much as its waiter gives up. */
    private boolean releasesWaiter(CallView call, TypeTable.Method method, @Nullable StoredObject found) {
        return found != null
                && method.effect() == Effect.GROWS
                && call.kind() == CallHeader.GENERATED
                && call.argumentsLength() <= Room.SLIGHT_BYTES
                && host.rules().releasesWaitersWhenFull()
                && found.live.handsToWaiter(method.name());
    }

    private void chargeSponsor(NamespaceState space, CallView call, long key, StoredObject object, Replies replies) {
        if (object.live instanceof LiveObject.Sponsor sponsor && host.rules().chargesSystemRecords()) {
            String method = call.method().toString();
            long bytes = Client.bytesOfRecord(call, true)
                    + call.argumentsLength()
                    + (call.kind() == CallHeader.STEP ? call.step().length() : 0);
            String objection = sponsor.objectionTo(method, call.arguments(), bytes);
            if (objection != null) {
                throw host.account.shortageFor(objection);
            }
            host.change(space, key, object, replies, _ -> sponsor.onRecorded(method, call.arguments(), bytes));
        }
    }

    private int roomToMake(StoredObject object) {
        return StoredObject.NEW_OBJECT_BYTES
                + object.name.length
                + (host.rules().chargesTablesOfNewObjects() ? object.live.tableBytes() : 0);
    }

    /**
     * Tells the call's object, if others may wait there for this call, that it was refused for good. The others may be
     * yet to come, so the object is made, unless even the last of the reserve is spent.
     */
    void reportRefusal(NamespaceState space, CallView call, long key, boolean full, byte[] refusal, Replies replies) {
        ObjectType type =
                types.named(call.bytes(), call.type().offset(), call.type().length());
        StoredObject found = space.objectOf(call, key);
        boolean mayCreate =
                host.rules().failsRoundsOnEveryRefusal() ? host.account.hasRoomForNotice(space.quotaStep) : !full;
        if (type == null || !host.rules().failsRounds() || (found == null && !mayCreate)) {
            return;
        }
        StoredObject object = found == null ? create(call, type) : found;
        if (object.live instanceof LiveObject.Collective collective && object.live.type() == type) {
            if (found == null) {
                space.objects.add(key, object);
            }
            ByteReader arguments = call.arguments();
            String cause = new String(refusal, 1, refusal.length - 1, UTF_8);
            host.change(space, key, object, replies, context -> collective.onRefusal(arguments, cause, context));
        }
    }

    private Purpose purposeOf(CallView call, TypeTable.Method method, @Nullable StoredObject found) {
        // The calls that a hook makes for one of its own have no identity. It has had them admitted together.
        if (call.kind() == CallHeader.UNRECORDED || (method.deletes() && found != null)) {
            return Purpose.UNCHECKED;
        } else if (call.isSystem()) {
            return host.rules().chargesSystemRecords() ? purposeOfSystemCall(call, method) : Purpose.UNCHECKED;
        }
        if (found != null
                && found.live instanceof Format4Semaphore semaphore
                && method.name().equals("release")
                && host.rules().releasesOnFullNodes()) {
            return semaphore.wouldRelease(argumentsOf(call)) ? Purpose.UNCHECKED : Purpose.FREEING;
        }
        if (found != null && found.live instanceof TaskSet && TaskSet.passesFullNodes(method.name(), host.rules())) {
            return Purpose.FREEING;
        }
        boolean claimsForDelete = method.deletes() && host.rules().keepsRoomForClaimsOfDeletes();
        if (method.alwaysHasRoom() && (method.effect() == Effect.GROWS || claimsForDelete)) {
            return Purpose.CHECKPOINT;
        }
        return method.deletes() || method.alwaysHasRoom() || (method.effect() == Effect.SHRINKS && found != null)
                ? Purpose.FREEING
                : Purpose.ORDINARY;
    }

    /** An unnamed client's changes pass full nodes, since their records are short and go by themselves. */
    private static Purpose purposeOfSystemCall(CallView call, TypeTable.Method method) {
        if (call.kind() == CallHeader.GENERATED) {
            return method.effect() == Effect.READS ? Purpose.FREEING : Purpose.UNCHECKED;
        }
        return method.name().equals("drop") ? Purpose.FREEING : Purpose.ORDINARY;
    }

    /** Such a call never makes its object, and gets through a full node. */
    private void applyOnLease(
            NamespaceState space,
            CallView call,
            long key,
            TypeTable.Method method,
            @Nullable StoredObject found,
            Replies replies) {
        StoredObject object = found == null ? create(call, method.type()) : found;
        host.account.admit(purposeOnLease(call, method.name(), (Lessor) object.live));
        host.update(space, key, object, method.name(), call, replies);
        if (found != null) {
            space.objects.reweigh(key, found);
        }
    }

    private Purpose purposeOnLease(CallView call, String method, Lessor lessor) {
        try {
            if (host.rules().givesNamedTakesTheOldest()
                    && LeaseCalls.isNamedConfirm(call)
                    && lessor instanceof LiveQueue queue
                    && queue.mayRecordWithoutLease(call.arguments())) {
                return Purpose.FREEING;
            }
            Arguments arguments = argumentsOf(call);
            boolean isThere = lessor.hasLease(arguments);
            arguments.end();
            // An unnamed call's record takes the place of the lease that it ends. A named miss leaves no record.
            boolean addsNothing = call.kind() == CallHeader.GENERATED ? isThere && !method.equals("renew") : !isThere;
            return addsNothing ? Purpose.UNCHECKED : Purpose.FREEING;
        } catch (Refusal | MalformedException _) {
            return Purpose.FREEING;
        }
    }

    private static Arguments argumentsOf(CallView call) {
        return new Arguments(call.method().toString(), call.arguments());
    }

    private void read(StoredObject object, TypeTable.Method method, CallView call, @Nullable Callee callee) {
        if (callee != null && callee.result != null) {
            host.complete(callee.result);
            return;
        }
        host.read(object, method.name(), call);
        if (callee != null && host.ending() == ObjectHost.Ending.BYTES) {
            callee.result = host.result();
        }
    }

    /** A read has changed nothing, so it can still be refused once the size of its result is known. */
    private void checkResult(ResultPool results) {
        if (host.ending() == ObjectHost.Ending.BYTES && host.needsRoomFor(host.result(), results)) {
            host.account.checkResult(host.result().length);
        } else {
            host.takeCallers(Long.MAX_VALUE);
        }
    }

    public static String needsIdentity(CallView call) {
        return "this call of '" + call.method() + "' needs a client id and a sequence number";
    }

    private void delete(NamespaceState space, long key, @Nullable StoredObject object, CallView call, Replies replies) {
        if (call.argumentsLength() > 0) {
            throw new Refusal(Status.BAD_ARGUMENT, "'delete' takes no arguments");
        }
        if (object != null && outlivesDeletion(object.live)) {
            host.update(space, key, object, "delete", call, replies);
            space.objects.reweigh(key, object);
            return;
        }
        if (object != null) {
            host.delete(space, key, object, replies);
        }
        host.complete(Values.result(object != null));
    }

    private boolean outlivesDeletion(LiveObject object) {
        return object instanceof LiveObject.Deferring deployed
                ? (deployed.hasUntriedCalls() && host.rules().deletesEndOnlyWaits())
                        || (deployed.hasDueWaiters() && host.rules().deletesAfterDueWaiters() && !host.isStaged())
                : object.outlivesDeletion();
    }

    private @Nullable StoredObject find(NamespaceState space, long key, CallView call, ObjectType wanted) {
        StoredObject object = space.objectOf(call, key);
        if (object == null) {
            return null;
        }
        ObjectType actual = object.live.type();
        if (actual != wanted && !actual.name().equals(wanted.name())) {
            throw new Refusal(
                    Status.WRONG_TYPE, "'" + call.name() + "' is a " + actual.name() + ", not a " + wanted.name());
        }
        return count(space, object);
    }

    private StoredObject count(NamespaceState space, StoredObject object) {
        sampler.count(space.generation, object);
        return object;
    }

    private StoredObject create(CallView call, ObjectType type) {
        StoredObject object = new StoredObject(call.name().toArray(), host.create(type));
        namespaces.snapshots.markNew(object);
        return object;
    }
}

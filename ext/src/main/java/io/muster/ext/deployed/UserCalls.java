package io.muster.ext.deployed;

import static io.muster.state.apply.OperatorMethods.next;

import io.muster.objects.compat.LogRules;
import io.muster.objects.values.Refusal;
import io.muster.protocol.BuiltInMethods;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.Divergence;
import io.muster.state.apply.CallHook;
import io.muster.state.apply.Dispatcher;
import io.muster.state.apply.ObjectHost;
import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.core.Bytes;
import io.muster.state.core.Replies;
import io.muster.state.core.Room;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.StoredObject;
import io.muster.state.records.Envelope;
import io.muster.state.types.TypeTable;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gets the calls of deployed types run. The primary proposes {@link UserOutcome}s, and every replica checks and applies
 * them. Which objects are due an outcome is not replicated: a new primary finds them by their waiters. The code
 * itself runs on the {@code CodeThread}, on copies, so no call is waited for here.
 */
public abstract class UserCalls implements CallHook {
    /** Objects and groups take turns on the code thread, so one entry's worth is kept short. */
    private static final long NANOS_PER_ENTRY = 10_000_000;

    private static final int BYTES_PER_ENTRY = 256 << 10;
    private static final int OBJECTS_PER_ENTRY = 256;

    /** In place of a generation, at the end of an entry: the bytes that it is charged, and those that it lacked. */
    private static final long CHARGES = -1;

    private static final byte[] WAITS_QUESTION = BuiltInMethods.WAITS_QUESTION.getBytes(StandardCharsets.UTF_8);
    private static final byte[] BUSY = Status.LATER.result("too many calls of deployed types are under way");
    private static final byte[] UNAVAILABLE =
            Status.LATER.result("the primary cannot run deployed code: see `muster status`");

    private record Address(long generation, Bytes name) {
        long key() {
            return Slots.keyOfName(name.array(), 0, name.array().length);
        }
    }

    /** The outcomes of one entry, while the code thread makes them. */
    private static final class Draft {
        /** Those that are left when it is done did not get their turn. */
        final LinkedHashMap<Address, OutcomeMaker> makers = new LinkedHashMap<>();

        final ByteWriter outcomes = new ByteWriter();
        final LogRules rules;
        long charge;
        long wanted;
        volatile boolean done;

        Draft(LogRules rules) {
            this.rules = rules;
        }

        /** Returns the nanoseconds that the calls took. */
        long make(Programs programs, long maxCharge) {
            long nanos = 0;
            while (!makers.isEmpty() && wanted == 0 && nanos < NANOS_PER_ENTRY && outcomes.size() < BYTES_PER_ENTRY) {
                Address address = makers.firstEntry().getKey();
                OutcomeMaker maker = makers.firstEntry().getValue();
                UserOutcome outcome;
                try {
                    outcome = maker.make(programs, NANOS_PER_ENTRY, BYTES_PER_ENTRY, maxCharge - charge);
                } catch (Program.Unavailable _) {
                    break; // The calls wait for this node to recover, or for another primary.
                }
                makers.pollFirstEntry();
                outcome.write(outcomes.varint(address.generation).blob(address.name.array()));
                nanos += maker.nanos();
                charge += maker.charge();
                wanted = maker.wanted();
            }
            if (hasCharges()) {
                outcomes.varint(CHARGES).varint(charge).varint(wanted);
            }
            done = true;
            return nanos;
        }

        boolean hasCharges() {
            return charge > 0 || wanted > 0;
        }
    }

    private final Dispatcher group;
    private final Programs programs;
    private final Deployments deployments;
    private final GroupNamespaces namespaces;
    private final ObjectHost host;
    private final LinkedHashSet<Address> due = new LinkedHashSet<>();
    private final Set<Address> proposed = new HashSet<>();
    /** The term in which the two sets are complete, or 0. */
    private long term;

    private @Nullable Draft draft;

    /** Whether an entry with charges has yet to be applied. Until then, the room that is left is not known. */
    private boolean awaitsCharges;

    public UserCalls(Dispatcher group, Programs programs) {
        this.group = group;
        this.programs = programs;
        deployments = new Deployments(group.types);
        namespaces = group.namespaces;
        host = group.host;
    }

    @Override
    public boolean claims(CallView call) {
        return !deployments.isEmpty()
                && group.types.named(
                                call.bytes(), call.type().offset(), call.type().length())
                        instanceof UserType;
    }

    @Override
    public boolean apply(NamespaceState space, CallView call, long key, boolean full, Replies replies) {
        boolean ran = group.applyMethod(space, call, key, full, replies);
        if (ran && host.ending() == ObjectHost.Ending.PARKED) {
            markDue(new Address(space.generation, new Bytes(call.name().toArray())));
        }
        return ran;
    }

    /**
     * The methods are the reads {@code types} and {@code jar TYPE}, {@code deploy VERSION JAR
     * METHODS [REPLACED]}, where METHODS maps each type to a map of its methods' kinds,
     * and {@code $fence TYPE VERSION METHOD}.
     */
    @Override
    public boolean operate(CallView call, ByteReader in, Map<String, Object> result) {
        String method = call.method().toString();
        if (call.isRead()) {
            switch (method) {
                case "types" -> result.put("types", deployments.describe());
                case "jar" -> result.put("jar", deployments.jarOf(next(in, String.class)));
                default -> {
                    return false;
                }
            }
            return true;
        }
        switch (method) {
            case "deploy" ->
                deployments.deploy(
                        next(in, Long.class),
                        next(in, byte[].class),
                        next(in, Map.class),
                        in.hasMore() && host.rules().refusesOvertakenDeploys() ? next(in, Map.class) : null,
                        host.rules());
            case "$fence" -> deployments.fence(next(in, String.class), next(in, Long.class), next(in, String.class));
            default -> {
                return false;
            }
        }
        forgetWhatIsDue();
        return true;
    }

    @Override
    public void read(@Nullable NamespaceState space, Envelope envelope, Replies replies) {
        try {
            if (envelope.call().method().is(WAITS_QUESTION)) {
                envelope.answer(Values.result(waits(envelope.call())), replies);
                return;
            }
            TypeTable.Method method = group.types.methodOf(envelope.call());
            StoredObject object = group.objectToRead(space, envelope.call(), envelope.objectKey(), method);
            answer((UserType) method.type(), ((UserObject) object.live).state(), method.name(), envelope, replies);
        } catch (Refusal refusal) {
            envelope.answer(refusal.result(), replies);
        }
    }

    private boolean waits(CallView question) {
        try {
            return deployments.waits(question.type().toString(), next(question.arguments(), String.class));
        } catch (MalformedException e) {
            throw new Refusal(Status.BAD_ARGUMENT, "bad arguments for '" + question.method() + "': " + e.getMessage());
        }
    }

    /** The answer may come after later changes. It is still right, as the state was current during the call. */
    private void answer(UserType code, byte[] state, String method, Envelope envelope, Replies replies) {
        CallView call = envelope.call();
        byte[] arguments = call.arguments().raw(call.argumentsLength());
        int origin = envelope.origin();
        long tag = envelope.tag();
        LogRules rules = host.rules();
        boolean taken = programs.outage() == null
                && programs.thread.offer("reads of " + code.name(), state.length + arguments.length, () -> {
                    Program.Run run;
                    try {
                        run = programs.of(code).under(rules).run(code.name(), state, method, new ByteReader(arguments));
                    } catch (Program.Unavailable _) {
                        run = new Program.Run(UNAVAILABLE, state, false, 0);
                    }
                    byte[] result = Objects.requireNonNullElseGet(
                            run.result(), () -> Status.FAILED.result("'" + method + "' only reads, so it cannot wait"));
                    programs.thread.onNodeThread(() -> replies.send(origin, tag, result));
                    return run.nanos();
                });
        if (!taken) {
            envelope.answer(programs.outage() == null ? BUSY : UNAVAILABLE, replies);
        }
    }

    /** After a deploy or a split, or on a follower. */
    @Override
    public void forgetWhatIsDue() {
        if (term != 0) {
            term = 0;
            due.clear();
            proposed.clear();
            awaitsCharges = false;
            draft = null;
        }
    }

    @Override
    public byte @Nullable [] proposeOutcomes(long primaryTerm, Room room, Runnable whenReady) {
        if (primaryTerm == 0 || deployments.isEmpty()) {
            forgetWhatIsDue();
        } else if (term != primaryTerm || (draft != null && draft.rules != host.rules())) {
            // Replicas check an outcome by its entry's rules, so one that was begun before a raise is made again.
            findWhatIsDue(primaryTerm);
        }
        if (draft == null && !awaitsCharges && !due.isEmpty() && programs.outage() == null) {
            draft = beginDraft(room, whenReady);
        }
        if (draft == null || !draft.done) {
            return null;
        }
        byte[] outcomes = draft.outcomes.toArray();
        for (Address unserved : draft.makers.sequencedKeySet().reversed()) {
            proposed.remove(unserved);
            due.addFirst(unserved);
        }
        awaitsCharges = draft.hasCharges();
        draft = null;
        return outcomes.length == 0 ? null : outcomes;
    }

    private @Nullable Draft beginDraft(Room room, Runnable whenReady) {
        Draft begun = new Draft(host.rules());
        while (!due.isEmpty() && begun.makers.size() < OBJECTS_PER_ENTRY) {
            Address address = due.removeFirst();
            StoredObject stored = find(address);
            if (stored != null && stored.live instanceof UserObject object) {
                UserType code = deployments.named(object.typeName());
                List<UserOutcome.Ending> refused = UnnamedWaits.refusedIn(stored, object, code);
                if (!refused.isEmpty() || object.lastCall() > object.triedThrough(code)) {
                    OutcomeMaker maker = new OutcomeMaker(object, code, room, begun.rules);
                    maker.keepToQuota(Objects.requireNonNull(namespaces.find(address.generation)).quotaStep);
                    maker.refuse(refused);
                    maker.noteStaged(stagedCallsOf(stored));
                    begun.makers.put(address, maker);
                    proposed.add(address);
                }
            }
        }
        if (begun.makers.isEmpty()) {
            return null;
        }
        long maxCharge = room.ceiling() - namespaces.clocks.charged;
        programs.thread.submit("outcomes", () -> {
            long nanos = begun.make(programs, maxCharge);
            programs.thread.onNodeThread(whenReady);
            return nanos;
        });
        return begun;
    }

    private static Set<Long> stagedCallsOf(StoredObject object) {
        return object.waits == null
                ? Set.of()
                : object.waits.waiters().stream()
                        .filter(waiter -> waiter.client == null)
                        .map(waiter -> waiter.number)
                        .collect(Collectors.toSet());
    }

    /** An outcome that cannot be applied is dropped, and its calls are run again. */
    @Override
    public void applyOutcomes(ByteReader outcomes, boolean mayChange, Replies replies) {
        while (outcomes.hasMore()) {
            long generation = outcomes.varint();
            if (generation == CHARGES) {
                host.chargeOutcomes(outcomes.varint(), outcomes.varint());
                awaitsCharges = false;
                continue;
            }
            Address address = new Address(generation, new Bytes(outcomes.blob()));
            UserOutcome logged = UserOutcome.read(outcomes);
            StoredObject stored = mayChange ? find(address) : null;
            if (stored != null && stored.live instanceof UserObject object) {
                UserType code = deployments.named(object.typeName());

                UserOutcome outcome = host.rules().hasExactNumbers()
                        ? (logged.fits(object, code) ? logged : null)
                        : translateOld(logged, object, code, OldNumbers.idOf(generation, address.key()));
                if (outcome != null) {
                    if (host.rules().hasCheckableOutcomes()) {
                        check(outcome, object, code);
                    }
                    NamespaceState space = namespaces.change(address.generation);
                    host.change(space, address.key(), stored, replies, context -> {
                        if (host.rules().deletesEndOnlyWaits()) {
                            object.noteWaiters(outcome);
                        }
                        object.apply(outcome, context);
                    });
                    if (object.isBlank()) {
                        host.delete(space, address.key(), stored, replies);
                    }
                }
            }
            proposed.remove(address);
            markDue(address);
        }
    }

    /** An earlier release's outcome in this replay's numbers, or null if it is to be dropped. */
    protected abstract @Nullable UserOutcome translateOld(
            UserOutcome logged, UserObject object, UserType code, long id);

    /** Checks only look for mistakes, so a node that is behind with them leaves some out. */
    private void check(UserOutcome outcome, UserObject object, UserType code) {
        OutcomeCheck check = OutcomeCheck.of(outcome, object);
        LogRules rules = host.rules();
        if (!check.calls().isEmpty() && programs.outage() == null) {
            programs.thread.offerCheck(check.bytes(), () -> {
                OutcomeCheck.Verdict verdict = check.run(programs.of(code).under(rules));
                String method = verdict.differing();
                if (method != null) {
                    programs.report(new Divergence(code.name(), code.version(), method));
                }
                return verdict.nanos();
            });
        }
    }

    private void markDue(Address address) {
        if (term != 0 && !proposed.contains(address)) {
            due.add(address);
        }
    }

    private void findWhatIsDue(long primaryTerm) {
        forgetWhatIsDue();
        term = primaryTerm;
        for (NamespaceState space : namespaces.all()) {
            space.room.byObject().stream()
                    .filter(waits -> waits.object.live instanceof UserObject)
                    .forEach(waits -> markDue(new Address(space.generation, new Bytes(waits.object.name))));
        }
    }

    private @Nullable StoredObject find(Address address) {
        NamespaceState space = namespaces.find(address.generation);
        return space == null || space.sealed
                ? null
                : space.objects.find(address.key(), address.name.array(), 0, address.name.array().length);
    }
}

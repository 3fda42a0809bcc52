package io.muster.state;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gets the calls of deployed types run. The primary proposes {@link Round}s, and every replica checks and applies
 * them. Which objects are due a round is not replicated: a new primary finds them by their waiters.
 */
final class OwnCalls {
    /** Deployed code shares the node's thread, so one entry's worth is kept short. */
    private static final long NANOS_PER_ENTRY = 2_000_000;

    private static final int BYTES_PER_ENTRY = 256 << 10;

    private record Address(long generation, Bytes name) {
        long key() {
            return Slots.keyOfName(name.array(), 0, name.array().length);
        }
    }

    private final Programs programs;
    private final Deployments deployments;
    private final Namespaces namespaces;
    private final ObjectHost host;
    private final LinkedHashSet<Address> due = new LinkedHashSet<>();
    private final Set<Address> proposed = new HashSet<>();
    /** The term in which the two sets are complete, or 0. */
    private long term;

    OwnCalls(Types types, Namespaces namespaces, ObjectHost host) {
        programs = types.programs;
        deployments = types.deployments;
        this.namespaces = namespaces;
        this.host = host;
    }

    /** Runs a method that has skipped the log. */
    byte[] read(OwnType code, OwnObject object, String method, CallView call) {
        ByteReader arguments = new ByteReader(call.bytes(), call.argumentsOffset(), call.argumentsLength());
        byte[] result = programs.of(code)
                .run(code.name(), object.state(), method, arguments)
                .result();
        return result != null ? result : Status.FAILED.result("'" + method + "' only reads, so it cannot wait");
    }

    void queued(long generation, StoredObject object) {
        markDue(new Address(generation, new Bytes(object.name)));
    }

    /** After a deploy or a split, or on a backup. */
    void forgetWhatIsDue() {
        if (term != 0) {
            term = 0;
            due.clear();
            proposed.clear();
        }
    }

    byte @Nullable [] propose(long primaryTerm) {
        if (primaryTerm == 0 || deployments.isEmpty()) {
            forgetWhatIsDue();
        } else if (term != primaryTerm) {
            findWhatIsDue(primaryTerm);
        }
        if (due.isEmpty()) {
            return null;
        }
        ByteWriter out = new ByteWriter();
        for (long nanos = 0; !due.isEmpty() && nanos < NANOS_PER_ENTRY && out.size() < BYTES_PER_ENTRY; ) {
            Address address = due.removeFirst();
            StoredObject stored = find(address);
            if (stored != null && stored.live instanceof OwnObject object) {
                OwnType code = deployments.named(object.typeName());
                if (object.lastCall() > object.triedThrough(code)) {
                    RoundMaker maker = new RoundMaker(object, code, programs.of(code));
                    maker.make(NANOS_PER_ENTRY, BYTES_PER_ENTRY)
                            .write(out.varint(address.generation).blob(stored.name));
                    nanos += maker.nanos();
                    proposed.add(address);
                }
            }
        }
        return out.isEmpty() ? null : out.toArray();
    }

    /** A round that cannot be applied is dropped, and its calls are run again. */
    void apply(ByteReader rounds, boolean mayChange, Replies replies) {
        while (rounds.hasMore()) {
            Address address = new Address(rounds.varint(), new Bytes(rounds.blob()));
            Round round = Round.read(rounds);
            StoredObject stored = mayChange ? find(address) : null;
            if (stored != null && stored.live instanceof OwnObject object) {
                OwnType code = deployments.named(object.typeName());
                if (round.fits(object, code)) {
                    check(round, object, code);
                    Namespace space = namespaces.change(address.generation);
                    host.change(space, address.key(), stored, replies, context -> object.apply(round, context));
                    if (object.isBlank()) {
                        host.delete(space, address.key(), stored, replies);
                    }
                }
            }
            proposed.remove(address);
            markDue(address);
        }
    }

    private void check(Round round, OwnObject object, OwnType code) {
        String method = round.check(object, programs.of(code));
        if (method != null) {
            programs.object(new Objection(code.name(), code.version(), method));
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
        for (Namespace space : namespaces.all()) {
            space.room.byObject().stream()
                    .filter(waits -> waits.object.live instanceof OwnObject)
                    .forEach(waits -> queued(space.generation, waits.object));
        }
    }

    private @Nullable StoredObject find(Address address) {
        Namespace space = namespaces.find(address.generation);
        return space == null || space.sealed
                ? null
                : space.objects.find(address.key(), address.name.array(), 0, address.name.array().length);
    }
}

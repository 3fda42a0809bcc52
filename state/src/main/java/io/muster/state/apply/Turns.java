package io.muster.state.apply;

import io.muster.objects.compat.OldCheckpoints;
import io.muster.objects.core.Arguments;
import io.muster.objects.values.CommonResults;
import io.muster.objects.values.Refusal;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.compat.OldWorkers;
import io.muster.state.core.Slots;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.records.Client;
import io.muster.state.records.Envelope;
import io.muster.state.records.NamedWorker;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A group's part in deciding which run of a named client may make new calls. Homes log these methods of {@code $range} in
 * the client's namespace. A copy that is repeated or late can cost a run its turn, but never gives two runs the same one.
 */
public final class Turns {
    /** At the name's own slot, given NAME: the first turn for the name's first run, and otherwise 0. */
    public static final String BEGIN = "$begin";

    /** There too, given NAME: keeps the name for chosen numbers. */
    public static final String CHOOSE_NUMBERS = "$choose-numbers";

    /** There too, given NAME NUMBER: a vector of the next turn and the {@linkplain Worker#inheritedFloor inherited floor}. */
    public static final String DRAW = "$draw-turn";

    /**
     * At any slot, given END and then NAME TURN NUMBER INHERITED_FLOOR for each run: a vector of where the group or the range
     * ends, and then for each run its count of records up to there from NUMBER on, or the negated code of a refusal.
     */
    public static final String RAISE = "$raise-turns";

    private static final Set<String> METHODS = Set.of(BEGIN, CHOOSE_NUMBERS, DRAW, RAISE);

    private final GroupNamespaces namespaces;
    private final Floors floors;
    private final RoomAccount account;

    Turns(GroupNamespaces namespaces, Floors floors, RoomAccount account) {
        this.namespaces = namespaces;
        this.floors = floors;
        this.account = account;
    }

    static boolean handles(CallView call) {
        return Slots.isRangeCall(call) && METHODS.contains(call.method().toString());
    }

    /** Words a refusal of {@link #RAISE}. */
    public static byte[] refusal(Status status, String name) {
        return switch (status) {
            case SUPERSEDED -> status.result("another run of client '" + name + "' has saved a later checkpoint");
            case EXPIRED -> OldWorkers.refusal(name);
            default ->
                status.result("a node is short of memory or disk, or the namespace is over its quota, so client '"
                        + name + "' cannot start a run");
        };
    }

    byte[] run(Envelope envelope, int groupEnd) {
        CallView call = envelope.call();
        byte[] refusal = namespaces.refusal(call.namespace());
        if (refusal != null) {
            return refusal;
        }
        NamespaceState space = namespaces.change(call.namespace());
        String method = call.method().toString();
        Arguments arguments = new Arguments(method, call.arguments());
        try {
            return switch (method) {
                case RAISE -> raiseAll(space, call, arguments, Slots.ofKey(envelope.objectKey()), groupEnd);
                case CHOOSE_NUMBERS -> chooseNumbers(space, call, arguments.bytes("NAME"));
                case BEGIN -> begin(space, call, arguments.bytes("NAME"));
                default -> draw(space, call, arguments.bytes("NAME"), arguments.integer("NUMBER"));
            };
        } catch (Refusal refused) {
            return refused.result();
        } catch (MalformedException e) {
            return Refusal.ofMalformed(method, e).result();
        }
    }

    private byte[] chooseNumbers(NamespaceState space, CallView call, byte[] name) {
        NamedWorker worker = admitName(space, call, name);
        if (worker == null) {
            return refusal(Status.NO_ROOM, text(name));
        } else if (worker.drawn > 0) {
            return Status.CONFLICT.result(
                    "client '" + text(name) + "' numbers its own calls: give chosen numbers another name");
        }
        worker.choosesNumbers = true;
        return CommonResults.NULL;
    }

    private byte[] begin(NamespaceState space, CallView call, byte[] name) {
        NamedWorker worker = admitName(space, call, name);
        if (worker == null) {
            return refusal(Status.NO_ROOM, text(name));
        } else if (worker.choosesNumbers) {
            return Status.CONFLICT.result(
                    "client '" + text(name) + "' has made calls with chosen numbers: give this program another name");
        } else if (worker.drawn > 0) {
            return Values.result(0L);
        }
        worker.drawn = NamedWorker.FIRST_TURN;
        // No call of the name has been numbered yet, so only an earlier release can have moved its checkpoint on.
        long saved = floors.savedFloor(space.generation, name, account.rules());
        worker.inheritedFloor = saved > 1 ? saved : 0;
        boolean hasRun = saved > 1 || OldWorkers.areBeyond(space.clients, name, 0, account.rules());
        return Values.result(hasRun ? 0 : NamedWorker.FIRST_TURN);
    }

    private byte[] draw(NamespaceState space, CallView call, byte[] name, long number) {
        long saved = floors.savedFloor(space.generation, name, account.rules());
        if (saved > number) {
            return refusal(Status.SUPERSEDED, text(name)); // Before it costs the run that is ahead its turn.
        }
        byte[] begun = begin(space, call, name);
        if (Status.of(begun[0]) != Status.OK) {
            return begun;
        }
        NamedWorker worker = space.clients.changeWorker(name);
        if (worker.inheritedFloor == 0
                && saved > OldCheckpoints.FIRST_RELEASE
                && account.rules().heedsCheckpointsOfFirstRelease()) {
            worker.inheritedFloor = saved; // A run began under release 0.5.0, which refused it.
        }
        return Values.result(new long[] {++worker.drawn, worker.inheritedFloor});
    }

    private byte[] raiseAll(NamespaceState space, CallView call, Arguments arguments, int slot, int groupEnd) {
        int end = (int) Math.min(groupEnd, arguments.integer("END", slot + 1L, Slots.COUNT));
        LongArrayList answer = LongArrayList.of(end);
        while (arguments.hasMore()) {
            byte[] name = arguments.bytes("NAME");
            long turn = arguments.integer("TURN");
            long number = arguments.integer("NUMBER");
            long inheritedFloor = arguments.integer("INHERITED_FLOOR");
            NamedWorker worker = admit(space, call, name);
            if (worker == null) {
                answer.add(-Status.NO_ROOM.code());
            } else if (worker.floor() > number) {
                answer.add(-Status.SUPERSEDED.code());
            } else if (OldWorkers.areBeyond(space.clients, name, inheritedFloor, account.rules())) {
                answer.add(-Status.EXPIRED.code());
            } else {
                OldWorkers.raiseFloor(space.clients, name, inheritedFloor);
                worker.raiseTurn(turn);
                answer.add(worker.countFrom(number, slot, end));
            }
        }
        return Values.result(answer.toLongArray());
    }

    /** A name that is new could record nothing over a quota, and there is no end of names. */
    private @Nullable NamedWorker admitName(NamespaceState space, CallView call, byte[] name) {
        return space.overQuota && space.clients.findWorker(name) == null ? null : admit(space, call, name);
    }

    /** The worker, which may be changed, or null if it is new here and not even the reserve has room for it. */
    private @Nullable NamedWorker admit(NamespaceState space, CallView call, byte[] name) {
        if (space.clients.findWorker(name) == null && !account.admitTurn(call, Client.bytesOfClient(name.length))) {
            return null;
        }
        return space.clients.changeWorker(name);
    }

    private static String text(byte[] name) {
        return new String(name, StandardCharsets.UTF_8);
    }
}

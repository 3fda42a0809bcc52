package io.muster.state.apply;

import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.core.QuotaRoom;
import io.muster.state.namespace.GroupNamespaces;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The methods of {@code $range} behind an operator's commands. Each can be repeated, and gives a map that holds the
 * group's {@code end}.
 *
 * <ul>
 *   <li>{@code pause ID}, and {@code resume ID}, whose {@code held} says that the pause had not run out.
 *   <li>{@code restore-status} (a read): {@code empty}, {@code stage}, {@code backup} and {@code attempt}.
 *   <li>{@code restore-begin ATTEMPT BACKUP [LARGEST_ITEM]}, {@code restore-load ATTEMPT NUMBER BYTES COMPLETE [UNPACKED]},
 *       {@code restore-finish
 *       ATTEMPT} and {@code restore-cancel ATTEMPT}.
 *   <li>{@code restore-namespace ATTEMPT GENERATION LARGEST_ITEM} in place of {@code restore-begin}. It seals that unused
 *       generation, which gets all the pieces, and {@code restore-finish} opens it.
 *   <li>{@code align-numbers}, which a primary logs first of all on an upgraded folder.
 *   <li>{@code quota-room PAIRS}, by which the directory tells the {@link QuotaRoom}.
 *   <li>Those of the {@link CallHook}.
 * </ul>
 */
public record OperatorMethods(CallHook hook, Gate gate, PieceLoader loader) {
    /** Release 0.4.0 logged this on upgraded folders. Only replayed. */
    public static final String ALIGN_NUMBERS = "align-numbers";

    public static final String BEGIN_NAMESPACE = "restore-namespace";

    public static final String QUOTA_ROOM = "quota-room";

    byte[] run(CallView call, boolean full) {
        String method = call.method().toString();
        ByteReader in = call.arguments();
        Map<String, Object> result = new TreeMap<>(Map.of("end", loader.end()));
        try {
            if (hook.operate(call, in, result)) {
                return Values.result(result);
            } else if (call.isRead()) {
                read(method, result);
            } else {
                change(method, in, full, result);
            }
            return Values.result(result);
        } catch (Refusal refusal) {
            return refusal.result();
        } catch (MalformedException e) {
            return Refusal.ofMalformed(method, e).result();
        }
    }

    /** The answer to a copy of a batch that has been loaded, or null for any other call. */
    byte @Nullable [] answerToCopy(CallView call) {
        ByteReader in = call.arguments();
        try {
            return call.method().toString().equals("restore-load") && gate.hasLoaded(number(in), number(in))
                    ? Values.result(Map.of("end", loader.end()))
                    : null;
        } catch (MalformedException _) {
            return null;
        }
    }

    private void read(String method, Map<String, Object> result) {
        if (!method.equals("restore-status")) {
            throw noSuchMethod(method);
        }
        result.putAll(gate.describeRestore());
        result.put("empty", loader.isEmpty());
    }

    private void change(String method, ByteReader in, boolean full, Map<String, Object> result) {
        switch (method) {
            case "pause" -> gate.pause(number(in), loader.namespaces().clocks.now);
            case "resume" -> result.put("held", gate.resume(number(in)));
            case "restore-begin" -> begin(number(in), next(in, String.class), sizeIn(in));
            case "restore-load" -> {
                if (full) {
                    throw noRoom();
                }
                load(number(in), number(in), next(in, byte[].class), next(in, Boolean.class), sizeIn(in));
            }
            case BEGIN_NAMESPACE -> {
                if (!loader.host().rules().restoresNamespaces()) {
                    throw noSuchMethod(method);
                }
                beginNamespace(number(in), number(in), number(in));
            }
            case "restore-finish" -> finish(number(in));
            case "restore-cancel" -> gate.cancelRestore(number(in));
            case QUOTA_ROOM -> {
                if (!loader.host().rules().knowsRoomOfQuotas()) {
                    throw noSuchMethod(method);
                }
                if (!(Values.readFlat(in) instanceof long[] pairs)) {
                    throw new MalformedException("expected a vector of longs");
                }
                loader.namespaces().clocks.quotaRoom = QuotaRoom.ofPairs(pairs);
            }
            case ALIGN_NUMBERS -> {
                if (!loader.host().rules().alignsNumbers()) {
                    throw noSuchMethod(method);
                }
                loader.namespaces().clocks.alignNumbers();
            }
            default -> throw noSuchMethod(method);
        }
    }

    /** An item is restored only where a call could have brought it. That is judged once, while the nodes are empty. */
    private void begin(long attempt, String backup, long largestItemBytes) {
        if (!gate.isRestoring()) {
            requireRoomFor(largestItemBytes);
        }
        gate.beginRestore(attempt, backup, loader.isEmpty());
    }

    private void requireRoomFor(long itemBytes) {
        if (!loader.host().account.takesCallOf(itemBytes)) {
            throw new Refusal(
                    Status.FULL,
                    "the backup holds an item of " + itemBytes + " bytes, which needs nodes with larger heaps");
        }
    }

    /** While it is sealed, no timer rings and no task commits, so no object acts on another that has yet to come. */
    private void beginNamespace(long attempt, long generation, long largestItemBytes) {
        GroupNamespaces namespaces = loader.namespaces();
        if (gate.arrivingGeneration() != generation) {
            requireRoomFor(largestItemBytes);
        }
        long stillAt = loader.host().rules().stopsClockInNamespaceRestores() ? namespaces.clocks.now : Gate.RUNNING;
        if (gate.beginNamespace(attempt, generation, generation > 0 && namespaces.find(generation) == null, stillAt)) {
            namespaces.seal(generation);
        }
    }

    private void finish(long attempt) {
        long arrived = gate.arrivingGeneration();
        long stillAt = gate.stillAt();
        gate.finishRestore(attempt, loader.host().rules());
        if (arrived != 0) {
            loader.startClock(arrived, stillAt);
            loader.namespaces().unseal(arrived);
            hook.forgetWhatIsDue();
        }
    }

    private void load(long attempt, long number, byte[] bytes, boolean complete, long unpackedBytes) {
        RoomVerdict verdict = gate.awaitsBatch(attempt, number)
                ? loader.host().account.admitBatch(bytes.length, unpackedBytes)
                : RoomVerdict.ADMITTED;
        switch (verdict) {
            case ADMITTED ->
                gate.load(
                        attempt,
                        number,
                        bytes,
                        complete,
                        batch -> loader.load(batch, gate.arrivingGeneration(), gate.stillAt()),
                        loader.host().rules());
            case PUT_OFF -> throw new Refusal(Status.LATER, "the replicas have yet to set room aside");
            case REFUSED -> throw noRoom();
        }
    }

    /** Earlier releases ignored whatever followed their last argument. */
    private long sizeIn(ByteReader in) {
        return in.hasMore() && loader.host().rules().admitsEveryCall() ? number(in) : 0;
    }

    private static Refusal noRoom() {
        return new Refusal(Status.FULL, "a node is short of memory or disk: add nodes, and restore again");
    }

    private static Refusal noSuchMethod(String method) {
        return new Refusal(Status.NO_SUCH_METHOD, "type '$range' has no method '" + method + "'");
    }

    private static long number(ByteReader in) {
        return next(in, Long.class);
    }

    /** Reads an argument, or throws {@link MalformedException}. */
    public static <T> T next(ByteReader in, Class<T> kind) {
        Object value = Values.readUnpacked(in);
        if (value == null || !kind.isInstance(value)) {
            throw new MalformedException("expected " + kind.getSimpleName());
        }
        return kind.cast(value);
    }
}

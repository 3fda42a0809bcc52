package io.muster.node.relay;

import io.muster.node.flow.Credits.Fill;
import io.muster.node.tasks.BatcherPort;
import io.muster.objects.values.CommonResults;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Versions;
import io.muster.protocol.WillCalls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Keeps the {@link WillCalls} of a relay's clients, and carries out those of a client that has died. The relay's thread owns it.
 *
 * <p>A client that lives sends its unanswered will again, to whichever node it reaches. That node makes an empty call under the
 * will's identity. A group runs only one call for each identity, so it is the group that decides whether the client came back in time.
 */
final class WillDesk {
    private static final int MOST_FOR_A_SESSION = 256;
    private static final int LONGEST_HOLDER_BYTES = 11;
    private static final int BYTES_BESIDE_CALL = 256;
    private static final byte[] TOO_MANY = Status.FULL.result("the node has no room for more wills");
    private static final byte[] BAD = Status.BAD_ARGUMENT.result("a will needs a generated id, and has one integer");

    private final RelayNode home;
    private final BatcherPort port;
    private final RelayBudget budget;

    /** Both in the order of their times. */
    private final Queue<Will> kept = new ArrayDeque<>();

    private final Queue<Due> due = new ArrayDeque<>();
    private final Map<Session, List<Will>> bySession = new HashMap<>();

    @SuppressWarnings("ArrayRecordComponent")
    private record Will(Session session, long tag, byte[] call, long keptUntil) {
        CallView view() {
            return new CallView().wrap(call, 0, call.length);
        }

        int weight() {
            return BYTES_BESIDE_CALL + call.length;
        }
    }

    private record Due(Will will, long at) {}

    WillDesk(RelayNode home, BatcherPort port, RelayBudget budget) {
        this.home = home;
        this.port = port;
        this.budget = budget;
    }

    /** The call is answered through the port. */
    void accept(CallView call, byte[] bytes, long tag, Session session) {
        Will will = new Will(session, tag, bytes, home.nowMillis() + WillCalls.KEPT_MILLIS);
        if (call.kind() != CallHeader.GENERATED || call.argumentsLength() > LONGEST_HOLDER_BYTES) {
            port.answer(tag, BAD);
        } else if (call.isRetry()) {
            revoke(will);
        } else if (home.clusterVersion() == Versions.VERSION_6) {
            port.answer(tag, Status.NO_SUCH_METHOD.result(Versions.needsRaise("a will")));
        } else if (bySession.getOrDefault(session, List.of()).size() >= MOST_FOR_A_SESSION
                || !budget.waiting.hasRoomFor(will.weight(), Fill.ALL)) {
            port.answer(tag, TOO_MANY);
        } else {
            budget.waiting.take(will.weight());
            kept.add(will);
            bySession.computeIfAbsent(session, _ -> new ArrayList<>(2)).add(will);
        }
    }

    /** The client has closed its connection, or something between the two has. */
    void onClosedByClient(Session session) {
        Set<String> estates = new HashSet<>();
        for (Will will : bySession.getOrDefault(session, List.of()).reversed()) {
            if (home.nowMillis() < will.keptUntil && mayReport() && estates.add(operationOf(will))) {
                beginGrace(will);
            }
        }
    }

    boolean isIdle() {
        return due.isEmpty();
    }

    boolean isEmpty() {
        return kept.isEmpty();
    }

    void turn(long now) {
        while (!kept.isEmpty() && kept.element().keptUntil <= now) {
            Will will = kept.remove();
            budget.waiting.giveBack(will.weight());
            bySession.computeIfPresent(will.session, (_, its) -> its.remove(will) && its.isEmpty() ? null : its);
            port.answer(will.tag, CommonResults.NULL);
        }
        while (!due.isEmpty() && due.element().at <= now) {
            Will will = due.remove().will;
            if (mayReport()) {
                port.call(forfeit(will, true), () -> {}, _ -> {});
            }
        }
    }

    private boolean mayReport() {
        return home.isServing() && !home.isStuck();
    }

    /** It begins once the group has answered a read, since a client could not revoke its will while the group had no primary. */
    private void beginGrace(Will will) {
        CallView call = will.view();
        ByteWriter anyRead = new ByteWriter();
        CallHeader.unrecorded(anyRead, 0, call.namespace());
        port.call(
                anyRead.text("counter").blob(call.name().toArray()).text("get"),
                () -> {},
                _ -> due.add(new Due(will, home.nowMillis() + WillCalls.GRACE_MILLIS)));
    }

    /** Any lasting answer means that the will can no longer be carried out. */
    private void revoke(Will will) {
        port.call(forfeit(will, false), () -> port.moveOn(will.tag), result -> {
            boolean mustRepeat = Status.of(result[0]).outcome() == Status.Outcome.SEND_AGAIN;
            port.answer(will.tag, mustRepeat ? result : CommonResults.NULL);
        });
    }

    /** As a retry, it keeps the client's stamp, and so is refused if the group may have forgotten a revocation. */
    private static ByteWriter forfeit(Will will, boolean namesHolder) {
        CallView call = will.view();
        ByteWriter out = new ByteWriter().u8(will.call[0] | CallHeader.RETRY);
        out.raw(will.call, 1, call.name().offset() + call.name().length() - 1).text(WillCalls.FORFEIT);
        return namesHolder ? out.raw(call.arguments()) : out;
    }

    private static String operationOf(Will will) {
        return Arrays.toString(Arrays.copyOfRange(will.call, will.view().operationOffset(), will.call.length));
    }
}

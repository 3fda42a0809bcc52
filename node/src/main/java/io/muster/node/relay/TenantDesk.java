package io.muster.node.relay;

import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.SystemCall;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A relay's knowledge of namespaces' names, by which it holds tenants to their own. A call names only a generation. That
 * never gets another name, so the directory is asked only about one that the relay has not seen.
 */
final class TenantDesk {
    private static final byte[] TOO_MANY = Status.TOO_LARGE.result(SystemTypes.TOO_MANY_OF_TENANT);
    private static final byte[] GONE = Status.NO_NAMESPACE.result("the namespace has been dropped, or never existed");
    private static final byte[] NOT_CHECKED = Status.NOT_SENT.result("the node could not ask whose namespace that is");

    /** Takes the result that ends the call, or null if the call may go on. */
    interface Verdict {
        void accept(byte @Nullable [] result);
    }

    private record Waiter(Runnable stuck, Runnable onListed, Verdict onFailure) {}

    private final BatcherPort port;
    private final Long2ObjectMap<String> namesByGeneration = new Long2ObjectOpenHashMap<>();

    /** Also those that this relay has passed on to be created since it last asked. */
    private final NavigableSet<String> names = new TreeSet<>();

    /** A listing that is under way may be older than their namespaces, so they wait for the next. */
    private final List<Waiter> waiting = new ArrayList<>();

    private boolean isListing;

    TenantDesk(BatcherPort port) {
        this.port = port;
    }

    /** Whether a call that {@link Reach} has let through may go on without {@link #judge}. */
    boolean admits(CallView call, String prefix) {
        if (Reach.isInNamespace(call)) {
            return isKnownAs(prefix, call.namespace());
        }
        return !creates(call);
    }

    void judge(CallView call, String prefix, Runnable stuck, Verdict verdict) {
        if (Reach.isInNamespace(call)) {
            judge(call.namespace(), prefix, stuck, verdict);
        } else {
            String name = Reach.nameIn(call);
            afterListing(stuck, () -> verdict.accept(takePlace(name, prefix) ? null : TOO_MANY), verdict);
        }
    }

    /** The verdict comes at once if the generation is known. */
    void judge(long generation, String prefix, Runnable stuck, Verdict verdict) {
        Runnable decide = () -> {
            if (isKnownAs(prefix, generation)) {
                verdict.accept(null);
            } else {
                verdict.accept(namesByGeneration.containsKey(generation) ? Reach.refusalOfTenant(prefix) : GONE);
            }
        };
        if (namesByGeneration.containsKey(generation)) {
            decide.run();
        } else {
            afterListing(stuck, decide, verdict);
        }
    }

    boolean isKnownAs(String prefix, long generation) {
        String name = namesByGeneration.get(generation);
        return name != null && name.startsWith(prefix);
    }

    private static boolean creates(CallView call) {
        return Reach.isAboutNamespaces(call) && call.method().toString().equals("create");
    }

    /** The directory counts exactly from version 8 on. A name that exists may be a retry's, which only the directory can answer. */
    private boolean takePlace(String name, String prefix) {
        if (names.subSet(prefix, prefix + Character.MAX_VALUE).size() < SystemTypes.MOST_OF_TENANT) {
            names.add(name);
        }
        return names.contains(name);
    }

    void afterListing(Runnable stuck, Runnable onListed, Verdict onFailure) {
        waiting.add(new Waiter(stuck, onListed, onFailure));
        list();
    }

    private void list() {
        if (isListing || waiting.isEmpty()) {
            return;
        }
        isListing = true;
        List<Waiter> served = List.copyOf(waiting);
        waiting.clear();
        Runnable stuck = () -> List.of(served, waiting).forEach(line -> line.forEach(each -> each.stuck.run()));
        askForNames(stuck, result -> {
            if (Status.of(result[0]) == Status.OK) {
                learn((Map<?, ?>) Objects.requireNonNull(Values.in(result)));
                served.forEach(each -> each.onListed.run());
            } else {
                served.forEach(each -> each.onFailure.accept(result));
            }
            isListing = false;
            list();
        });
    }

    private void learn(Map<?, ?> generationsByName) {
        names.clear();
        namesByGeneration.clear();
        generationsByName.forEach((name, generation) -> {
            if (!((String) name).startsWith(SystemTypes.PROVISIONAL_PREFIX)) { // It has yet to get its name.
                names.add((String) name);
                namesByGeneration.put((long) (Long) generation, (String) name);
            }
        });
    }

    private void askForNames(Runnable stuck, Consumer<byte[]> then) {
        SystemCall call =
                new SystemCall(SystemTypes.NAMESPACES, SystemTypes.NAMESPACES_OBJECT, "list", List.of(), false);
        port.call(call.write(new ByteWriter()), stuck, result -> {
            Status status = Status.of(result[0]);
            then.accept(status == Status.OK || status == Status.FAILED ? result : NOT_CHECKED);
        });
    }
}

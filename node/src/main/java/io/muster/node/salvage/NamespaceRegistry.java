package io.muster.node.salvage;

import io.muster.node.wire.SystemCall;
import io.muster.objects.compat.LogRules;
import io.muster.placement.directory.SystemTypes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallView;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.state.api.GroupState;
import io.muster.state.core.Replies;
import io.muster.state.records.Envelope;
import io.muster.state.snapshot.Reconciliation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Brings the directory's namespaces into line with the other groups', which may be from earlier or later. */
final class NamespaceRegistry implements Replies {
    /** Longer than a backup's pause, in which the nodes may have stopped. */
    private static final long PAUSE_MILLIS = 10_000;

    private final GroupState directory;
    private final LogRules rules;
    private byte[] result = Status.LATER.result("");

    NamespaceRegistry(GroupState directory, LogRules rules) {
        this.directory = directory;
        this.rules = rules;
    }

    /** Returns the names given to namespaces whose own are lost, and remarks on each that loses anything. */
    List<String> reconcile(Reconciliation found, List<String> remarks) {
        Map<String, Long> before = lasting();
        List<String> given = new ArrayList<>();
        listFrom(SystemTypes.RECONCILE, found.usedGenerations(), found.retiredGenerations())
                .forEach(name -> given.add(String.valueOf(name)));
        Map<String, Long> after = lasting();
        before.keySet().stream()
                .filter(name -> !after.containsKey(name))
                .forEach(name -> remarks.add(
                        "Namespace " + name + " is dropped, as some group's copy shows that its drop had begun."));
        after.forEach((name, generation) -> {
            String lastingName = name;
            // The restore may have ended since, and such a name is dropped after some hours.
            if (name.startsWith(SystemTypes.PROVISIONAL_PREFIX)) {
                lastingName = "salvaged-" + generation;
                call(SystemTypes.RENAME, name, generation, lastingName, Long.MAX_VALUE, Long.MAX_VALUE);
                given.add(lastingName);
            }
            List<Integer> groups = found.groupsWithout(generation);
            if (!groups.isEmpty()) {
                remarks.add("Missing: the objects of namespace " + lastingName + " in the groups " + groups
                        + ", whose copies are from while it was being restored.");
            }
        });
        return given;
    }

    /** The generations of those that are not being dropped, by name. */
    private Map<String, Long> lasting() {
        Map<String, Long> generations = new TreeMap<>();
        for (Object each : listFrom("limits")) {
            List<?> limits = (List<?>) each;
            if (!limits.get(2).equals(0L)) {
                generations.put((String) limits.get(0), (Long) limits.get(1));
            }
        }
        return generations;
    }

    private List<?> listFrom(String method, Object... arguments) {
        return (List<?>) Objects.requireNonNull(call(method, arguments));
    }

    private @Nullable Object call(String method, Object... arguments) {
        byte[] bytes = new SystemCall(
                        SystemTypes.NAMESPACES, SystemTypes.NAMESPACES_OBJECT, method, List.of(arguments), true)
                .write(new ByteWriter())
                .toArray();
        for (long elapsedMillis : new long[] {0, PAUSE_MILLIS}) {
            directory.follow(rules);
            directory.advance(elapsedMillis, directory.clusterTime(), Replies.NONE);
            directory.apply(new Envelope(new CallView().wrap(bytes, 0, bytes.length), 0, 0), false, this);
            if (result[0] == Status.OK.code()) {
                return Values.in(result);
            }
        }
        throw new SalvageFailure("the cluster was being restored when it stopped: restore that backup again instead");
    }

    @Override
    public void send(int origin, long tag, byte[] answer) {
        result = answer;
    }

    @Override
    public void send(int origin, long tag, long value) {
        result = Values.result(value);
    }
}

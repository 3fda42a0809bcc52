package io.muster.node.relay;

import io.muster.node.status.PathCounters;
import io.muster.node.status.PathEvent;
import io.muster.node.tasks.BatcherPort;
import io.muster.node.wire.EraTable;
import io.muster.protocol.ByteReader;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraQuestion;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Answers a relay's questions about eras. After two quick failovers all clients ask the same, so the group is read once for each
 * new era, and the rest are answered from that.
 */
final class EraJudge {
    static final String WENT_BACK = "the cluster has gone back in time: its nodes run on older disks than this client"
            + " has seen, such as snapshots, so calls that were confirmed may be lost";
    static final String TOO_OLD = "a group has had over " + EraTable.MOST_ERAS
            + " primaries since this client last called it," + " so nobody can tell whether it has gone back in time";
    static final String CANNOT_TELL = "the node could not check that a new primary has all that the last one confirmed";

    /** For an asker who may close none. */
    static final long NO_NAMESPACE = -1;

    private static final int TABLES_KEPT = 64;
    private static final int ROWS_KEPT = 16 << 10;
    private static final int MOST_WAITING = 1 << 16;

    private final BatcherPort port;
    private final GoneBackSweep sweep;
    private final PathCounters counters;

    /** Each under an era that it has. All before that era is settled, so it stays true. */
    private final SequencedMap<Era, EraTable> tables = new LinkedHashMap<>(16, 0.75f, true);

    /** By their later era. The first of each line is being asked for. */
    private final Map<Era, Queue<Asked>> lines = new HashMap<>();

    private int waiting;

    /** Gets one answer. */
    interface Asker {
        /** Nothing is lost, and the earlier era ended at this index. */
        void onWhole(long end);

        /** The namespace has been marked as gone back. */
        void onLoss();

        /** The group no longer knows the earlier era. */
        void onTooOld();

        void onNoVerdict();

        /** The cluster time at which the state in question was last seen, if a later reopening excuses its loss. */
        default long seenAt() {
            return Long.MAX_VALUE;
        }

        /** It is lost, but the namespace has been reopened since {@link #seenAt}. */
        default void onAcceptedLoss() {}

        /** This node cannot reach the group, though another might. The answer is still to come. */
        default void onStuck() {}
    }

    private record Asked(long namespace, EraQuestion question, Asker asker) {}

    EraJudge(BatcherPort port, PathCounters counters) {
        this.counters = counters;
        sweep = new GoneBackSweep(port);
        this.port = port;
    }

    void ask(long namespace, EraQuestion question, Asker asker) {
        counters.count(PathEvent.ERA_QUESTIONS);
        Era later = question.eras().later();
        Asked asked = new Asked(namespace, question, asker);
        EraTable table = tables.get(later);
        if (table != null) {
            judge(asked, table);
        } else if (waiting == MOST_WAITING) {
            asker.onNoVerdict();
        } else {
            waiting++;
            Queue<Asked> line = lines.computeIfAbsent(later, _ -> new ArrayDeque<>());
            line.add(asked);
            if (line.size() == 1) {
                read(later, line);
            }
        }
    }

    private void read(Era later, Queue<Asked> line) {
        counters.count(PathEvent.ERA_READS);
        port.call(
                EraTable.askAt(line.element().question.slot()),
                () -> line.forEach(asked -> asked.asker.onStuck()),
                result -> {
                    onResult(later, line, new ByteReader(result));
                    if (line.isEmpty()) {
                        lines.remove(later, line);
                    } else {
                        read(later, line);
                    }
                });
    }

    /** A table that lacks the later era answers only the first in line, whose slot may be wrong. */
    private void onResult(Era later, Queue<Asked> line, ByteReader result) {
        Status status = Status.of(result.u8());
        if (status == Status.OK) {
            EraTable table = EraTable.read(new ByteReader((byte[]) Objects.requireNonNull(Values.read(result))));
            boolean answersAll = table.has(later);
            if (answersAll) {
                keep(later, table);
            }
            do {
                judge(next(line), table);
            } while (answersAll && !line.isEmpty());
        } else if (status != Status.LATER) {
            next(line).asker.onNoVerdict();
        }
    }

    private Asked next(Queue<Asked> line) {
        waiting--;
        return line.remove();
    }

    private void keep(Era later, EraTable table) {
        tables.put(later, table);
        while (tables.size() > TABLES_KEPT
                || tables.values().stream().mapToInt(kept -> kept.rows().size()).sum() > ROWS_KEPT) {
            tables.pollFirstEntry();
        }
    }

    private void judge(Asked asked, EraTable table) {
        EraQuestion.Pair eras = asked.question.eras();
        long end = table.endOf(eras.earlier());
        boolean knowsLater = table.endOf(eras.later()) != EraTable.UNKNOWN;
        if (knowsLater && end == EraTable.FORGOTTEN) {
            asked.asker.onTooOld();
        } else if (knowsLater && end >= asked.question.index()) {
            asked.asker.onWhole(end);
        } else if (asked.namespace == NO_NAMESPACE) {
            asked.asker.onLoss();
        } else {
            sweep.begin(asked.namespace, asked.question.slot(), asked.asker);
        }
    }
}

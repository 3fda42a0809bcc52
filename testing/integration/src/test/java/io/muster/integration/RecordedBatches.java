package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Muster;
import io.muster.client.Task;
import io.muster.client.Team;
import io.muster.protocol.LeaseCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the data of version 7 and later holds beside {@link RecordedRounds}: items that came together, a team's levels
 * and a run's calls. {@code scripts/record-released-data} runs this file with the release's client, so a change to its
 * calls needs a new recording.
 */
final class RecordedBatches {
    private static final List<String> NAMESPACES = List.of("early", "late");
    private static final int ITEMS = 12;
    private static final int PARTS = 4;
    private static final int LEVELS = 3;
    private static final int DRIVER = 1;

    private RecordedBatches() {}

    /** {@code ADDRESSES NAMESPACE} makes the calls, and {@code ADDRESSES} prints the answers to the questions. */
    public static void main(String[] arguments) {
        if (arguments.length == 2) {
            Muster muster = connect(arguments[0], arguments[1]);
            writeItems(muster);
            writeTeam(muster);
            writeRun(muster);
        } else {
            question(arguments[0]).forEach(System.out::println);
        }
        System.exit(0); // The leases stay held.
    }

    /** Finishes what was unfinished, and reads it all. */
    static List<String> question(String addresses) {
        List<String> answers = new ArrayList<>();
        for (String namespace : NAMESPACES) {
            try (Muster muster = connect(addresses, namespace)) {
                answers.add(namespace + ": items = " + takeWhatIsLeft(muster));
                answers.add(namespace + ": team = " + finishTeam(muster));
                answers.add(namespace + ": reports = " + text(callRun(muster, "reports", 0)));
                answers.add(namespace + ": cancelled = " + text(callRun(muster, "cancel", DRIVER, 4)));
            }
        }
        return answers;
    }

    /** Three items are confirmed, and two stay under one lease. */
    private static void writeItems(Muster muster) {
        muster.queue("many").putAll(IntStream.range(0, ITEMS).boxed().toList());
        muster.queue("many").confirm(muster.queue("many").receiveMany(3).lease());
        var _ = muster.queue("many").receiveMany(2);
    }

    /** They are sorted, since the held ones return whenever their lease lapses. */
    private static List<Long> takeWhatIsLeft(Muster muster) {
        List<Long> items = new ArrayList<>();
        while (items.size() < ITEMS - 3) {
            muster.queue("many").takeMany(ITEMS).forEach(item -> items.add((Long) item));
        }
        muster.queue("many").pollMany(ITEMS).forEach(item -> items.add((Long) item));
        return items.stream().sorted().toList();
    }

    /** The first level is done, and the second is left after one task. */
    private static void writeTeam(Muster muster) {
        Team<Long> team = muster.team("team", PARTS, PARTS);
        team.level(0).run(task -> work(team, task, 0));
        team.level(1).run(task -> {
            work(team, task, 1);
            task.leave();
        });
    }

    private static List<Object> finishTeam(Muster muster) {
        Team<Long> team = muster.team("team", PARTS, PARTS);
        return IntStream.range(0, LEVELS)
                .mapToObj(level -> team.level(level).runThenGet("levels", "" + level, task -> work(team, task, level)))
                .toList();
    }

    private static void work(Team<Long> team, Task task, int level) {
        task.map("levels").merge("" + level, team.part(task, part -> 1L << (8 * part)) * (level + 1));
    }

    /** The first call has its outcome, the second is held, the third is cancelled and the fourth waits. */
    private static void writeRun(Muster muster) {
        callRun(muster, "open", DRIVER, DRIVER, 0, false);
        callRun(muster, "put", DRIVER, 1, "square", bytes("1"), true, bytes("2"), bytes("3"), bytes("4"));
        callRun(muster, "cancel", DRIVER, 3);
        Object seat = callRun(muster, "acquire", 1);
        callRun(muster, "next", DRIVER, seat, "worker", -1, true, 0);
        callRun(muster, "finish-next", DRIVER, seat, "worker", -1, false, 0, 0, 1, 5, 1, bytes("one"));
    }

    private static Object callRun(Muster muster, String method, Object... arguments) {
        return muster.call(LeaseCalls.RUN_CALLS, "run", method, arguments);
    }

    private static Muster connect(String addresses, String namespace) {
        return Muster.builder().addresses(addresses).namespace(namespace).connect();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static String text(Object value) {
        return switch (value) {
            case byte[] bytes -> new String(bytes, UTF_8);
            case List<?> list ->
                list.stream().map(RecordedBatches::text).toList().toString();
            case null, default -> String.valueOf(value);
        };
    }
}

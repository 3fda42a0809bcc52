package io.muster.simulation.programs;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.programs.Journal.require;
import static java.util.Objects.requireNonNull;

import io.muster.protocol.Status;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.programs.DrawnProgram.Action;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** The objects that one worker uses, and the outsider who opens its gates, fills its queue, and at last inspects them. */
final class Scenery {
    /** Runs' wait limits are of the same order, so that some pass and some do not. */
    static final int LONGEST_DELAY_MILLIS = 60;

    private static final long PAUSE = 200 * MILLISECOND;

    private final String worker;
    private final SimulatedClient outsider;
    private final Dice dice;
    private final Set<Object> served = new HashSet<>();
    private final Set<Object> itemsPut = new HashSet<>();
    private long itemsSent;
    private int chores;

    /** What a change adds 1 to. No other change has the same. */
    record Mark(String map, String key) {
        static Mark of(ModelRequest change) {
            return new Mark(
                    change.name(), (String) requireNonNull(change.arguments().getFirst()));
        }
    }

    Scenery(String worker, SimulatedClient outsider, Dice dice) {
        this.worker = worker;
        this.outsider = outsider;
        this.dice = dice;
    }

    static boolean isChange(ModelRequest request) {
        return request.method().equals("merge-and-get");
    }

    String map(int label) {
        return worker + "/map-" + label % DrawnProgram.MAPS;
    }

    String tasks(int label) {
        return worker + "/tasks-" + label;
    }

    /** The place is the call's number or its step key. */
    ModelRequest prepare(Action action, String place) {
        String gate = worker + "/gate-" + action.label();
        ModelRequest request = switch (action.verb()) {
            case READ -> ModelRequest.lookAt("map", map(action.label()));
            case CHANGE -> ModelRequest.of("map", map(action.label()), "merge-and-get", place + " " + action, 1);
            case AWAIT -> ModelRequest.of("latch", gate, "await");
            case PROBE -> ModelRequest.of("latch", gate, "count");
            case TAKE -> onQueue("take");
            case POLL -> onQueue("poll");
        };
        if (request.type().equals("latch") && served.add(gate)) {
            soon(() -> insist(ModelRequest.of("latch", gate, "init", 0), _ -> chores--));
        } else if (request.isTake() && served.add(place)) {
            for (int items = dice.oneOf(1, 1, 2); items > 0; items--) {
                soon(this::putItem);
            }
        }
        return request;
    }

    /** Checks what the runs left against what they were told. They must all have ended. */
    void inspect(Journal journal, Set<Mark> knownMarks, Runnable next) {
        if (chores > 0) {
            outsider.process().after(PAUSE, () -> inspect(journal, knownMarks, next));
            return;
        }
        Map<Mark, Object> marks = new HashMap<>();
        List<Object> items = new ArrayList<>();
        readMaps(
                0,
                marks,
                () -> drain(items, () -> {
                    checkMarks(journal, knownMarks, marks);
                    checkItems(journal, itemsPut, items);
                    outsider.kill();
                    next.run();
                }));
    }

    static void checkMarks(Journal journal, Set<Mark> known, Map<Mark, Object> found) {
        require(found.values().stream().allMatch(Long.valueOf(1)::equals), "a change was made twice", found);
        require(found.keySet().containsAll(known), "a change was lost", known, found);
        journal.check(Scenery::isChange, change -> found.containsKey(Mark.of(change)));
    }

    static void checkItems(Journal journal, Set<Object> put, List<Object> left) {
        List<Object> items = new ArrayList<>(left);
        journal.resultsOf(ModelRequest::isTake).stream()
                .map(ModelResult::item)
                .filter(Objects::nonNull)
                .forEach(items::add);
        require(Set.copyOf(items).size() == items.size(), "an item was taken twice", items);
        long missing = put.stream().filter(item -> !items.contains(item)).count();
        require(missing <= journal.inDoubt(ModelRequest::isTake), "an item was lost", put, items);
    }

    private void readMaps(int label, Map<Mark, Object> marks, Runnable next) {
        if (label == DrawnProgram.MAPS) {
            next.run();
            return;
        }
        insist(ModelRequest.lookAt("map", map(label)), all -> {
            ((Map<?, ?>) requireNonNull(all.value()))
                    .forEach((key, count) -> marks.put(new Mark(map(label), (String) key), count));
            readMaps(label + 1, marks, next);
        });
    }

    private void drain(List<Object> items, Runnable next) {
        insist(onQueue("size"), size -> {
            if (size.number() == 0) {
                next.run();
                return;
            }
            call(onQueue("poll"), polled -> {
                Object item = polled.item();
                if (item != null && polled.isOk()) {
                    items.add(item);
                } else if (item != null) {
                    itemsPut.remove(item);
                }
                outsider.process().after(item == null ? PAUSE : 0, () -> drain(items, next));
            });
        });
    }

    private void putItem() {
        long item = ++itemsSent;
        call(onQueue("put", item), result -> {
            if (result.status() == Status.OK) {
                itemsPut.add(item);
                chores--;
            } else {
                outsider.process().after(PAUSE, this::putItem);
            }
        });
    }

    private ModelRequest onQueue(String method, Object... arguments) {
        return ModelRequest.of("queue", worker + "/jobs", method, arguments);
    }

    private void soon(Runnable chore) {
        chores++;
        outsider.process().after(dice.nextLong(LONGEST_DELAY_MILLIS * MILLISECOND), chore);
    }

    private void insist(ModelRequest request, Consumer<ModelResult> next) {
        call(request, result -> {
            if (result.isOk()) {
                next.accept(result);
            } else {
                outsider.process().after(PAUSE, () -> insist(request, next));
            }
        });
    }

    private void call(ModelRequest request, Consumer<ModelResult> next) {
        outsider.follow(SimulatedClient.submit(request, outsider.muster(), false))
                .then(next);
    }
}

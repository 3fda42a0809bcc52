package io.muster.simulation.programs;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.programs.Journal.require;
import static java.util.Objects.requireNonNull;

import io.muster.client.Muster;
import io.muster.client.Task;
import io.muster.protocol.Status;
import io.muster.simulation.cluster.SimulatedClient;
import io.muster.simulation.kernel.Dice;
import io.muster.simulation.kernel.World;
import io.muster.simulation.model.ModelRequest;
import io.muster.simulation.model.ModelResult;
import io.muster.simulation.programs.DrawnProgram.Action;
import io.muster.simulation.programs.DrawnProgram.Verb;
import io.muster.simulation.programs.Journal.Call;
import io.muster.simulation.programs.Scenery.Mark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One run of a {@link DrawnProgram}. It differs from the other runs in every way that the manual allows: in its deadlines, wait
 * limits, checkpoints and unrecorded reads, in the order of its steps, and in which calls it chains.
 */
public final class ProgramRun {
    private static final int TASKS = 2;
    private static final Set<Status> OBJECTS_ANSWERS = Set.of(Status.OK, Status.FAILED, Status.WAIT_LIMIT);
    private static final Set<Status> PASSING = Set.of(Status.NO_ANSWER, Status.NO_ROOM, Status.NOT_SENT);

    private final DrawnWorker worker;
    private final Journal journal;
    private final World world;
    private final SimulatedClient client;
    private final DrawnProgram program;
    private final Temper temper;
    private final Dice dice;
    private final double checkpointChance;
    private PlaceInProgram place = PlaceInProgram.START;
    private Ending ending = Ending.NONE;

    public enum Temper {
        /** It has no deadlines. */
        PATIENT,
        /** It often gives a call up, and makes it again. */
        HASTY,
        /** It may also go on without that call, and so differ from the other runs. */
        FICKLE
    }

    public enum Ending {
        NONE,
        FINISHED,
        DIVERGED
    }

    ProgramRun(
            DrawnWorker worker, World world, SimulatedClient client, DrawnProgram program, Temper temper, Dice dice) {
        this.worker = worker;
        this.journal = worker.journal;
        this.world = world;
        this.client = client;
        this.program = program;
        this.temper = temper;
        this.dice = dice;
        checkpointChance = dice.oneOf(0, 0, 15, 40) / 100.0;
        client.process().after(0, this::resume);
    }

    public SimulatedClient client() {
        return client;
    }

    public Ending ending() {
        return ending;
    }

    /** The mishap comes as soon as the run has sent that many frames, while the last is on its way. */
    public void afterFrames(int count, Runnable mishap) {
        int[] sent = {0};
        client.afterSending(_ -> {
            if (++sent[0] == count) {
                client.process().after(0, mishap);
            }
        });
    }

    private void resume() {
        long saved = journal.highestCheckpointSaved();
        insist(
                () -> view().resumeAsync()
                        .thenApply(state -> state.map(worker::placeIn).orElse(PlaceInProgram.START)),
                result -> {
                    place = (PlaceInProgram) requireNonNull(result.value());
                    require(place.number() >= saved, "a run resumed from before a saved checkpoint", this, saved);
                    execute();
                });
    }

    private void goOn() {
        place = place.atNextInstruction();
        perhapsCheckpoint(() -> perhapsLook(this::execute));
    }

    private void execute() {
        if (place.instruction() == program.instructions().size()) {
            end(Ending.FINISHED);
            return;
        }
        world.note(client, program.instructions().get(place.instruction()));
        switch (program.instructions().get(place.instruction())) {
            case DrawnProgram.Calls(var stages) -> call(stages, dice.chance(0.3) ? 1 : stages.size(), true);
            case DrawnProgram.Steps(var actions) -> makeSteps(new ArrayList<>(actions));
            case DrawnProgram.Loop loop -> loop(loop);
            case DrawnProgram.Skip _ -> goOn();
        }
    }

    /** Makes so many of the stages as one request. Within an instruction there is no place to save or to go on from. */
    private void call(List<List<Action>> stages, int atOnce, boolean isAtStart) {
        List<List<Call>> numbered = number(stages.subList(0, atOnce));
        Journal.Request request = journal.sent(
                client.toString(), numbered.stream().flatMap(List::stream).toList());
        Map<Call, CompletableFuture<?>> futures = new HashMap<>();
        client.follow(send(numbered, futures)).then(result -> {
            Status status = result.status();
            journal.ended(request, status);
            int used = hear(numbered, futures, result);
            if (OBJECTS_ANSWERS.contains(status)) {
                place = place.afterCalls(used);
                if (result.isOk() && atOnce < stages.size()) {
                    call(stages.subList(atOnce, stages.size()), dice.between(1, stages.size() - atOnce), false);
                } else {
                    goOn();
                }
            } else if (status == Status.DIVERGED) {
                end(Ending.DIVERGED);
            } else if (status == Status.SUPERSEDED) {
                journal.superseded(place.number());
                resume();
            } else if (isAtStart) {
                afterFailure(result, this::recover);
            } else {
                afterFailure(result, () -> call(stages, atOnce, false));
            }
        });
    }

    private void recover() {
        if (temper == Temper.FICKLE && dice.chance(0.3)) {
            world.count(client, "program went on without an outcome");
            goOn();
        } else {
            perhapsCheckpoint(dice.chance(0.1) ? this::resume : this::execute);
        }
    }

    private List<List<Call>> number(List<List<Action>> stages) {
        List<List<Call>> numbered = new ArrayList<>();
        long number = place.number();
        for (List<Action> stage : stages) {
            List<Call> calls = new ArrayList<>();
            for (Action action : stage) {
                calls.add(new Call(
                        number,
                        worker.scenery.prepare(action, Long.toString(number)),
                        calls.size() + 1 < stage.size(),
                        numbered.isEmpty() ? place.keys() : Set.of()));
                number++;
            }
            numbered.add(calls);
        }
        return numbered;
    }

    private CompletableFuture<?> send(List<List<Call>> stages, Map<Call, CompletableFuture<?>> futures) {
        Call first = stages.getFirst().getFirst();
        Call last = stages.getLast().getLast();
        if (first.equals(last)) {
            return futures.computeIfAbsent(first, _ -> SimulatedClient.submit(first.request(), limitedView(), true));
        }
        return limitedView().chainAsync(chain -> {
            for (List<Call> stage : stages) {
                Runnable calls = () ->
                        stage.forEach(call -> futures.put(call, SimulatedClient.submit(call.request(), chain, true)));
                if (stage.size() > 1) {
                    chain.sideBySide(calls);
                } else {
                    calls.run();
                }
            }
            return requireNonNull(futures.get(last));
        });
    }

    /** Passes what the calls were told to the journal, and returns how many numbers they used if the request is settled. */
    private int hear(List<List<Call>> stages, Map<Call, CompletableFuture<?>> futures, ModelResult ofAll) {
        PlaceInProgram reached = place;
        int used = 0;
        boolean isBroken = false;
        for (int i = 0; i < stages.size() && !isBroken; i++) {
            PlaceInProgram before = reached;
            used += stages.get(i).size();
            for (Call call : stages.get(i)) {
                CompletableFuture<?> future = requireNonNull(futures.get(call));
                ModelResult result = future.isCompletedExceptionally() ? ofAll : ModelResult.ok(future.resultNow());
                isBroken |= !result.isOk();
                if (OBJECTS_ANSWERS.contains(result.status())) {
                    journal.told(call, result);
                }
                if (result.isOk() && Scenery.isChange(call.request())) {
                    reached = reached.knowing(Mark.of(call.request()));
                } else if (result.isOk() && call.request().type().equals("map")) {
                    before.checkRead(call.request(), result, place.number() + used);
                }
            }
        }
        place = OBJECTS_ANSWERS.contains(ofAll.status()) ? reached : place;
        return used;
    }

    private void makeSteps(List<Action> actions) {
        Collections.shuffle(actions, dice);
        int[] left = {actions.size()};
        for (Action action : actions) {
            place = place.withKey(action.toString());
            step(action.toString(), action, () -> {
                if (--left[0] == 0) {
                    goOn();
                }
            });
        }
        if (actions.isEmpty()) {
            goOn();
        }
    }

    private void step(String key, Action action, Runnable next) {
        ModelRequest request = worker.scenery.prepare(action, key);
        insist(() -> SimulatedClient.submit(request, limitedView().step(key), true), result -> {
            journal.toldOfStep(key, result);
            if (Scenery.isChange(request) && place.keys().contains(key)) {
                learn(Mark.of(request));
            }
            next.run();
        });
    }

    private void loop(DrawnProgram.Loop loop) {
        Mark proof = markOfTask(loop, 0);
        String name = worker.scenery.tasks(loop.label());
        CompletableFuture<?> run = client.muster()
                .unrecorded()
                .tasks(name, TASKS)
                .withLease(Duration.ofMillis(500))
                .withMaxAttempts(1000)
                .heldBy(client.toString())
                .runThenGetAsync(
                        proof.map(),
                        proof.key(),
                        task -> doTask(loop, task).thenRun(() -> {
                            if (loop.leavesEarly()) {
                                task.leave();
                            }
                        }));
        client.follow(run).then(result -> {
            if (!result.isOk()) {
                afterUnnumberedFailure(result, () -> loop(loop));
                return;
            }
            boolean sawAllDone = result.value() != null;
            require(sawAllDone || loop.leavesEarly(), "a loop ended before its tasks were done", this);
            for (int task = 0; task < TASKS && sawAllDone; task++) {
                place = place.withKey(name);
                learn(markOfTask(loop, task));
            }
            goOn();
        });
    }

    /** Besides writing through the task, it reads and makes a step, neither of which may disturb the numbering. */
    private CompletableFuture<?> doTask(DrawnProgram.Loop loop, Task task) {
        Mark mark = markOfTask(loop, task.index());
        task.map(mark.map()).merge(mark.key(), 1);
        CompletableFuture<Object> done = new CompletableFuture<>();
        look(client.muster(), () -> step(mark.key(), new Action(Verb.CHANGE, task.index()), () -> done.complete(task)));
        return done;
    }

    private Mark markOfTask(DrawnProgram.Loop loop, int task) {
        return new Mark(worker.scenery.map(loop.label() + task), "task-" + loop.label() + "-" + task);
    }

    private void learn(Mark mark) {
        place = place.knowing(mark);
        worker.marks.add(mark);
    }

    private void perhapsLook(Runnable next) {
        if (dice.chance(0.1)) {
            look(client.muster().unrecorded(), next);
        } else {
            next.run();
        }
    }

    /** A read that is not recorded sees the present, and so all that any run has done. */
    private void look(Muster view, Runnable next) {
        ModelRequest read = ModelRequest.lookAt("map", worker.scenery.map(dice.nextInt(DrawnProgram.MAPS)));
        PlaceInProgram present =
                new PlaceInProgram(place.instruction(), place.number(), place.keys(), Set.copyOf(worker.marks));
        insist(() -> SimulatedClient.submit(read, view, true), result -> {
            present.checkRead(read, result, Long.MAX_VALUE);
            next.run();
        });
    }

    private void perhapsCheckpoint(Runnable next) {
        if (!dice.chance(checkpointChance)) {
            next.run();
            return;
        }
        Journal.Checkpoint checkpoint = journal.checkpointSent(place.number());
        client.follow(view().checkpointAsync(worker.stateOf(place))).then(result -> {
            journal.ended(checkpoint, result.status());
            if (result.isOk()) {
                next.run();
            } else if (result.status() == Status.SUPERSEDED) {
                resume();
            } else {
                afterUnnumberedFailure(result, next);
            }
        });
    }

    private void insist(Supplier<CompletableFuture<?>> call, Consumer<ModelResult> next) {
        client.follow(call.get()).then(result -> {
            if (result.isOk() || result.status() == Status.WAIT_LIMIT) {
                next.accept(result);
            } else {
                afterFailure(result, () -> insist(call, next));
            }
        });
    }

    private void afterFailure(ModelResult failure, Runnable next) {
        require(PASSING.contains(failure.status()), "a run was refused for good", failure, this);
        world.count(client, "program's call ended with " + failure.status());
        client.process().after(dice.spread(1, (failure.status() == Status.NO_ROOM ? 300 : 30)) * MILLISECOND, next);
    }

    /** A call under a generated id can also be too old, or find the nodes full. */
    private void afterUnnumberedFailure(ModelResult failure, Runnable next) {
        boolean isOfGeneratedId = failure.status() == Status.FULL || failure.status() == Status.EXPIRED;
        afterFailure(isOfGeneratedId ? ModelResult.error(Status.NO_ROOM) : failure, next);
    }

    private Muster view() {
        return temper != Temper.PATIENT && dice.chance(0.25)
                ? client.muster().withDeadline(Duration.ofMillis(dice.spread(1, 100)))
                : client.muster();
    }

    private Muster limitedView() {
        return dice.chance(0.3)
                ? view()
                : view().withWaitLimit(Duration.ofMillis(dice.nextInt(Scenery.LONGEST_DELAY_MILLIS)));
    }

    private void end(Ending how) {
        ending = how;
        world.count(client, how == Ending.FINISHED ? "program finished" : "program diverged");
        client.kill();
    }

    @Override
    public String toString() {
        return client + " (" + temper + ", " + ending + ") at " + place + " of " + program;
    }
}

package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.MILLISECOND;
import static io.muster.simulation.kernel.Nanos.MINUTE;
import static io.muster.simulation.kernel.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.Task;
import io.muster.client.Tasks;
import io.muster.client.Team;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.cluster.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load takes as long as ten tasks, so what counts is how often parts are loaded, and by whom. */
class TeamStoriesTest extends TaskStory {
    private static final long LOAD = 2 * SECOND;
    private static final long WORK = 200 * MILLISECOND;

    private final List<Member> members = new ArrayList<>();
    private int parts = 4;
    private int levels = 8;
    private int maxAttempts = 1;

    /** 2,100 make a task's sums large enough for a wave. */
    private int sumLength = 1;

    private final class Member {
        final SimulatedClient client =
                clientOf(cluster.machineOf(members.size() % 3)).leavingWills();
        final Team<Integer> team;
        int level;
        int loads;
        int attempts;
        long work = WORK;
        long pause;
        boolean hasEnded;
        boolean isLeaving;
        UnaryOperator<Tasks> terms = tasks -> tasks;
        Consumer<Task> atEnd = _ -> {};

        Member(int room) {
            team = client.muster().team(SET, parts, room);
            members.add(this);
            runLevel();
        }

        private void runLevel() {
            client.follow(terms.apply(team.level(level).withMaxAttempts(maxAttempts))
                            .runThenGetAsync(SUM, "level " + level, this::attempt)
                            .thenAccept(total -> assertThat(team.hasLeft() || ((long[]) total)[0] == (1L << 40) * parts)
                                    .isTrue()))
                    .then(result -> {
                        assertThat(result.isOk()).as("%s", result).isTrue();
                        hasEnded = team.hasLeft() || ++level == levels || isLeaving;
                        if (!hasEnded) {
                            client.process().after(pause, this::runLevel);
                        }
                    });
        }

        private CompletableFuture<?> attempt(Task task) {
            attempts++;
            return team.partAsync(task, index -> {
                        loads++;
                        return after(LOAD, index);
                    })
                    .thenCompose(part -> after(work, part))
                    .thenAccept(part -> {
                        assertThat(part).isEqualTo(task.index());
                        long[] sums = new long[sumLength];
                        Arrays.fill(sums, 1L << 40);
                        task.map(SUM).merge("level " + level, sums);
                        atEnd.accept(task);
                    });
        }

        private CompletableFuture<Integer> after(long nanos, int value) {
            CompletableFuture<Integer> done = new CompletableFuture<>();
            client.process().after(nanos, () -> done.complete(value));
            return done;
        }
    }

    private List<Member> join(int count, int room) {
        return IntStream.range(0, count).mapToObj(_ -> new Member(room)).toList();
    }

    private int loads() {
        return members.stream().mapToInt(member -> member.loads).sum();
    }

    private int attempts() {
        return members.stream().mapToInt(member -> member.attempts).sum();
    }

    private void untilLevel(Member member, int level) {
        within(5 * MINUTE, () -> member.level >= level);
    }

    private void untilEnd() {
        within(
                5 * MINUTE,
                () -> members.stream()
                        .allMatch(member ->
                                member.hasEnded || !member.client.process().isAlive()));
        assertThat(members).anyMatch(member -> member.level == levels);
    }

    /** Four holders at level 2, and then a spare. */
    private List<Member> settledTeam(int room) {
        List<Member> holders = join(parts, room);
        untilLevel(holders.getFirst(), 1);
        join(1, room);
        untilLevel(holders.getFirst(), 2);
        assertThat(loads()).isEqualTo(parts);
        return holders;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2100})
    void holdersThatAreLateByLessThanALoadKeepTheirParts(int length) {
        sumLength = length;
        List<Member> holders = settledTeam(2);
        holders.get(0).pause = LOAD * 3 / 4;
        holders.get(1).work = WORK + LOAD * 3 / 4;
        untilEnd();
        assertThat(loads()).isEqualTo(parts);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "true, 2100", "false, 2100"})
    void thePartOfAHolderThatIsLaterGoesToTheSpare(boolean betweenLevels, int length) {
        sumLength = length;
        Member late = settledTeam(2).getLast();
        late.pause = betweenLevels ? 20 * LOAD : 0;
        late.work = betweenLevels ? WORK : 20 * LOAD;
        within(3 * LOAD, () -> members.getLast().loads == 1);
        untilLevel(members.getLast(), levels);
        assertThat(loads()).isEqualTo(parts + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hands back", "leaves", "runs out of time"})
    void thePartOfAHolderThatGoesMovesAtOnceAndNoAttemptFails(String how) {
        Member going = settledTeam(2).getLast();
        switch (how) {
            case "hands back" -> going.atEnd = Task::handBack;
            case "leaves" ->
                going.atEnd = task -> {
                    task.leave();
                    going.isLeaving = true;
                };
            default -> going.terms = tasks -> tasks.leavingAfter(Duration.ZERO);
        }
        within(MINUTE, () -> going.hasEnded);
        assertThat(going.team.hasLeft() || how.equals("leaves")).isTrue();
        within(LOAD / 4, () -> members.getLast().loads == 1);
        untilEnd();
        assertThat(loads()).isEqualTo(parts + 1);
    }

    /** One that dies with its task done has lost nothing, so its part is needed only at the next level. */
    @ParameterizedTest
    @CsvSource({"100, 1", "700, 1", "100, 2100", "700, 2100"})
    void soDoesThatOfAHolderThatDies(long millisIntoLevel, int length) {
        sumLength = length;
        maxAttempts = 2;
        List<Member> holders = settledTeam(2);
        Member dying = holders.getLast();
        holders.forEach(holder -> holder.work = holder == dying ? 2 * WORK : LOAD * 3 / 4);
        untilLevel(dying, 3);
        world.runFor(millisIntoLevel * MILLISECOND + WORK);
        dying.client.kill();
        if (millisIntoLevel * MILLISECOND > WORK) {
            untilLevel(holders.getFirst(), 4);
        }
        within(LOAD / 4, () -> members.getLast().loads == 1);
        untilEnd();
        assertThat(loads()).isEqualTo(parts + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noNodesRestartBeginsATaskTwice(boolean isGraceful) {
        maxAttempts = 2;
        List<Member> holders = settledTeam(2);
        members.forEach(member -> member.terms = Tasks::withoutDuplicates);
        within(MINUTE, () -> members.stream().anyMatch(member -> member.level == 3));
        members.forEach(member -> member.work = 20 * MINUTE);
        world.runFor(SECOND);
        int begun = attempts();
        for (Machine machine : List.of(b, a, c)) {
            if (isGraceful) {
                machine.stopGracefully();
            } else {
                machine.crash();
            }
            world.runFor(3 * SECOND);
            machine.start();
            untilHealthy();
        }
        assertThat(attempts()).isEqualTo(begun);

        holders.getLast().client.kill();
        within(LOAD / 4, () -> members.getLast().loads == 1);
    }

    @Test
    void aSpareStopsWaitingAtItsLimit() {
        join(parts, 1);
        world.runFor(100 * MILLISECOND);
        SimulatedClient spare = clientOnlyOf(c);
        Team<Integer> team = spare.muster().team(SET, parts, 1);
        var run = work(spare, team.level(0).leavingAfter(Duration.ofMillis(500)), _ -> {});
        assertNoAnswerFor(400 * MILLISECOND, run);
        within(200 * MILLISECOND, run::isGiven);
        assertThat(run.result().isOk() && team.hasLeft()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 25", "1, 4, 4", "2, 1, 18", "2, 2, 4"})
    void tooFewWorkersLoadOnlyWhatTheyCannotHoldAndWaitForNobody(int workers, int room, int expectedLoads) {
        long began = world.now();
        join(workers, room);
        untilEnd();
        assertThat(loads()).isEqualTo(expectedLoads);
        long busy = (expectedLoads * LOAD + WORK * levels * parts) / workers;
        assertThat(world.now() - began).isLessThan(busy + LOAD);
    }

    @Test
    void aHolderOfManyPartsSharesThemOnceTheirWaitsAddUpToALoad() {
        levels = 30;
        Member first = new Member(parts);
        untilLevel(first, 1);
        join(parts + 1, parts);
        untilLevel(first, 2);
        assertThat(loads()).isEqualTo(parts);

        untilLevel(first, levels - 2);
        long began = world.now();
        untilEnd();
        assertThat(world.now() - began).isLessThan(3 * WORK);
        assertThat(loads()).isEqualTo(2 * parts - 1);
    }
}

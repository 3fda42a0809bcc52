package io.muster.simulation.scenario;

import static io.muster.simulation.kernel.Nanos.SECOND;
import static io.muster.simulation.oldlogs.OldEntries.operation;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.ext.redis.RedisCommand;
import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.Wave;
import io.muster.node.compat.Format3Calls;
import io.muster.node.compat.OldHolds;
import io.muster.node.entry.Commands;
import io.muster.node.salvage.SalvageFindings.Verdict;
import io.muster.node.wire.Envelopes;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Payload;
import io.muster.replication.Entry;
import io.muster.simulation.cluster.Machine;
import io.muster.simulation.oldlogs.OldEntries;
import io.muster.state.api.GroupState;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.core.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The folders have entries of 0.3.0, with holds on a hash whose size in a replay does not say whether they were granted. An
 * upgrade is then refused, and a salvage goes by what follows in the log.
 */
class OldPipelinesTest extends TrialStory {
    private static final String HASH = "{b}hash";
    private static final String COUNTER = "{b}count";
    private static final int SLOT = Slots.ofName(HASH);
    private static final Wave WAVE = new Wave(1, SLOT);

    private static final String GUESS = "the log of group 0 does not say what release 0.3.0 did";

    private final List<byte[]> log = new ArrayList<>();
    private long sequence;
    private long floor;

    @BeforeEach
    void fillTheHash() {
        log(operation("map", HASH, "set", "ballast", "x".repeat(9000)));
    }

    @Test
    void aCallThatAHoldPutOffIsReplayedAfterIt() {
        logHoldThatPutsOffACall();
        assertThat(salvagedCount()).isEqualTo(11);
    }

    @Test
    void aHoldIsFoundGrantedHoweverLongItLasted() {
        log(hold(WAVE));
        for (int i = 0; i < 200; i++) {
            log(hold(new Wave(2 + i, SLOT), "SET {b}note " + "x".repeat(45_000)));
        }
        log(WAVE.run(SLOT, 2));
        assertThat(salvagedCount()).isEqualTo(10);
    }

    @Test
    void aFinishShowsAGrantOnlyIfTheHoldsCommandsCount() {
        Wave refused = new Wave(2, SLOT);
        log(hold(WAVE));
        log(finish(WAVE, 2));
        log(hold(refused));
        log(operation("counter", COUNTER, "add", 1));
        log(finish(refused, 0));
        assertThat(salvagedCount()).isEqualTo(11);
    }

    @Test
    void stepsThatWereLoggedInPiecesAreFound() {
        for (ByteWriter step : List.of(hold(WAVE), WAVE.run(SLOT, 2))) {
            byte[] run = envelope(step);
            log.add(Commands.piece(Payload.of(run, 0, 30)).toArray());
            log.add(entry(Arrays.copyOfRange(run, 30, run.length)));
            log.getLast()[0] = (byte) Commands.LAST_PIECE;
        }
        assertThat(salvagedCount()).isEqualTo(10);
    }

    @Test
    void salvageKeepsTheOrderAndGoesPastAHoldThatNothingFollows() {
        logHoldThatPutsOffACall();
        log(hold(new Wave(2, SLOT)));
        log(operation("counter", COUNTER, "add", 100));
        stopAndAppend(a, log);

        assertThat(new Salvaged(List.of(a.drive().disk().copy())).counter(COUNTER))
                .isEqualTo(111);
    }

    @Test
    void aCallIsAlsoReplayedAfterAHoldWhoseNodeDied() {
        log(hold(WAVE));
        byte[] putOff = entry(envelope(operation("counter", COUNTER, "set", 1)));
        log.add(putOff);
        log(finish(WAVE, 0));
        log(operation("counter", COUNTER, "set", 2));
        log.add(putOff);
        assertThat(salvagedCount()).isEqualTo(1);
    }

    @Test
    void aHoldThatNothingEndsPutsOffNoCall() {
        makeTheHashJustFitWithASum();
        log(hold(WAVE));
        log(operation("counter", COUNTER, "add", 1));
        stopAndAppend(a, log);
        assertThat(new Salvaged(List.of(a.drive().disk().copy())).counter(COUNTER))
                .isEqualTo(1);
    }

    @Test
    void aCallThatWasAnsweredShowsARefusalHoweverSmallTheHashIsNow() {
        resizeTheHashTo(1);
        log(hold(WAVE));
        log(hold(new Wave(2, SLOT)));
        log(operation("counter", COUNTER, "add", 1));
        floor = sequence + 1;
        log(operation("counter", COUNTER, "add", 1));
        log(finish(WAVE, 0));
        assertThat(salvagedCount()).isEqualTo(2);
    }

    @Test
    void soDoesALaterHoldThatWasGranted() {
        resizeTheHashTo(1);
        log(hold(new Wave(2, SLOT)));
        logHoldThatPutsOffACall();
        assertThat(salvagedCount()).isEqualTo(11);
    }

    @Test
    void butNotInTheLogOfASplitsChildWhoseSnapshotMayCoverTheFirstHoldsEnd() {
        OldHolds holds = new OldHolds();
        holds.read(new Entry(1, entry(envelope(hold(WAVE)))), new Format3Calls(List.of()));
        Wave later = new Wave(2, SLOT);
        Format3Calls child = new Format3Calls(List.of());
        for (ByteWriter step : List.of(hold(later), later.run(SLOT, 2))) {
            holds.read(new Entry(1, entry(envelope(step))), child);
        }
        assertThat(Stream.of(WAVE, later).map(wave -> holds.of(GroupState.holdId(wave.id(), SLOT))))
                .containsExactly(HoldEvidence.NONE, HoldEvidence.GRANTED);
    }

    @Test
    void aDecidedPipelineOnASmallHashIsFinishedThoughTheLogEndsUnderItsLock() {
        resizeTheHashTo(1);
        logDecidedPipelineThatNeverRan();
        upgradeFrom(log, log, log);
        assertThat(servedCount()).isEqualTo(10);
    }

    @Test
    void oneOnAHashNearTheLimitRefusesTheUpgrade() {
        logDecidedPipelineThatNeverRan();
        upgradeFrom(log, log, log);

        untilRefusedFor(GUESS);
    }

    @Test
    void andSalvageDoesNotVouchForIt() {
        logDecidedPipelineThatNeverRan();

        assertThat(salvageAll().verdictOn(COUNTER)).isEqualTo(Verdict.UNSURE);
    }

    @Test
    void aHoldThatRanRefusesItTooSinceARestartMayHaveCountedOnOtherwise() {
        logHoldThatPutsOffACall();
        upgradeFrom(log, log, log.subList(0, 1));

        untilRefusedFor(GUESS);
    }

    @Test
    void noSnapshotOfARefusedUpgradeHidesTheHoldFromTheNext() {
        logHoldThatPutsOffACall();
        upgradeFrom(log, log, log);
        untilRefusedFor(GUESS);
        assertThat(cluster.members())
                .allSatisfy(machine ->
                        assertThat(machine.drive().disk().list()).noneMatch(name -> name.contains("snapshot-0-")));

        cluster.members().forEach(Machine::cutPower);
        cluster.members().forEach(Machine::start);

        untilRefusedFor(GUESS);
    }

    @Test
    void aHoldOnAHashFarPastTheLimitWasSurelyRefused() {
        resizeTheHashTo(20_000);
        log(hold(WAVE));
        log(operation("counter", COUNTER, "add", 1));
        upgradeFrom(log, log, log);

        assertThat(servedCount()).isEqualTo(1);
    }

    @Test
    void salvageMakesATasksWriteThoughARestartHadLeftItsTicketLower() {
        logHoldThatPutsOffACall();
        logStep(stageAdd(100));
        logStep(applyStaged(0));
        Salvaged salvaged = salvageAll();
        assertThat(salvaged.counter(COUNTER)).isEqualTo(111);
        assertThat(salvaged.verdictOn(COUNTER)).isEqualTo(Verdict.WHOLE);
    }

    @Test
    void butNotForALogWithATicketThatNothingExplains() {
        logStep(stageAdd(100));
        logStep(applyStaged(7));
        assertThat(salvageAll().verdictOn(COUNTER)).isEqualTo(Verdict.UNSURE);
    }

    private Salvaged salvageAll() {
        cluster.members().forEach(machine -> stopAndAppend(machine, log));
        return new Salvaged(cluster.members().stream()
                .map(machine -> machine.drive().disk().copy())
                .toList());
    }

    private static ByteWriter stageAdd(long amount) {
        ByteWriter out = operation("$range", Integer.toString(SLOT), "stage", 1, 0, "set".getBytes(UTF_8), 1);
        int section = out.bool(false).varint(0).beginSection();
        out.raw(operation("counter", COUNTER, "add", amount).toArray()).endSection(section);
        return out;
    }

    private static ByteWriter applyStaged(long ticket) {
        return operation("$range", Integer.toString(SLOT), "apply-staged", 1, 0, ticket);
    }

    private void logStep(ByteWriter operation) {
        ByteWriter out = new ByteWriter().i32(0).i32(0).i64(0).i64(0);
        CallHeader.unrecorded(out, CallHeader.LOGGED, CallHeader.DEFAULT_NAMESPACE);
        Envelopes.end(out.raw(operation.toArray()), 0);
        log.add(entry(out.toArray()));
    }

    private void logDecidedPipelineThatNeverRan() {
        log(WAVE.open(new long[] {SLOT}));
        log(hold(WAVE));
        log(operation("counter", COUNTER, "add", 1));
        log(WAVE.decide(2));
    }

    private void makeTheHashJustFitWithASum() {
        resizeTheHashTo(5000);
        for (double term : List.of(1e12, 1e-12)) {
            double[] vector = new double[100];
            Arrays.fill(vector, term);
            log(operation("map", HASH, "merge", "sum", vector));
        }
    }

    private void resizeTheHashTo(int bytes) {
        log(operation("map", HASH, "set", "ballast", "x".repeat(bytes)));
    }

    private void logHoldThatPutsOffACall() {
        log(hold(WAVE));
        byte[] putOff = entry(envelope(operation("counter", COUNTER, "add", 1)));
        log.add(putOff);
        log(WAVE.run(SLOT, 2));
        log.add(putOff);
    }

    private long salvagedCount() {
        return salvageAll().counter(COUNTER);
    }

    private long servedCount() {
        untilCommitted();
        world.runFor(SECOND);
        var reader = cluster.connect("reader", null);
        return resultOf(reader.follow(reader.muster().readAsync("counter", COUNTER, "get")))
                .number();
    }

    private void upgradeFrom(List<byte[]> onA, List<byte[]> onB, List<byte[]> onC) {
        stopAndAppend(a, onA);
        stopAndAppend(b, onB);
        stopAndAppend(c, onC);
        upgradeAll();
    }

    private static ByteWriter hold(Wave wave) {
        return hold(wave, "SET " + COUNTER + " 10");
    }

    private static ByteWriter hold(Wave wave, String write) {
        List<RedisScript.Step> steps = Stream.of(write, "HGET " + HASH + " field")
                .map(line -> line.split(" "))
                .map(words -> new RedisScript.Step(
                        RedisCommand.named(words[0]),
                        Arrays.stream(words).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new)))
                .toList();
        return wave.hold(SLOT, new long[] {0, 1}, new RedisScript(2, false, steps));
    }

    private static ByteWriter finish(Wave wave, int count) {
        return new ByteWriter()
                .text(Wave.TYPE)
                .blob(Slots.nameIn(SLOT, "wave"))
                .text("finish")
                .i64(wave.id())
                .varint(wave.home())
                .varint(count);
    }

    private void log(ByteWriter operation) {
        log.add(entry(envelope(operation)));
    }

    private byte[] envelope(ByteWriter operation) {
        return OldEntries.envelope(operation, ++sequence, floor);
    }

    private static byte[] entry(byte[] envelopes) {
        return OldEntries.entry(3, envelopes);
    }
}

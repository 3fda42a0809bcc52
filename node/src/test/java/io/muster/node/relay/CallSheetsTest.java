package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.flow.Credits;
import io.muster.node.status.PathEvent;
import io.muster.node.wire.CallSection;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.ReplyBatch;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraRange;
import io.muster.state.records.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each worker's chain has two calls, which begin as rows. */
class CallSheetsTest {
    private static final int WORKERS = CallSheet.ROWS + 50;
    private static final byte[] DONE = Values.result(-1);

    private final ScriptedHome home = new ScriptedHome(1 << 30);
    private final List<Worker> workers = new ArrayList<>();

    @Test
    void oneRangeAnswersAWholeListAndBeginsTheNext() {
        long first = begin(WORKERS);
        long second = answer(batch -> batch.add(first, WORKERS, DONE)).getFirst();
        answer(batch -> batch.addNumbers(second, WORKERS, 10, 3));

        for (int i = 0; i < WORKERS; i++) {
            assertThat(workers.get(i).results).containsExactly(-1L, 10 + 3L * i);
        }
        assertThat(workers).allMatch(worker -> worker.writes == 1);
        assertThat(lookedAfter()).isZero();
        assertNothingIsKept();
    }

    @Test
    void aRangeThatComesTwiceIsNotTakenForTheNextCalls() {
        long first = begin(WORKERS);
        answer(batch -> batch.add(first, WORKERS, DONE));

        assertThat(answer(batch -> batch.add(first, WORKERS, DONE))).isEmpty();
        assertThat(workers).allMatch(worker -> worker.results.isEmpty());
    }

    @Test
    void aMemberThatIsPutOffLeavesAloneAndIsSentAgainAsItWas() {
        long first = begin(WORKERS);
        String sent = sentUnder(first + 7);
        answer(batch -> batch.add(first + 7, Status.LATER.result("")));
        run(80);

        assertThat(home.forwarded).containsExactly(first + 7);
        assertThat(sentUnder(first + 7)).isEqualTo(sent);
        assertThat(lookedAfter()).isEqualTo(1);

        assertThat(answer(batch -> batch.add(first, WORKERS, DONE))).hasSize(WORKERS);
        finish();
    }

    @Test
    void rowsGoToANewPrimaryAtOnce() {
        begin(WORKERS);
        List<Long> tags = List.copyOf(home.forwarded);
        home.forwarded.clear();
        home.relay.resend(0);
        run(1);

        assertThat(home.forwarded).isEqualTo(tags);
        finish();
    }

    @Test
    void rowsFollowTheirObjectWhenItsGroupSplits() {
        begin(WORKERS);
        home.sections.clear();
        home.relay.useGroups(new int[] {0, 1});
        run(1);

        assertThat(home.sections).isNotEmpty().allMatch(section -> section.group() == 1);
    }

    @Test
    void rowsWhoseAnswerIsLostAreSentAgain() {
        begin(WORKERS);
        home.forwarded.clear();
        run(CallSender.FIRST_RESEND_MILLIS + 50);

        assertThat(home.forwarded).hasSize(WORKERS);
        finish();
    }

    @Test
    void theRowsOfClientsThatHaveGoneAreFreed() {
        begin(WORKERS);
        workers.forEach(worker -> worker.session.closed());
        run(60);

        assertNothingIsKept();
    }

    /** Groups keep the tags of parked calls, and answer them to whichever run of the node is there by then. */
    @Test
    void eachRunHasTagsOfItsOwn() {
        long first = new CallSheets(new SplittableRandom(1)).takeTags(1);
        long ofNextRun = new CallSheets(new SplittableRandom(2)).takeTags(1);

        assertThat(Math.abs(first - ofNextRun)).isGreaterThan(1L << 50);
    }

    @Test
    void tagsStepOverTheirFlags() {
        CallSheets sheets = new CallSheets(new SplittableRandom(1));
        long first = sheets.takeTags((int) Envelopes.ASKS_IF_PARKED);

        assertThat(sheets.takeTags(1)).isEqualTo(first + 2 * Envelopes.MAY_READ_WHOLE);
    }

    @Test
    void equalResultsKeepTheirOwnEntries() {
        List<Long> indexes = new ArrayList<>();
        ReplyQueue queue = new ReplyQueue(
                (result, _) -> indexes.add(result.sources.getFirst().index()), home.relay.eras, home.relay.pending);
        ReplyBatch batch = new ReplyBatch();
        for (int index = 1; index <= 2; index++) {
            batch.from(new EraRange(0, 100, new Era(0, 1, 1)), index).add(index, DONE);
        }
        queue.add(new ByteReader(batch.bytes().toArray()), () -> {});
        queue.takeSomeOrdinary();

        assertThat(indexes).containsExactly(1L, 2L);
    }

    @Test
    void callsThatFindNoSheetAreAnsweredAllTheSame() {
        begin(CallSheets.MOST_SHEETS * CallSheet.ROWS + 100);
        finish();
    }

    /** Returns the first call's tag. */
    private long begin(int count) {
        for (int i = 0; i < count; i++) {
            ByteWriter frame = new ByteWriter().u8(Frames.CHAIN).varint(1);
            for (int number = 1; number <= 2; number++) {
                int begun = frame.beginSection();
                byte[] name = ("worker-" + i).getBytes(StandardCharsets.UTF_8);
                CallHeader.numbered(
                        frame, 0, 0, CallHeader.NO_WAIT_LIMIT, name, new CallNumber(number, 1, 1, false, 0));
                Values.write(Operation.begin(frame, "counter", "trees", "add"), 3);
                frame.endSection(begun);
            }
            workers.add(new Worker());
            workers.getLast().session.receive(frame.array(), 0, frame.size());
            Arrays.fill(frame.array(), (byte) 0);
        }
        run(1);
        return home.forwarded.getFirst();
    }

    /** Returns the tags of the calls that this causes. */
    private List<Long> answer(Consumer<ReplyBatch> write) {
        ReplyBatch batch = new ReplyBatch();
        write.accept(batch);
        home.forwarded.clear();
        home.sections.clear();
        home.relay.onReplies(batch.bytes().array(), 0, batch.bytes().size(), () -> {});
        run(1);
        return List.copyOf(home.forwarded);
    }

    private String sentUnder(long tag) {
        CallSection section = home.sections.getLast();
        Envelopes calls = new Envelopes().wrap(section.bytes(), section.offset(), section.length());
        do {
            assertThat(calls.next()).isTrue();
        } while (calls.tag() != tag);
        Envelope sent = calls.parseInto(new Envelope());
        CallView call = sent.call();
        return List.of(call.client(), call.sequence(), call.name(), call.argumentsLength(), sent.fingerprint())
                .toString();
    }

    private void finish() {
        while (!home.forwarded.isEmpty()) {
            home.answerAll(DONE);
            run(1);
        }
        assertThat(workers).allMatch(worker -> worker.results.equals(List.of(-1L, -1L)));
        assertNothingIsKept();
    }

    private void assertNothingIsKept() {
        assertThat(home.relay.pending.isEmpty()).isTrue();
        for (Share share : Share.values()) {
            Credits credits = home.relay.shares.of(share);
            credits.setLimit(0);
            assertThat(credits.hasRoomFor(0, Credits.Fill.ALL)).isTrue();
            assertThat(credits.hasRoomFor(1, Credits.Fill.ALL)).isFalse();
        }
    }

    private long lookedAfter() {
        return home.relay.counters.snapshot().getOrDefault(PathEvent.CALLS_LOOKED_AFTER, 0L);
    }

    private void run(int millis) {
        for (long end = home.now + millis; home.now < end; ) {
            home.now += home.relay.turn() ? 0 : 1;
        }
    }

    private final class Worker implements Connection {
        final Session session = home.relay.openTrusted(this, Role.CLIENT);
        final List<@Nullable Object> results = new ArrayList<>();
        int writes;

        @Override
        public void send(byte[] frames, int length) {
            writes++;
            for (ByteReader in = new ByteReader(frames, 0, length); in.hasMore(); ) {
                in.skip(Integer.BYTES + 1);
                in.varint(); // The request id.
                in.varint(); // The cluster time.
                assertThat(Status.of(in.u8())).isEqualTo(Status.OK);
                results.add(Values.read(in));
            }
        }

        @Override
        public void close() {}
    }
}

package io.muster.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.CallView;
import io.muster.protocol.Limits;
import io.muster.protocol.Operation;
import io.muster.protocol.Position;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.Versions;
import io.muster.state.apply.CheckedKeys;
import io.muster.state.apply.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final long NAMESPACE = 7;

    private final ScriptedHome home = new ScriptedHome(1 << 20);

    private final List<Status> answers = new ArrayList<>();

    @Test
    void aPartyWhoseCallIsTooLargeToReadHearsSoOnlyOnceItsAllreduceHas() {
        refuse(unnamed(), "allreduce", runIn(NAMESPACE));
        assertThat(home.forwarded).hasSize(1);
        assertThat(answers).isEmpty();

        answerTheNotice();
        assertThat(answers).containsExactly(Status.FULL);
    }

    @Test
    void soDoesANamedPartySinceItsRerunWouldBeRefusedToo() {
        ByteWriter named = new ByteWriter();
        CallHeader.named(named, 0, NAMESPACE, CallHeader.NO_WAIT_LIMIT, new byte[] {'w'}, 1, 0);
        refuse(named, "allreduce", Role.CLIENT);
        assertThat(home.forwarded).hasSize(1);

        answerTheNotice();
        assertThat(answers).containsExactly(Status.NO_ROOM);
    }

    @Test
    void aTenantFailsARoundOnlyInItsOwnNamespace() {
        refuse(unnamed(), "allreduce", Role.ofTenant("speech-"));
        home.answerAll(Values.result(Map.of("vision-night", NAMESPACE)));
        turn();
        assertThat(answers).containsExactly(Status.DENIED);
        assertThat(home.forwarded).isEmpty();

        refuse(unnamed(), "allreduce", Role.ofTenant("vision-"));
        answerTheNotice();
        assertThat(answers).containsExactly(Status.DENIED, Status.FULL);
    }

    @Test
    void aTenantIsRefusedUntilTheVersionIsRaised() {
        CallView call = new CallView();
        byte[] bytes = Operation.begin(unnamed(), "counter", "trees", "get").toArray();
        call.wrap(bytes, 0, bytes.length);
        assertThat(Reach.refusal(call, Role.ofTenant("vision-"), home)).isNull();

        home.version = Versions.VERSION_6;
        assertThat(Reach.refusal(call, Role.ofTenant("vision-"), home))
                .asString()
                .contains("upgrade finish");
    }

    @Test
    void nothingIsSentForAnotherTypeOrToAnotherRunsNamespace() {
        refuse(unnamed(), "own", Role.CLIENT);
        refuse(unnamed(), "allreduce", runIn(NAMESPACE + 1));
        assertThat(home.forwarded).isEmpty();
        assertThat(answers).containsExactly(Status.FULL, Status.FULL);
    }

    @Test
    void aRaisedClusterKeepsOnlyItsMapFromThePreviousRelease() {
        Admission admission = home.relay.admission;

        assertThat(admission.isOutdatedCommand(callOf(Operation.NODE_TYPE, "map"), Versions.PREVIOUS))
                .isTrue();
        assertThat(admission.isOutdatedCommand(callOf(Operation.NODE_TYPE, "map"), Versions.CURRENT))
                .isFalse();
        assertThat(admission.isOutdatedCommand(callOf(Operation.NODE_TYPE, "status"), Versions.PREVIOUS))
                .isFalse();
        assertThat(admission.isOutdatedCommand(callOf("own", "map"), Versions.PREVIOUS))
                .isFalse();
    }

    private static CallView callOf(String type, String method) {
        byte[] bytes = Operation.begin(unnamed(), type, "self", method).toArray();
        return new CallView().wrap(bytes, 0, bytes.length);
    }

    @Test
    void theHeadersOfEarlierReleasesAreRefused() {
        byte[] name = {'w'};
        List<ByteWriter> headers = Stream.generate(ByteWriter::new).limit(4).toList();
        CallHeader.positional(headers.get(0), 0, NAMESPACE, 0, name, new Position(1, 1, 1, 0, 0));
        CallHeader.step(headers.get(1), CallHeader.WITHDRAW, NAMESPACE, 0, name, name);
        CallHeader.step(headers.get(2), CallHeader.PLACE, NAMESPACE, 0, name, name);
        headers.get(2).i64(1);
        CallHeader.step(headers.get(3), CallHeader.NONCE, NAMESPACE, 0, name, name);
        headers.get(3).i32(1);

        for (ByteWriter header : headers) {
            home.relay.tasks.call(
                    Operation.begin(header, "counter", "c", "get"),
                    () -> {},
                    result -> answers.add(Status.of(result[0])));
        }
        turn();

        assertThat(answers).hasSize(4).containsOnly(Status.MALFORMED);
        assertThat(home.forwarded).isEmpty();
    }

    @Test
    void aCallThatOnlyLooksForItsRecordLeavesItsArgumentsAtHome() {
        for (int turn = 0; turn <= 1; turn++) {
            ByteWriter put = new ByteWriter();
            CallHeader.numbered(
                    put,
                    0,
                    NAMESPACE,
                    CallHeader.NO_WAIT_LIMIT,
                    new byte[] {'w'},
                    new CallNumber(1, 1, turn, false, 0));
            Values.write(Operation.begin(put, "queue", "trees", "put"), new byte[10_000]);
            home.relay.tasks.call(put, () -> {}, _ -> {});
            turn();
            home.answerAll(Values.result(1));
            turn();

            assertThat(home.largestSection).isBetween(1 + 10_000 * turn, 100 + 10_000 * turn);
        }
    }

    @Test
    void aNamedCallThatIsTooLargeGetsItsRecordIfItHasOne() {
        home.largestCallBytes = 100;
        for (byte[] groupsAnswer : List.of(Values.result(1), Status.WITHDRAWN.result(""))) {
            ByteWriter put = new ByteWriter();
            CallHeader.numbered(
                    put, 0, NAMESPACE, CallHeader.NO_WAIT_LIMIT, new byte[] {'w'}, new CallNumber(1, 1, 1, false, 0));
            Values.write(Operation.begin(put, "queue", "trees", "put"), new byte[1000]);
            home.relay.tasks.call(put, () -> {}, result -> answers.add(Status.of(result[0])));
            turn();
            home.answerAll(groupsAnswer);
            turn();
        }
        assertThat(answers).containsExactly(Status.OK, Status.NO_ROOM);
    }

    @Test
    void soDoesAStepWhoseKeyThereIsNoRoomToClaim() {
        Connection client = new Connection() {
            @Override
            public void send(byte[] frames, int length) {
                ByteReader reply = new ByteReader(frames, Integer.BYTES + 1, length - Integer.BYTES - 1);
                reply.varint();
                reply.varint();
                answers.add(Status.of(reply.u8()));
            }

            @Override
            public void close() {}
        };
        for (byte[] groupsAnswer : List.of(Values.result(1), Status.WITHDRAWN.result(""))) {
            ByteWriter add = new ByteWriter();
            CallHeader.step(add, 0, NAMESPACE, CallHeader.NO_WAIT_LIMIT, new byte[] {'w'}, new byte[] {'k'});
            Values.write(Operation.begin(add, "counter", "trees", "add"), 1);
            home.relay.make(client, Role.CLIENT, add);
            for (byte[] answer : List.of(Status.NO_ROOM.result(""), groupsAnswer)) {
                turn();
                home.answerAll(answer);
                turn();
            }
        }
        assertThat(answers).containsExactly(Status.OK, Status.NO_ROOM);
    }

    @Test
    void onlyANodesStagingCallMayPassTheLimitAndOnlyByWhatItsHomeAdds() {
        byte[] bytes = new byte[Limits.MAX_PAYLOAD_BYTES + 2 * CheckedKeys.MOST_BYTES];
        assertThat(refusalOf(bytes, Staging.STAGE, Role.NODE, CheckedKeys.MOST_BYTES))
                .isNull();
        assertThat(refusalOf(bytes, Staging.STAGE, Role.NODE, CheckedKeys.MOST_BYTES + 1))
                .isEqualTo(Status.TOO_LARGE);
        assertThat(refusalOf(bytes, Staging.APPLY, Role.NODE, 1)).isEqualTo(Status.TOO_LARGE);
        assertThat(refusalOf(bytes, Staging.STAGE, Role.CLIENT, 1)).isEqualTo(Status.TOO_LARGE);
    }

    private @Nullable Status refusalOf(byte[] bytes, String method, Role role, int excessBytes) {
        byte[] head =
                Operation.begin(unnamed(), Operation.RANGE_TYPE, "0", method).toArray();
        System.arraycopy(head, 0, bytes, 0, head.length);
        CallView call = new CallView().wrap(bytes, 0, head.length + Limits.MAX_PAYLOAD_BYTES + excessBytes);
        byte[] refusal = home.relay.admission.refusal(call, role, false);
        return refusal == null ? null : Status.of(refusal[0]);
    }

    private Role runIn(long namespace) {
        return new Role(Role.Rank.CLIENT, new Role.Run(home.clusterId(), "run", namespace), () -> false);
    }

    private static ByteWriter unnamed() {
        ByteWriter header = new ByteWriter();
        CallHeader.generated(header, 0, NAMESPACE, CallHeader.NO_WAIT_LIMIT, 1, 1, 1, 1, 0);
        return header;
    }

    private void refuse(ByteWriter start, String type, Role role) {
        Operation.begin(start, type, "a", "allgather");
        List.of(3, 1, 0).forEach(number -> Values.write(start, number));
        start.u8(Values.BYTES).varint(40 << 20);
        home.relay.admission.refuseUnread(
                new ByteReader(start.toArray()),
                false,
                40 << 20,
                role,
                () -> {},
                result -> answers.add(Status.of(result[0])));
        turn();
    }

    private void answerTheNotice() {
        home.answerAll(Status.BAD_ARGUMENT.result("the round has failed"));
        turn();
    }

    private void turn() {
        home.now++;
        home.relay.turn();
        home.relay.turn();
    }
}

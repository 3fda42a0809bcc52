package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Namespace;
import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.Resp;
import io.muster.ext.redis.Scalars;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.values.Footprint;
import io.muster.objects.values.Refusal;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Operation;
import io.muster.protocol.Secrets;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code MUSTER.CALL [NAMESPACE ns] [CLIENT name SEQ n] [WAITLIMIT millis] type name method [argument...]}. What it takes
 * from other clients is written to its connection, kept in a named client's record, or released.
 */
final class AnyCall {

    final CallTarget target;

    private final String clusterId;
    private final RedisCaller caller;
    private final Resp reply;
    private final RedisConnection connection;
    private final boolean onlyReads;
    private final boolean outlivesWaitLimit;
    private ByteReader operation;
    private @Nullable String namespace;
    private long generation;
    private byte @Nullable [] client;
    private long sequence;
    private long waitLimitMillis = CallHeader.NO_WAIT_LIMIT;
    private boolean isAnswered;
    private boolean endsConnection;
    private @Nullable LeasedCall leased;

    AnyCall(RedisRequest request, String clusterId, RedisCaller caller, Resp reply, RedisConnection connection) {
        this.clusterId = clusterId;
        this.caller = caller;
        this.reply = reply;
        this.connection = connection;
        byte[][] words = request.words;
        if (request.target == null) {
            throw RedisError.arity(CallTarget.KEYWORD);
        }
        target = request.target;
        int at = target.typeAt();
        for (int option = 1; option < at; option += 2) {
            takeOption(Scalars.keyword(words[option]), words[option + 1]);
        }
        if ((client == null) != (sequence == 0)) {
            throw new RedisError("ERR CLIENT and SEQ go together");
        }
        String objection = target.objection(client != null);
        if (objection != null) {
            throw new RedisError(Status.BAD_ARGUMENT + " " + objection);
        }
        String type = target.type();
        String method = target.method();
        onlyReads = BuiltInTypes.onlyReads(type, method);

        outlivesWaitLimit = (type.equals("barrier") && method.equals("await") && words.length > at + 4)
                || (type.equals("allreduce") && method.matches("reduce|allgather|broadcast"));
        ByteWriter encoded =
                new ByteWriter().blob(words[at]).blob(words[at + 1]).blob(words[at + 2]);
        try {
            ArgumentText.writeAll(encoded, type, method, Arrays.asList(words).subList(at + 3, words.length));
        } catch (IllegalArgumentException e) {
            throw new RedisError("ERR " + e.getMessage());
        }
        operation = new ByteReader(encoded.array(), 0, encoded.size());
    }

    /** The error reply for a call that did not succeed. Its code is the status. */
    static String failure(Status status, ByteReader message) {
        return status + " " + new String(message.array(), message.position(), message.remaining(), UTF_8)
                + (status.outcome() == Status.Outcome.UNKNOWN ? " (the outcome is unknown)" : "");
    }

    long heapBytes() {
        return Footprint.ofArray(operation.array().length);
    }

    boolean isNumbered() {
        return client != null;
    }

    boolean isUnderWay() {
        return !isAnswered;
    }

    /** Whether the commands behind it must not run, since they may count on it. */
    boolean endsConnection() {
        return endsConnection;
    }

    void send() {
        if (namespace == null) {
            sendIn(caller.homeNamespace());
        } else if (namespace.contains("/")) {
            sendIn(generationOf(namespace));
        } else {
            findNamespaceAndSend(namespace);
        }
    }

    /** Takes the call back, if it takes something and has not been answered. That ends the connection. */
    void withdraw(String reason) {
        if (!target.takes() || isAnswered || endsConnection) {
            return;
        }
        endsConnection = true;
        if (leased != null) {
            leased.withdraw(reason);
            return;
        }
        caller.close();
        var _ = caller.after(0, () -> {
            fail(Status.WITHDRAWN + " " + reason + adviceIfWithdrawn());
            connection.afterAnswer();
        });
    }

    /** Another connection may have taken an item under the same number. */
    private String adviceIfWithdrawn() {
        return isNumbered() ? "; send it again with the same SEQ (the outcome is unknown)" : "";
    }

    private void takeOption(String option, byte[] value) {
        switch (option) {
            case "namespace" -> namespace = new String(value, UTF_8);
            case "client" -> client = value;
            case "seq" -> sequence = atLeast(1, value, "SEQ");
            case "waitlimit" -> waitLimitMillis = atLeast(0, value, "WAITLIMIT");
            default -> throw new IllegalStateException("not an option: " + option);
        }
    }

    private static long atLeast(long least, byte[] word, String option) {
        long number = Scalars.integer(word);
        if (number < least) {
            throw new RedisError("ERR " + option + " must be " + least + " or more");
        }
        return number;
    }

    private long generationOf(String token) {
        Namespace parsed;
        try {
            parsed = Namespace.parse(token);
        } catch (IllegalArgumentException e) {
            throw new RedisError("ERR " + e.getMessage());
        }
        if (!parsed.clusterId().equals(clusterId)) {
            throw new RedisError(Status.NO_NAMESPACE + " the token is for another cluster");
        }
        return parsed.generation();
    }

    private void findNamespaceAndSend(String wanted) {
        caller.call(
                out -> {
                    CallHeader.unrecorded(out, 0, CallHeader.DEFAULT_NAMESPACE);
                    Values.write(Operation.begin(out, "$namespaces", "all", "resolve"), wanted);
                },
                (status, result) -> {
                    if (status != Status.OK) {
                        fail(failure(status, result));
                    } else if (Values.read(result) instanceof Long found) {
                        sendIn(found);
                    } else {
                        fail(Status.NO_NAMESPACE + " there is no namespace " + wanted);
                    }
                });
    }

    private void sendIn(long itsGeneration) {
        generation = itsGeneration;
        if (!target.takes()) {
            caller.call(this::write, ResultWriter::mostBytesFor, (status, result) -> answer(status, result, onlyReads));
            return;
        }
        LeaseOrder order;
        try {
            order = LeaseOrder.of(generation, client, sequence, operation);
        } catch (Refusal refusal) {
            fail(Status.BAD_ARGUMENT + " " + refusal.getMessage());
            return;
        } catch (MalformedException e) {
            fail(Status.MALFORMED + " " + e.getMessage());
            return;
        }
        leased = new LeasedCall(order, waitLimitMillis, caller, reply.version(), this::onLeasedAnswer);
        leased.begin();
    }

    private void onLeasedAnswer(Status status, ByteReader result, @Nullable Runnable giveBack) {
        boolean isResult = answer(status, result, giveBack != null);
        if (giveBack != null && isResult) {
            connection.flushOrElse(giveBack);
        } else if (giveBack != null) {
            giveBack.run();
        }
        // In a task of its own, when the room that was held for the result is free for the reply.
        connection.advanceSoon();
    }

    private void write(ByteWriter out) {

        if (client == null) {
            caller.writeHeader(out, onlyReads, generation, waitLimitMillis);
        } else {
            CallHeader.named(out, 0, generation, waitLimitMillis, client, sequence, 0);
        }
        int start = out.size();
        out.raw(operation);
        // So that a call which waits is held only once.
        operation = new ByteReader(out.array(), start, out.size() - start);
    }

    /** Returns whether the reply is the call's result. */
    private boolean answer(Status status, ByteReader result, boolean canBeUndone) {
        isAnswered = true;
        endsConnection |= status == Status.WITHDRAWN || (client == null && RedisSession.mayYetRun(status));
        if (caller.isRevoked()) {
            endsConnection = true;
            fail(RedisSession.TOKEN_WITHDRAWN);
        } else if (status == Status.WAIT_LIMIT && outlivesWaitLimit) {
            fail(failure(status, result) + ", and a named party's arrival still counts");
        } else if (status == Status.WITHDRAWN && target.takes()) {
            fail(failure(status, result) + adviceIfWithdrawn());
        } else if (status != Status.OK) {
            fail(failure(status, result));
        } else if (ResultWriter.write(result, reply)) {
            return true;
        } else {
            fail((canBeUndone ? Status.TOO_LARGE + " the reply is" : "NOREPLY the call ran, but its reply is") + " "
                    + ResultWriter.OVER_LIMIT);
        }
        return false;
    }

    private void fail(String error) {
        isAnswered = true;
        reply.error(Secrets.hiddenIn(error));
    }
}

package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Namespace;
import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.Resp;
import io.muster.ext.redis.Scalars;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.objects.values.Footprint;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * {@code MUSTER.CALL [NAMESPACE ns] [CLIENT name SEQ n] [WAITLIMIT millis] type name method [argument...]}. What it takes
 * from other clients is written to its connection, kept in a named client's record, or given back.
 */
final class AnyCall {
    static final String KEYWORD = "muster.call";

    final CallTarget target;

    private final String clusterId;
    private final RedisCaller caller;
    private final Resp reply;
    private final Runnable afterWithdrawal;
    private final boolean onlyReads;
    private final boolean takes;
    private final boolean outlivesWaitLimit;
    private final String type;
    private final byte[] name;
    private ByteReader operation;
    private @Nullable String namespace;
    private long generation;
    private byte @Nullable [] client;
    private long sequence;
    private int attempt = ThreadLocalRandom.current().nextInt();
    private long waitLimitMillis = CallHeader.NO_WAIT_LIMIT;
    private Stage stage = Stage.UNSENT;
    private boolean endsConnection;
    private @Nullable String whyCutShort;
    private @Nullable Runnable givingBack;

    /** The call, once a copy of it is on its way. It must then keep its number even if it is turned back. */
    private byte @Nullable [] copied;

    private enum Stage {
        UNSENT,
        SENT,
        WITHDRAWING,
        ANSWERED
    }

    AnyCall(RedisRequest request, String clusterId, RedisCaller caller, Resp reply, Runnable afterWithdrawal) {
        this.clusterId = clusterId;
        this.caller = caller;
        this.reply = reply;
        this.afterWithdrawal = afterWithdrawal;
        byte[][] words = request.words;
        if (request.target == null) {
            throw RedisError.arity(KEYWORD);
        }
        target = request.target;
        int at = target.typeAt();
        for (int option = 1; option < at; option += 2) {
            takeOption(Scalars.keyword(words[option]), words[option + 1]);
        }
        if ((client == null) != (sequence == 0)) {
            throw new RedisError("ERR CLIENT and SEQ go together");
        }
        type = target.type();
        name = words[at + 1];
        String method = target.method();
        onlyReads = BuiltInTypes.all().stream()
                .anyMatch(known -> known.name().equals(type) && known.effectOf(method) == Effect.READS);
        takes = target.takes();
        outlivesWaitLimit = (type.equals("barrier") && method.equals("await") && words.length > at + 4)
                || (type.equals("allreduce") && method.matches("reduce|allgather|broadcast"));
        ByteWriter encoded =
                new ByteWriter().blob(words[at]).blob(words[at + 1]).blob(words[at + 2]);
        try {
            for (int i = at + 3; i < words.length; i++) {
                String text = Scalars.text(words[i]);
                if (text == null) {
                    Values.write(encoded, words[i]);
                } else {
                    ArgumentText.write(encoded, type, method, i - at - 3, text);
                }
            }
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

    boolean isUnderWay() {
        return stage != Stage.ANSWERED;
    }

    /** Whether the commands behind it must not run, since they may count on it. */
    boolean endsConnection() {
        return endsConnection;
    }

    @Nullable
    Runnable handOverTaken() {
        Runnable handed = givingBack;
        givingBack = null;
        return handed;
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

    /** Takes the call back, if it needs its client and has not been answered. A take closes the connection's caller. */
    void withdraw(String reason) {
        if (!target.needsItsClient() || stage == Stage.WITHDRAWING || stage == Stage.ANSWERED) {
            return;
        }
        if (!takes) {
            stopWaiting(reason);
            return;
        }
        byte[] sent = caller.sentCall();
        caller.close();
        endsConnection = true;
        Runnable answerWithdrawn = () -> {
            fail(Status.WITHDRAWN + " " + reason);
            afterWithdrawal.run();
        };
        boolean mayHaveRun = stage == Stage.SENT;
        stage = Stage.WITHDRAWING;
        if (sent == null || !mayHaveRun) {
            var _ = caller.after(0, answerWithdrawn);
            return;
        }
        AbandonedTake.withdraw(caller, sent, (status, result) -> {
            if (status == Status.OK && client == null) {
                giveBack(result, answerWithdrawn);
            } else if (status == Status.WITHDRAWN) {
                answerWithdrawn.run();
            } else {
                onAnswer(status, result);
                afterWithdrawal.run();
            }
        });
    }

    /** A deployed call that need not wait is answered as usual, and the commands behind it run. */
    private void stopWaiting(String reason) {
        whyCutShort = waitLimitMillis == 0 ? whyCutShort : reason;
        waitLimitMillis = 0;
        caller.setUnattended(true);
        copied = stage == Stage.SENT ? caller.sentCall() : null;
        if (copied != null) {
            stage = Stage.WITHDRAWING;
            AbandonedTake.stopWaiting(caller, copied);
        }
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
        stage = Stage.SENT;
        caller.call(this::write, ResultWriter::mostBytesFor, (status, result) -> {
            if (status == Status.WITHDRAWN && client != null && takes) {
                attempt++; // It was another connection's attempt that was withdrawn.
                sendIn(generation);
            } else {
                onAnswer(status, result);
            }
        });
    }

    private void write(ByteWriter out) {
        if (copied != null) {
            CallHeader.copyWithNoTimeLeft(out, copied);
            return;
        }
        if (client == null) {
            caller.writeHeader(out, onlyReads, generation, waitLimitMillis);
        } else {
            CallHeader.named(out, takes ? CallHeader.NONCE : 0, generation, waitLimitMillis, client, sequence, 0);
            if (takes) {
                out.i32(attempt);
            }
        }
        int start = out.size();
        out.raw(operation.array(), operation.position(), operation.remaining());
        // So that a call which waits is held only once.
        operation = new ByteReader(out.array(), start, out.size() - start);
    }

    private void onAnswer(Status status, ByteReader result) {
        stage = Stage.ANSWERED;
        caller.setUnattended(false);
        boolean mustGiveBack = status == Status.OK && takes && client == null;
        endsConnection |= client == null && RedisSession.mayYetRun(status);
        ByteReader value = new ByteReader(result.array(), result.position(), result.remaining());
        if (caller.isRevoked()) {
            endsConnection = true;
            fail(RedisSession.TOKEN_WITHDRAWN);
        } else if (status == Status.NOT_SENT && copied != null) {
            endsConnection = true;
            fail(failure(Status.NO_ANSWER, result));
        } else if (status == Status.WAIT_LIMIT && whyCutShort != null) {
            endsConnection = true;
            fail(Status.WITHDRAWN + " " + whyCutShort);
        } else if (status == Status.WITHDRAWN && target.needsItsClient() && !takes) {
            endsConnection = true;
            fail(status + " the call was held up for long, and its connection is ending");
        } else if (status == Status.WAIT_LIMIT && outlivesWaitLimit) {
            fail(failure(status, result) + ", and a named party's arrival still counts");
        } else if (status != Status.OK) {
            fail(failure(status, result));
        } else if (ResultWriter.write(result, reply)) {
            givingBack = mustGiveBack ? () -> giveBack(value, () -> {}) : null;
            return;
        } else {
            fail((onlyReads || mustGiveBack
                            ? Status.TOO_LARGE + " the reply is"
                            : "NOREPLY the call ran, but its reply is")
                    + " over the limit of " + (ResultWriter.MAX_REPLY_BYTES >> 20) + " MiB");
        }
        if (mustGiveBack) {
            giveBack(value, () -> {});
        }
    }

    private void giveBack(ByteReader taken, Runnable done) {
        if (taken.peek() == Values.NULL) {
            done.run();
            return;
        }
        ByteWriter undoing = new ByteWriter().text(type).blob(name).text(type.equals("queue") ? "put" : "release");
        AbandonedTake.giveBack(
                caller, generation, undoing.raw(taken.array(), taken.position(), taken.remaining()), done);
    }

    private void fail(String error) {
        stage = Stage.ANSWERED;
        caller.setUnattended(false);
        reply.error(error);
    }
}

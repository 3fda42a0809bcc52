package io.muster.server.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.muster.client.Namespace;
import io.muster.ext.redis.RedisError;
import io.muster.ext.redis.Resp;
import io.muster.ext.redis.Scalars;
import io.muster.objects.BuiltInTypes;
import io.muster.objects.core.ObjectType.Effect;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.Operation;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.server.text.ValueText;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code MUSTER.CALL [NAMESPACE ns] [CLIENT name SEQ n] [WAITLIMIT millis] type name method [argument...]}. */
final class AnyCall {
    static final String KEYWORD = "muster.call";

    private final ByteWriter operation = new ByteWriter();
    private final String clusterId;
    private final boolean onlyReads;
    private final boolean takes;
    private final boolean waits;
    private final boolean outlivesWaitLimit;
    private @Nullable String namespace;
    private byte @Nullable [] client;
    private long sequence;
    private boolean withdrawn;
    private long waitLimitMillis = CallHeader.NO_WAIT_LIMIT;

    AnyCall(RedisRequest request, String clusterId) {
        this.clusterId = clusterId;
        byte[][] words = request.words;
        int at = 1;
        while (at + 1 < words.length && takeOption(Scalars.keyword(words[at]), words[at + 1])) {
            at += 2;
        }
        request.needWords(at + 3, Integer.MAX_VALUE);
        if ((client == null) != (sequence == 0)) {
            throw new RedisError("ERR CLIENT and SEQ go together");
        }
        String type = new String(words[at], UTF_8);
        String method = new String(words[at + 2], UTF_8);
        onlyReads = BuiltInTypes.all().stream()
                .anyMatch(known -> known.name().equals(type) && known.effectOf(method) == Effect.READS);
        takes = (type.equals("queue") && method.equals("take"))
                || (type.equals("semaphore") && method.equals("acquire"));
        waits = takes
                || method.equals("await")
                || BuiltInTypes.all().stream().noneMatch(known -> known.name().equals(type));
        outlivesWaitLimit = (type.equals("barrier") && method.equals("await") && words.length > at + 4)
                || (type.equals("allreduce") && method.matches("reduce|allgather|broadcast"));
        operation.blob(words[at]).blob(words[at + 1]).blob(words[at + 2]);
        try {
            for (int i = at + 3; i < words.length; i++) {
                String text = Scalars.text(words[i]);
                if (text == null) {
                    Values.write(operation, words[i]);
                } else {
                    ArgumentText.write(operation, type, method, i - at - 3, text);
                }
            }
        } catch (IllegalArgumentException e) {
            throw new RedisError("ERR " + e.getMessage());
        }
    }

    /** The error reply for a call that did not succeed. Its code is the status. */
    static String failure(Status status, ByteReader message) {
        return status + " " + new String(message.array(), message.position(), message.remaining(), UTF_8)
                + (status.outcome() == Status.Outcome.UNKNOWN ? " (the outcome is unknown)" : "");
    }

    /** Whether it may wait for other clients' calls. Any method of a deployed type may. */
    boolean mayWait() {
        return waits;
    }

    boolean wasWithdrawn() {
        return withdrawn;
    }

    void send(RedisCaller caller, Resp reply) {
        if (namespace == null) {
            sendIn(caller.homeNamespace(), caller, reply);
        } else if (namespace.contains("/")) {
            sendIn(generationOf(namespace), caller, reply);
        } else {
            findNamespaceAndSend(namespace, caller, reply);
        }
    }

    private boolean takeOption(String option, byte[] value) {
        switch (option) {
            case "namespace" -> namespace = new String(value, UTF_8);
            case "client" -> client = value;
            case "seq" -> sequence = atLeast(1, value, "SEQ");
            case "waitlimit" -> waitLimitMillis = atLeast(0, value, "WAITLIMIT");
            default -> {
                return false;
            }
        }
        return true;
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

    private void findNamespaceAndSend(String name, RedisCaller caller, Resp reply) {
        caller.call(
                out -> {
                    CallHeader.unrecorded(out, 0, CallHeader.DEFAULT_NAMESPACE);
                    Values.write(Operation.begin(out, "$namespaces", "all", "resolve"), name);
                },
                (status, result) -> {
                    if (status != Status.OK) {
                        reply.error(failure(status, result));
                    } else if (Values.read(result) instanceof Long generation) {
                        sendIn(generation, caller, reply);
                    } else {
                        reply.error(Status.NO_NAMESPACE + " there is no namespace " + name);
                    }
                });
    }

    private void sendIn(long generation, RedisCaller caller, Resp reply) {
        caller.call(
                out -> {
                    if (client == null) {
                        caller.writeHeader(out, onlyReads, generation, waitLimitMillis);
                    } else {
                        CallHeader.named(out, 0, generation, waitLimitMillis, client, sequence, 0);
                    }
                    out.raw(operation.array(), 0, operation.size());
                },
                takes,
                (status, result) -> {
                    withdrawn = status == Status.WITHDRAWN;
                    if (status == Status.OK) {
                        writeEncoded(result, reply);
                    } else if (status == Status.WAIT_LIMIT && outlivesWaitLimit) {
                        reply.error(failure(status, result) + ", and a named party's arrival still counts");
                    } else {
                        reply.error(failure(status, result));
                    }
                });
    }

    /** Lists and maps are copied an item at a time, since decoded they can take fifty times their bytes. */
    private static void writeEncoded(ByteReader value, Resp reply) {
        int tag = value.peek();
        if (tag != Values.LIST && tag != Values.MAP) {
            write(Values.read(value), reply);
            return;
        }
        value.u8();
        int count = value.count();
        if (tag == Values.MAP) {
            reply.map(count);
        } else {
            reply.array(count);
        }
        for (int i = 0; i < count; i++) {
            if (tag == Values.MAP) {
                reply.bulk(value.text());
            }
            writeEncoded(value, reply);
        }
    }

    private static void write(@Nullable Object value, Resp reply) {
        switch (value) {
            case null -> reply.nil();
            case Boolean truth -> reply.flag(truth);
            case Long number -> reply.integer(number);
            case Double number -> reply.real(number);
            case String text -> reply.bulk(text);
            case byte[] bytes -> reply.bulk(bytes);
            case long[] longs -> Arrays.stream(longs).forEach(reply.array(longs.length)::integer);
            case double[] doubles -> Arrays.stream(doubles).forEach(reply.array(doubles.length)::real);
            default -> reply.bulk(ValueText.format(value));
        }
    }
}

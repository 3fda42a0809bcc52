package io.muster.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.muster.ext.redis.RedisCommand;
import io.muster.ext.redis.RedisScript;
import io.muster.ext.redis.Wave;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallNumber;
import io.muster.protocol.Frames;
import io.muster.protocol.Operation;
import io.muster.protocol.ValueWriter.ArrayForm;
import io.muster.protocol.Values;
import io.muster.server.text.ValueText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Draws requests for each of a node's ports that are nearly right, so that they get past the first checks. */
final class FuzzedRequests {
    /** Each is a type, an object's name if only one will do, and methods. Those that rightly stop a cluster are left out. */
    private static final List<String> TARGETS = List.of(
            "counter - get set add get-and-add compare-and-set claim delete $receipt",
            "map - get put put-if-absent set remove compare-and-set all page keys merge merge-all merge-and-get",
            "latch - init count-down count await delete",
            "barrier - await arrive await-round status abort leave delete",
            "value - get set compare-and-set await $waits",
            "queue - put take poll peek receive try-receive confirm confirm-take confirm-poll renew release delete",
            "semaphore - init acquire release renew available delete",
            "allreduce - reduce contribute allgather broadcast total keep-from fail status abort delete",
            "tasks - claim finish hold part renew release fail failures reopen await abort status grant delete",
            "checkpoint - store load save get",
            "@redis - run peek",
            "$turns - begin take-over check-eras expect-eras",
            "$node - status map activity backup-open backup-fetch backup-done may-join",
            "$range 0 usage clients list waiting rounds types jar $floor $raise-floor",
            "$namespaces all create find resolve list renew");

    private static final List<String> NAMES =
            List.of("", "n".repeat(1024), "n".repeat(1025), "{}", "{", "$", "$claims/0", "\u00ff\0", "-1", "1048576");
    private static final List<String> VALUES = words("0 1 1 1 2 3 -1 65536 2147483648 9223372036854775807"
            + " -9223372036854775808 0.5 NaN null true sum max oak 1,2 0.5,1 [] [0] {} {\"a\":[1,2]} [1,\"a\",false]"
            + " uint8:200,1 float32:2x0: bool:1,0 sparse:9:1=5 sparse:0 base64: base64:AAAAAAAAAAAAAAAAAAAAAA=="
            + " [{\"$bytes\":\"AAEC\"}] " + "0,".repeat(70) + "1");
    private static final List<String> BAD_TEXTS =
            words("[ \" {\"$array\":1} {\"$map\":1} \"\\ud800\" base64:! sparse:-1"
                    + " sparse:9:9=1 sparse:9:2=1,1=1 int8:300 int64:2x2:1 int64:-1x-1:1 int64:65536x65536: 1e999"
                    + " 99999999999999999999 " + "[".repeat(999) + "]".repeat(999));
    private static final List<String> OTHER_COMMANDS =
            words("MULTI EXEC DISCARD AUTH HELLO PING ECHO SELECT INFO CONFIG COMMAND CLIENT MUSTER.ORDER MUSTER.CALL");
    private static final List<String> OPTIONS =
            words("NX XX GET KEEPTTL AUTH SETNAME INFO DOCS KEY ALL NAMESPACE * [a-");

    private final Random random;
    private long sequence;

    FuzzedRequests(long seed) {
        random = new Random(seed);
        sequence = seed << 20;
    }

    byte[] redisPipeline() {
        StringBuilder text = new StringBuilder();
        for (int left = random.nextInt(1, 6); left > 0; left--) {
            List<String> words = oneIn(2) ? anyCall() : command();
            words.replaceAll(word -> oneIn(25) ? pick(oneIn(2) ? NAMES : BAD_TEXTS) : word);
            text.append('*').append(words.size()).append("\r\n");
            words.forEach(word -> text.append("$%d\r\n%s\r\n".formatted(word.length(), word)));
        }
        return damagedOneIn(10, text.toString().getBytes(ISO_8859_1));
    }

    /** From its type on. */
    byte[] frame(long clusterTime) {
        ByteWriter out = new ByteWriter();
        if (oneIn(10)) {
            out.u8(random.nextInt(32));
            random.ints(random.nextInt(24), -1, 3).forEach(out::u8);
        } else if (oneIn(5)) {
            out.u8(Frames.CHAIN).varint(1);
            for (int left = random.nextInt(5); left > 0; left--) {
                byte[] call = call(clusterTime);
                out.i32(call.length | (left > 1 && oneIn(2) ? Frames.BESIDE_NEXT : 0))
                        .raw(call);
            }
        } else {
            out.u8(Frames.CALL).varint(1).raw(call(clusterTime));
        }
        byte[] frame = damagedOneIn(10, out.toArray());
        if (frame[0] == Frames.ERA_QUESTION && frame.length > 1) {
            frame[1] = 1; // A false era rightly closes its namespace, and the other frames need the default one.
        }
        return frame;
    }

    byte[] httpRequest() {
        String request = "%s %s%s HTTP/1.1\r\n%s: %s %s\r\n\r\n"
                .formatted(
                        pick(words("GET GET HEAD POST *")),
                        pick(words("/ /health /ready /metrics /status.css /% /../ //?%zz= /?")),
                        oneIn(2) ? "" : pick(NAMES).repeat(random.nextInt(9)),
                        pick(words("Authorization Content-Length Transfer-Encoding Expect")),
                        pick(words("Basic Bearer chunked -1")),
                        pick(NAMES));
        return damagedOneIn(3, request.getBytes(ISO_8859_1));
    }

    private List<String> command() {
        List<String> words = new ArrayList<>();
        words.add(
                oneIn(3)
                        ? pick(OTHER_COMMANDS)
                        : pick(List.of(RedisCommand.values())).keyword());
        random.ints(random.nextInt(5), 0, 4).forEach(kind -> words.add(pick(kind == 0 ? OPTIONS : VALUES)));
        return words;
    }

    private List<String> anyCall() {
        List<String> words = new ArrayList<>(words("MUSTER.CALL WAITLIMIT 0"));
        if (oneIn(4)) {
            words.addAll(List.of("NAMESPACE", pick(words("oak elm a/b/1 //"))));
        }
        if (oneIn(3)) {
            words.addAll(List.of("CLIENT", name("redis"), "SEQ", Long.toString(++sequence)));
        }
        words.addAll(target());
        words.addAll(arguments());
        return words;
    }

    private byte[] call(long clusterTime) {
        ByteWriter out = new ByteWriter();
        int flags = oneIn(5) ? pick(List.of(CallHeader.RETRY, CallHeader.EXTEND)) : 0;
        long namespace = oneIn(20) ? 1 : 0;
        int kind = random.nextInt(8);
        byte[] client = name("client-" + kind).getBytes(ISO_8859_1);
        sequence++;
        switch (kind) {
            case 0 -> CallHeader.unrecorded(out, oneIn(3) ? CallHeader.LOGGED : 0, namespace);
            case 1 -> CallHeader.named(out, flags, namespace, 0, client, sequence, 0);
            case 2 ->
                CallHeader.step(
                        out, flags, namespace, 0, client, name("s" + sequence).getBytes(ISO_8859_1));
            case 3 -> CallHeader.numbered(out, flags, namespace, 0, client, new CallNumber(sequence, 1, 1, false, 0));
            default -> CallHeader.generated(out, flags, namespace, 0, 1, sequence, 1, 1, clusterTime);
        }
        if (oneIn(15)) {
            return out.raw(damagedOneIn(3, waveOperation().toArray())).toArray();
        }
        List<String> names = target();
        Operation.begin(out, names.get(0), names.get(1), names.get(2));
        if (names.getFirst().startsWith("@") && !oneIn(4)) {
            ByteWriter script = new ByteWriter();
            script().write(script);
            return out.raw(damagedOneIn(2, script.toArray())).toArray();
        }
        for (String argument : arguments()) {
            ByteWriter value = new ByteWriter();
            Values.write(
                    value, ValueText.parseArgument("map", "merge", 1, argument), pick(List.of(ArrayForm.values())));
            out.raw(damagedOneIn(15, value.toArray()));
        }
        return out.toArray();
    }

    /** As the Redis port sends them, but with any words. */
    private RedisScript script() {
        RedisCommand command = pick(List.of(RedisCommand.values()));
        List<String> words = command();
        words.set(0, command.keyword());
        byte[][] encoded = words.stream().map(word -> word.getBytes(ISO_8859_1)).toArray(byte[][]::new);
        return new RedisScript(2, oneIn(2), List.of(new RedisScript.Step(command, encoded)));
    }

    private ByteWriter waveOperation() {
        Wave wave = new Wave(random.nextInt(3), random.nextInt(2));
        int slot = random.nextInt(2);
        long[] numbers = random.longs(random.nextInt(3), -1, 3).toArray();
        return switch (random.nextInt(5)) {
            case 0 -> wave.open(numbers);
            case 1 -> wave.hold(slot, numbers, script());
            case 2 -> wave.decide(random.nextInt(3));
            case 3 -> wave.run(slot, random.nextInt(3));
            default -> wave.close();
        };
    }

    private List<String> target() {
        List<String> row = words(pick(TARGETS));
        String object = row.get(1).equals("-") ? row.getFirst() + random.nextInt(3) : row.get(1);
        return List.of(name(row.getFirst()), name(object), name(pick(row.subList(2, row.size()))));
    }

    private List<String> arguments() {
        return random.ints(random.nextInt(oneIn(3) ? 10 : 4), 0, 6)
                .mapToObj(small -> small < 2 ? Integer.toString(small) : name(pick(VALUES)))
                .map(word -> word.startsWith("{") && !word.endsWith("}") ? "" : word)
                .toList();
    }

    private String name(String usual) {
        return oneIn(15) ? pick(NAMES) : usual;
    }

    private byte[] damagedOneIn(int odds, byte[] bytes) {
        if (!oneIn(odds)) {
            return bytes;
        }
        int at = random.nextInt(bytes.length);
        bytes[at] = (byte) (oneIn(2) ? random.nextInt(16) : random.nextInt());
        return oneIn(3) ? Arrays.copyOf(bytes, at + 1) : bytes;
    }

    private boolean oneIn(int odds) {
        return random.nextInt(odds) == 0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<String> words(String line) {
        return List.of(line.split(" ", -1));
    }
}

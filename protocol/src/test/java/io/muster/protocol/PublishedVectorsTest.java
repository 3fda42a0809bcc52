package io.muster.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Array;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the vectors of docs/protocol.md, which the Python client's tests check too. */
class PublishedVectorsTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final HexFormat HEX = HexFormat.of();

    static Stream<Arguments> values() throws IOException {
        return cases("values");
    }

    static Stream<Arguments> packedArrays() throws IOException {
        return cases("packed_arrays");
    }

    static Stream<Arguments> malformedValues() throws IOException {
        return cases("malformed_values");
    }

    static Stream<Arguments> calls() throws IOException {
        return cases("calls");
    }

    static Stream<Arguments> replies() throws IOException {
        return cases("replies");
    }

    @ParameterizedTest
    @MethodSource("values")
    void aValueIsWrittenAndRead(JsonNode vector) {
        byte[] encoded = bytes(vector.get("hex"));
        assertThat(encode(build(vector.get("value")))).isEqualTo(encoded);
        assertThat(encode(Values.read(new ByteReader(encoded)))).isEqualTo(encoded);
    }

    /** Each run gives where it starts, where it ends, and its elements' value. */
    @ParameterizedTest
    @MethodSource("packedArrays")
    void anArrayIsUnpackedAndPacked(JsonNode vector) {
        byte[] encoded = bytes(vector.get("hex"));
        NdArray array = NdArray.from(Values.read(new ByteReader(encoded)));
        Object expected = array.type().newArray(array.layout().length());
        for (JsonNode run : vector.get("runs")) {
            Object value = expected instanceof short[]
                    ? run.get(2).shortValue()
                    : JSON.convertValue(run.get(2), expected.getClass().componentType());
            IntStream.range(run.get(0).asInt(), run.get(1).asInt()).forEach(i -> Array.set(expected, i, value));
        }

        assertThat(array.type()).hasToString(vector.get("type").asText());
        assertThat(array.shape()).isEqualTo(JSON.convertValue(vector.get("shape"), int[].class));
        assertThat(array.elements()).isEqualTo(expected);
        ValueWriter out = new ValueWriter(new ByteWriter(), ValueWriter.ArrayForm.PACKED);
        out.write(array);
        assertThat(out.toArray()).isEqualTo(encoded);
    }

    @ParameterizedTest
    @MethodSource("malformedValues")
    void aMalformedValueIsRefused(JsonNode hex) {
        assertThatThrownBy(() -> Values.read(new ByteReader(bytes(hex)))).isInstanceOf(MalformedException.class);
    }

    @ParameterizedTest
    @MethodSource("calls")
    void aCallIsWritten(JsonNode call) {
        assertFrame(call, Frames.CALL, out -> {
            writeHeader(out.varint(call.get("request_id").asLong()), call, 0);
            writeOperation(out, call);
        });
    }

    @Test
    void aChainIsWritten() throws IOException {
        JsonNode chain = section("chain");
        assertFrame(chain, Frames.CHAIN, out -> {
            out.varint(chain.get("request_id").asLong());
            for (int place = 0; place < chain.get("operations").size(); place++) {
                int begun = out.beginSection();
                writeHeader(out, chain, place);
                writeOperation(out, chain.get("operations").get(place));
                out.endSection(begun);
            }
        });
    }

    @ParameterizedTest
    @MethodSource("replies")
    void aReplyIsWritten(JsonNode reply) {
        Status status = Status.valueOf(reply.get("status").asText());
        JsonNode body = reply.get("result");
        byte[] result = status == Status.OK ? Values.result(build(body)) : status.result(body.asText());
        assertFrame(
                reply,
                Frames.REPLY,
                out -> out.varint(reply.get("request_id").asLong())
                        .varint(reply.get("cluster_time").asLong())
                        .raw(result));
    }

    @Test
    void theHandshakeIsWritten() throws IOException {
        JsonNode hello = section("hello");
        assertFrame(
                hello,
                Frames.HELLO,
                out -> out.i32(Frames.MAGIC)
                        .varint(Frames.VERSION)
                        .text(hello.get("token").asText())
                        .varint(Versions.CURRENT));
        JsonNode welcome = section("welcome");
        assertFrame(welcome, Frames.WELCOME, out -> {
            out.varint(Frames.VERSION).text(welcome.get("cluster_id").asText()).raw(bytes(welcome.get("id")));
            out.varint(welcome.get("cluster_time").asLong())
                    .varint(welcome.get("nodes").size());
            welcome.get("nodes").forEach(address -> out.text(address.asText()));
        });
    }

    @Test
    void everyStatusIsPublished() throws IOException {
        Map<String, Integer> codes = new HashMap<>();
        for (Status status : Status.values()) {
            codes.put(status.name(), status.code());
        }
        assertThat(JSON.convertValue(section("statuses"), Object.class)).isEqualTo(codes);
    }

    private static void writeOperation(ByteWriter out, JsonNode call) {
        JsonNode object = call.get("object");
        Operation.begin(
                out,
                object.get(0).asText(),
                object.get(1).asText(),
                call.get("method").asText());
        call.get("arguments").forEach(argument -> Values.write(out, build(argument)));
    }

    private static void writeHeader(ByteWriter out, JsonNode call, int placeInChain) {
        int flags = call.get("retry").asBoolean() ? CallHeader.RETRY : 0;
        long namespace = call.get("namespace").asLong();
        long limit = call.get("wait_limit").asLong();
        long sequence = call.path("sequence").asLong() + placeInChain;
        long floor = call.path("floor").asLong();
        byte[] client = call.path("client").asText().getBytes(StandardCharsets.UTF_8);
        byte[] step = call.path("step").asText().getBytes(StandardCharsets.UTF_8);
        switch (call.get("kind").asText()) {
            case "generated" -> {
                ByteReader id = new ByteReader(bytes(call.get("id")));
                long stamp = call.get("stamp").asLong();
                CallHeader.generated(
                        out, flags | CallHeader.NONCE, namespace, limit, id.i64(), id.i64(), sequence, floor, stamp);
                out.raw(bytes(call.get("nonce")));
            }
            case "numbered" -> CallHeader.numbered(out, flags, namespace, limit, client, numberOf(call));
            case "named" -> CallHeader.named(out, flags, namespace, limit, client, sequence, floor);
            case "step" -> CallHeader.step(out, flags, namespace, limit, client, step);
            default -> CallHeader.unrecorded(out, flags, namespace);
        }
    }

    private static CallNumber numberOf(JsonNode call) {
        long context = call.get("keys")
                .valueStream()
                .mapToLong(PublishedVectorsTest::keyOf)
                .sum();
        return new CallNumber(
                call.get("sequence").asLong(),
                call.get("floor").asLong(),
                call.get("turn").asLong(),
                call.get("beside_next").asBoolean(),
                context);
    }

    private static long keyOf(JsonNode key) {
        String text = key.get(1).asText();
        return switch (key.get(0).asInt()) {
            case 0 -> TurnCalls.keyOfStep(text);
            case 1 -> TurnCalls.keyOfFinishedTasks(text);
            default -> TurnCalls.keyOfAbortedTasks(text);
        };
    }

    private static Object build(JsonNode spec) {
        if (spec.isArray()) {
            return spec.valueStream().map(PublishedVectorsTest::build).toList();
        }
        if (!spec.isObject()) {
            return JSON.convertValue(spec, Object.class);
        }
        String kind = spec.fieldNames().next();
        JsonNode body = spec.get(kind);
        return switch (kind) {
            case "double" -> Double.parseDouble(body.asText());
            case "bytes" -> bytes(body);
            case "longs" -> JSON.convertValue(body, long[].class);
            case "doubles" -> JSON.convertValue(body, double[].class);
            case "array" -> {
                ElementType type = ElementType.valueOf(body.get(0).asText().toUpperCase(Locale.ROOT));
                Object elements =
                        JSON.convertValue(body.get(2), type.newArray(0).getClass());
                yield body.get(1).size() == 1
                        ? elements
                        : NdArray.of(elements, JSON.convertValue(body.get(1), int[].class));
            }
            case "sparse_longs" ->
                new SparseLongs(
                        body.get(0).asInt(),
                        JSON.convertValue(body.get(1), int[].class),
                        JSON.convertValue(body.get(2), long[].class));
            case "sparse_doubles" ->
                new SparseDoubles(
                        body.get(0).asInt(),
                        JSON.convertValue(body.get(1), int[].class),
                        JSON.convertValue(body.get(2), double[].class));
            default -> {
                Map<String, Object> map = new HashMap<>();
                body.forEachEntry((key, item) -> map.put(key, build(item)));
                yield map;
            }
        };
    }

    private static void assertFrame(JsonNode vector, int type, Consumer<ByteWriter> body) {
        ByteWriter out = new ByteWriter();
        int begun = Frames.begin(out, type);
        body.accept(out);
        out.endSection(begun);
        assertThat(out.toArray()).isEqualTo(bytes(vector.get("hex")));
    }

    private static byte[] encode(Object value) {
        ByteWriter out = new ByteWriter();
        Values.write(out, value);
        return out.toArray();
    }

    private static byte[] bytes(JsonNode hex) {
        return HEX.parseHex(hex.asText());
    }

    private static Stream<Arguments> cases(String name) throws IOException {
        return section(name).valueStream().map(Arguments::of);
    }

    private static JsonNode section(String name) throws IOException {
        return JSON.readTree(new File("../docs/protocol-vectors.json")).required(name);
    }
}

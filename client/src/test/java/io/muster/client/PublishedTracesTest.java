package io.muster.client;

import static io.muster.client.ScriptedCluster.failureOf;
import static io.muster.client.ScriptedCluster.threeNodes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.client.ScriptedCluster.Received;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.protocol.LeaseCalls;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the traces that the Python client runs too. The file explains its own form. */
class PublishedTracesTest {
    private static final byte[] STATE = "state".getBytes(UTF_8);

    private final Map<String, CompletableFuture<?>> requests = new HashMap<>();
    private final Map<String, Received> sent = new HashMap<>();
    private ScriptedCluster cluster = new ScriptedCluster();
    private Muster muster = threeNodes().build(cluster);

    static Stream<Named<List<String>>> traces() throws IOException {
        return Stream.of(
                        Files.readString(Path.of("../docs/protocol-traces.txt")).split("\ntrace "))
                .skip(1)
                .map(trace -> trace.strip().lines().toList())
                .map(lines -> Named.of(lines.get(0), lines.subList(1, lines.size())));
    }

    @ParameterizedTest
    @MethodSource("traces")
    void theClientFollows(List<String> trace) {
        for (String line : trace) {
            play(line, List.of(line.replace(":", "").split(" ")));
            cluster.run(0);
        }
    }

    private void play(String line, List<String> words) {
        List<String> rest = words.subList(Math.min(2, words.size()), words.size());
        switch (words.get(0)) {
            case "client" -> {
                cluster = new ScriptedCluster();
                cluster.grantsFirstTurns = false;
                muster = (words.size() > 1 ? threeNodes().clientName(words.get(1)) : threeNodes()).build(cluster);
            }
            case "begun" -> {
                Received begin = cluster.next();
                assertThat(describe(begin.call())).as(line).matches("logged \\$turns \\S+ begin");
                begin.answer(value(words.get(1)));
            }
            case "limit" ->
                assertThat(limitOf(sent.get(words.get(1)).call().view()))
                        .as(line)
                        .isEqualTo(String.join(" ", rest));
            case "part" -> {
                Received chain = sent.get(words.get(1));
                byte[] result = result(Status.valueOf(rest.get(1)), rest.get(rest.size() - 1));
                chain.connection().deliver(NodeFrames.part(chain.call(), Integer.parseInt(rest.get(0)), result));
            }
            case "cancel" -> requests.get(words.get(1)).cancel(true);
            case "break" ->
                cluster.connections.get(cluster.connections.size() - 1).breakOff();
            case "pass" -> cluster.run(Integer.parseInt(words.get(1)));
            case "close" -> muster.close();
            case "closed" -> {
                assertThat(cluster.connections).allMatch(connection -> connection.closed);
                assertThat(cluster.reported.isEmpty() ? "clean" : "owing").isEqualTo(words.get(1));
            }
            case "stamp" ->
                assertThat(sent.get(words.get(1)).call().view().stamp() == CallHeader.NO_TIME ? "none" : "known")
                        .as(line)
                        .isEqualTo(rest.get(0));
            case "quiet" -> cluster.assertNothingSent();
            case "sent" -> {
                sent.put(words.get(1), cluster.next());
                assertThat(describe(sent.get(words.get(1)).call())).as(line).isEqualTo(String.join(" ", rest));
            }
            case "reply" -> reply(sent.get(words.get(1)), Status.valueOf(rest.get(0)), rest.get(rest.size() - 1));
            default -> {
                if (words.get(1).equals("is")) {
                    assertThat(outcomeOf(requests.get(words.get(0)))).as(line).isEqualTo(String.join(" ", rest));
                } else {
                    requests.put(words.get(0), request(muster, words.get(1), rest));
                }
            }
        }
    }

    private static CompletableFuture<?> request(Muster client, String verb, List<String> words) {
        if (!words.isEmpty() && value(words.get(0)) instanceof Long limit) {
            return request(client.withWaitLimit(Duration.ofMillis(limit)), verb, words.subList(1, words.size()));
        }
        if (verb.equals("step")) {
            return request(client.step(words.get(0)), "call", words.subList(1, words.size()));
        }
        if (verb.equals("unrecorded")) {
            return request(client.unrecorded(), "call", words);
        }
        Object[] arguments =
                words.stream().skip(3).map(PublishedTracesTest::value).toArray();
        return switch (verb) {
            case "checkpoint" -> client.checkpointAsync(STATE);
            case "resume" -> client.resumeAsync();
            case "chain" -> client.chainAsync(next -> chain(next, String.join(" ", words)));
            case "wait" -> client.awaitAsync(words.get(0), words.get(1), words.get(2), arguments);
            default -> client.callAsync(words.get(0), words.get(1), words.get(2), arguments);
        };
    }

    private static CompletableFuture<?> chain(Muster next, String text) {
        List<CompletableFuture<?>> links = new ArrayList<>();
        for (String stage : text.split(" ; ", -1)) {
            Runnable calls = () -> Stream.of(stage.split(" & "))
                    .forEach(link -> links.add(request(next, "call", List.of(link.split(" ")))));
            if (stage.contains(" & ")) {
                next.sideBySide(calls);
            } else {
                calls.run();
            }
        }
        return links.get(links.size() - 1);
    }

    private static void reply(Received call, Status status, String word) {
        long time =
                word.equals("timeless") ? CallHeader.NO_TIME : call.connection().clusterTime();
        call.connection().deliver(NodeFrames.reply(call.call(), time, result(status, word)));
    }

    private static byte[] result(Status status, String word) {
        return status == Status.OK ? Values.result(word.equals("null") ? null : value(word)) : status.result(word);
    }

    private static Object value(String word) {
        if (word.contains(",") || word.contains("+")) {
            return Stream.of(word.split(word.contains(",") ? "," : "\\+"))
                    .map(PublishedTracesTest::value)
                    .toList();
        }
        String[] parts = word.split("=", 2);
        return switch (parts[0]) {
            case "true", "false" -> Boolean.valueOf(word);
            case "turn" ->
                Stream.of(parts[1].split("/")).mapToLong(Long::parseLong).toArray();
            case "saved" -> Arrays.asList(value(parts[1]), 1, new byte[0], STATE);
            default -> word.matches("[0-9]+") ? Long.valueOf(word) : word;
        };
    }

    private static String describe(SeenCall call) {
        CallView view = call.view();
        String identity = identityOf(call) + (view.isBesideNext() ? "+" : "") + (view.isRetry() ? "*" : "");
        return Stream.concat(Stream.of(identity, view.type(), view.name(), view.method()), call.arguments().stream())
                .map(PublishedTracesTest::show)
                .collect(joining(" "));
    }

    private static String identityOf(SeenCall call) {
        CallView view = call.view();
        if (view.kind() != CallHeader.NUMBERED) {
            return view.kind() == CallHeader.UNRECORDED && !view.isRead() ? "logged" : call.identity();
        }
        String context = view.context() == 0 ? "" : " %04x".formatted(view.context() & 0xFFFF);
        return "%s[%d %d %d%s]".formatted(view.client(), view.floor(), view.sequence(), view.turn(), context);
    }

    private static String limitOf(CallView view) {
        long limit = view.waitLimitMillis();
        return (limit == CallHeader.NO_WAIT_LIMIT ? "none" : Long.toString(limit))
                + (view.extendsLimit() ? " extend" : "");
    }

    private static String show(Object part) {
        if (part instanceof byte[] key && HexFormat.of().formatHex(key).matches("23ee1a459e454566..0{14}")) {
            return key[8] == 0 ? "NONE" : "OLDEST" + (key[8] - 1);
        }
        if (part instanceof byte[] bytes) {
            return switch (bytes.length) {
                case LeaseCalls.KEY_BYTES -> "KEY";
                case 0, Long.BYTES -> bytes.length / Long.BYTES + "keys";
                default -> new String(bytes, UTF_8);
            };
        }
        return String.valueOf(part);
    }

    private static String outcomeOf(CompletableFuture<?> request) {
        if (!request.isCompletedExceptionally()) {
            return request.isDone() ? show(request.join()) : "pending";
        }
        if (request.handle((value, thrown) -> thrown instanceof IllegalStateException)
                .join()) {
            return "misused";
        }
        MusterException failure = failureOf(request);
        if (failure instanceof ChainBrokenException broken) {
            return "broken " + broken.callsDone() + " " + failure.status();
        }
        if (failure instanceof OutcomeUnknownException unknown) {
            return "unknown " + failure.status()
                    + unknown.items().stream().map(item -> " " + show(item)).collect(joining());
        }
        return "refused " + failure.status();
    }
}

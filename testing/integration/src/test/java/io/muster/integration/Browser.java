package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Json;
import io.muster.cli.common.Polling;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.commons.io.function.Uncheck;

/** One tab of a headless Chromium, driven through its DevTools protocol. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Duration POLL = Duration.ofMillis(100);

    private final HttpClient http = HttpClient.newHttpClient();
    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final Process process;
    private final WebSocket socket;
    private final String session;
    private int lastId;

    Browser(Path profile, String... flags) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                // Chromium refuses to start its sandbox as root.
                System.getProperty("user.name").equals("root") ? "--no-sandbox" : "--no-first-run",
                "--disable-background-networking",
                "--no-proxy-server",
                "--hide-scrollbars",
                "--remote-debugging-port=0",
                "--user-data-dir=" + profile));
        command.addAll(List.of(flags));
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
        Path portFile = profile.resolve("DevToolsActivePort");
        Polling.await(
                PATIENCE,
                POLL,
                () -> Files.exists(portFile)
                        && Uncheck.get(() -> Files.readAllLines(portFile)).size() == 2);
        socket = http.newWebSocketBuilder()
                .buildAsync(
                        URI.create("ws://127.0.0.1:" + String.join("", Files.readAllLines(portFile))), new Listener())
                .join();
        String target = send("", "Target.createTarget", Map.of("url", "about:blank"))
                .get("targetId")
                .asText();
        session = send("", "Target.attachToTarget", Map.of("targetId", target, "flatten", true))
                .get("sessionId")
                .asText();
    }

    void open(String url, int width) throws IOException, InterruptedException {
        send(
                session,
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
        send(session, "Page.navigate", Map.of("url", url));
    }

    JsonNode evaluate(String script) throws IOException, InterruptedException {
        JsonNode answer = send(session, "Runtime.evaluate", Map.of("expression", script, "returnByValue", true));
        assertThat(answer.get("exceptionDetails")).as(script).isNull();
        return answer.at("/result/value");
    }

    /** What a reader sees in the first such element, on one line. */
    String text(String selector) throws IOException, InterruptedException {
        return evaluate("document.querySelector(%s)?.innerText ?? ''".formatted(Json.line(selector)))
                .asText()
                .replaceAll("\\s+", " ");
    }

    /** Waits until the element's text holds the pattern, and returns that text. */
    String await(String selector, String pattern) throws IOException, InterruptedException {
        long end = System.nanoTime() + PATIENCE.toNanos();
        String text = text(selector);
        while (!text.matches(".*(" + pattern + ").*") && System.nanoTime() < end) {
            Thread.sleep(POLL);
            text = text(selector);
        }
        assertThat(text).containsPattern(pattern);
        return text;
    }

    /** For people to look at. */
    void saveScreenshot(String name) throws IOException, InterruptedException {
        JsonNode shot = send(session, "Page.captureScreenshot", Map.of("captureBeyondViewport", true));
        Files.write(
                Path.of("target", name),
                Base64.getDecoder().decode(shot.get("data").asText().getBytes(UTF_8)));
    }

    @Override
    public void close() {
        http.shutdownNow();
        List<ProcessHandle> all = new ArrayList<>(process.descendants().toList());
        all.add(process.toHandle());
        all.forEach(ProcessHandle::destroyForcibly);
        process.onExit().join();
    }

    private JsonNode send(String to, String method, Map<String, Object> parameters)
            throws IOException, InterruptedException {
        int id = ++lastId;
        socket.sendText(Json.line(Map.of("id", id, "sessionId", to, "method", method, "params", parameters)), true)
                .join();
        JsonNode message;
        do {
            message = Json.MAPPER.readTree(messages.take());
        } while (message.path("id").asInt() != id);
        assertThat(message.get("error")).as(method).isNull();
        return message.get("result");
    }

    private final class Listener implements WebSocket.Listener {
        private final StringBuilder parts = new StringBuilder();

        @Override
        public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
            parts.append(part);
            if (last) {
                messages.add(parts.toString());
                parts.setLength(0);
            }
            return WebSocket.Listener.super.onText(from, part, last);
        }
    }
}

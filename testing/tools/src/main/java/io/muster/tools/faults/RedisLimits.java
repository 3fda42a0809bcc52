package io.muster.tools.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.muster.server.NodeLocation;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** Clients of one node's Redis port go up to each of its limits and past it, beside the usual load. */
final class RedisLimits {
    private static final String LIMITS = "Redis limits";
    private static final int MIB = 1 << 20;
    private static final int ANSWER_MILLIS = 90_000;

    private final Trial trial;

    private RedisLimits(Trial trial) {
        this.trial = trial;
    }

    static void play(Trial trial) throws IOException, InterruptedException {
        trial.underMixedLoad();
        RedisLimits port = new RedisLimits(trial);
        port.sizes();
        port.hoard("clients that never read", command("GET", "{big}a").repeat(200));
        port.hoard("commands that never end", "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$16000000\r\n" + "x".repeat(15 * MIB));
        Overload.expectBoundedMemory(trial);
    }

    private void sizes() throws IOException {
        String longest = "k".repeat(1024);
        expect(
                "a key has 1 to 1,024 bytes",
                command("INCR", longest) + command("INCR", longest + "k") + command("INCR", ""),
                ":1\r\n-.*\r\n-.*\r\n");
        expect(
                "a field has up to 1,024 bytes",
                command("HSET", "h", longest, "1") + command("HSET", "h", "f", "1", longest + "k", "1") + "HLEN h\r\n",
                ":1\r\n-.*\r\n:1\r\n");
        String most = "MULTI\r\n" + "INCR t\r\n".repeat(10_000);
        expect(
                "a transaction has up to 10,000 commands, or none runs",
                most + "INCR t\r\nEXEC\r\n" + most + "EXEC\r\n",
                "(?s).*\r\n-EXECABORT.*\r\n\\*10000\r\n:1\r\n.*:10000\r\n");
        String sets = command("SET", "{big}a", "a".repeat(9 * MIB)) + command("SET", "{big}b", "b".repeat(9 * MIB));
        expect(
                "a transaction has up to 16 MiB, or none of it runs",
                "MULTI\r\n" + sets + "EXEC\r\nEXISTS {big}a\r\n",
                "\\+OK\r\n\\+QUEUED\r\n-.*\r\n-EXECABORT.*\r\n:0\r\n");
        expect(
                "a reply over 16 MiB is an error",
                sets + "MGET {big}a {big}b\r\nPING\r\n",
                "\\+OK\r\n\\+OK\r\n-.*\r\n\\+PONG\r\n");
        expect(
                "a transaction whose replies are too large says that it ran",
                "MULTI\r\nGET {big}a\r\nGET {big}b\r\nINCR {big}n\r\nEXEC\r\nEXISTS {big}n\r\n",
                "\\+OK\r\n(\\+QUEUED\r\n){3}\\*3\r\n\\$9437184\r\na+\r\n-NOREPLY the transaction ran.*\r\n:1\r\n:1\r\n");
    }

    /** Together these would hold more than the node's heap. Those that are let be must be closed in the end. */
    private void hoard(String who, String bytes) throws IOException, InterruptedException {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int i = 0; i < 48; i++) {
                sockets.add(connect());
                isOpenAfterSending(sockets.getLast(), bytes);
            }
            expect("small commands are served beside " + who, "DEL n\r\nINCR n\r\n", ":.\r\n:1\r\n");
            trial.awaitService("beside " + who);
            // Anything that we sent or read to see whether they are closed would count as progress.
            Thread.sleep(65_000);
            trial.await(
                    LIMITS,
                    "a minute without progress closes " + who,
                    () -> sockets.stream().noneMatch(socket -> isOpenAfterSending(socket, "x")));
            expect("their memory is given back", command("SET", "after", "x".repeat(15 * MIB)), "\\+OK\r\n");
        } finally {
            IOUtils.close(sockets.toArray(Socket[]::new));
        }
    }

    private void expect(String check, String commands, String replies) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(commands.getBytes(ISO_8859_1));
            socket.shutdownOutput();
            String got = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
            trial.note(
                    LIMITS,
                    check,
                    got.matches(replies) ? List.of() : List.of(got.substring(Math.max(0, got.length() - 300))));
        }
    }

    private Socket connect() throws IOException {
        NodeLocation node = trial.rig.machines().getFirst().location();
        Socket socket = new Socket(node.address().host(), Objects.requireNonNull(node.resp()));
        socket.setSoTimeout(ANSWER_MILLIS);
        return socket;
    }

    private static boolean isOpenAfterSending(Socket socket, String bytes) {
        try {
            socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static String command(String... words) {
        return Stream.of(words)
                .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
                .collect(Collectors.joining("", "*" + words.length + "\r\n", ""));
    }
}

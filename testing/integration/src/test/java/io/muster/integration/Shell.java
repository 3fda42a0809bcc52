package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.muster.cli.common.Json;
import io.muster.cli.common.ThisProgram;
import io.muster.tools.ToolsCommand;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the built jar as a user would. */
record Shell(Path scratch, Map<String, String> environment) {
    /** The command line up to Muster's own arguments. */
    static final List<String> MUSTER = muster("-XX:SharedArchiveFile=" + ClassArchives.COMMANDS);

    private static final List<String> TOOLS = List.of(
            ThisProgram.JAVA,
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            ThisProgram.JAR
                    + File.pathSeparator
                    + Path.of("../tools/target/muster-tools.jar").toAbsolutePath(),
            ToolsCommand.class.getName());

    Shell(Path scratch) {
        this(scratch, Map.of());
    }

    record Result(int status, String out, String err) {
        /** What the command printed, given that it succeeded. */
        String succeeds() {
            assertThat(status).as(err).isZero();
            return out.strip();
        }

        JsonNode json() throws IOException {
            assertThat(succeeds()).doesNotContain("\n");
            return Json.MAPPER.readTree(out);
        }

        void fails(int expected, String... words) {
            assertThat(status).as(out + err).isEqualTo(expected);
            assertThat(err).contains(words).doesNotContain("\tat ");
            assertThat(out).isEmpty();
        }
    }

    record Started(Process process, Path out, Path err) implements AutoCloseable {
        Result finish() throws IOException, InterruptedException {
            return new Result(process.waitFor(), Files.readString(out), Files.readString(err));
        }

        @Override
        public void close() {
            process.destroyForcibly().onExit().join();
        }
    }

    static List<String> muster(String archiveFlag) {
        return List.of(
                ThisProgram.JAVA,
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                archiveFlag,
                "-jar",
                ThisProgram.JAR.toString());
    }

    Shell with(String variable, String value) {
        Map<String, String> more = new HashMap<>(environment);
        more.put(variable, value);
        return new Shell(scratch, more);
    }

    /** The line is split at spaces. The words that follow it are not. */
    Result run(String line, Object... words) throws IOException, InterruptedException {
        try (Started started = start(line, words)) {
            return started.finish();
        }
    }

    Started start(String line, Object... words) {
        List<String> command = new ArrayList<>(line.startsWith("bench") ? TOOLS : MUSTER);
        command.addAll(List.of(line.split(" ")));
        List.of(words).forEach(word -> command.add(word.toString()));
        try {
            Path out = Files.createTempFile(scratch, "out", "");
            Path err = Files.createTempFile(scratch, "err", "");
            ProcessBuilder builder =
                    new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
            builder.environment()
                    .keySet()
                    .removeIf(name -> name.startsWith("MUSTER_") && !name.equals("MUSTER_JAVA_OPTS"));
            builder.environment().putAll(environment);
            return new Started(builder.start(), out, err);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package io.muster.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.common.ThisProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Runs the examples of a page of the manual, and other programs. */
final class Manual {
    /** The words with which a shell runs the built jar through the shipped launcher. */
    static final String LAUNCHER = "env JAVA_HOME='%s' '%s' '%s'"
            .formatted(
                    System.getProperty("java.home"),
                    Path.of("../../scripts/launch").toAbsolutePath(),
                    ThisProgram.JAR.getParent());

    private Manual() {}

    static List<String> blocks(String page, String language) throws IOException {
        List<String> blocks = Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs", page)))
                .results()
                .map(block -> block.group(1))
                .toList();
        assertThat(blocks).isNotEmpty();
        return blocks;
    }

    /** Each line after a prompt must print the lines below it, once the page's words are replaced as given. */
    static void checkSessions(String page, Map<String, String> replacements) throws IOException, InterruptedException {
        for (String block : blocks(page, "console")) {
            for (String example : block.substring(2).split("(?m)^\\$ ", -1)) {
                String[] parts = example.split("\n", 2);
                String command = parts[0];
                for (Map.Entry<String, String> replacement : replacements.entrySet()) {
                    command = command.replace(replacement.getKey(), replacement.getValue());
                }
                assertThat(run("bash", "-c", command)).as(command).isEqualTo(parts[1].strip());
            }
        }
    }

    /** What stands for {@code ./muster} in an example. */
    static String muster(String address) {
        return "MUSTER_CLUSTER=%s '%s'".formatted(address, String.join("' '", Shell.MUSTER));
    }

    /** Everything that the program printed, given that it succeeded. */
    static String run(String... command) throws IOException, InterruptedException {
        Path output = Files.createTempFile("muster", "out");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            int status = process.waitFor();
            String printed = new String(Files.readAllBytes(output), UTF_8).strip();
            assertThat(status).as(printed).isZero();
            return printed;
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            Files.delete(output);
        }
    }
}

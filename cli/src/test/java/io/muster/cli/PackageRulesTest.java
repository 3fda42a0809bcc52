package io.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PackageRulesTest {
    private static final Pattern REFERENCE = Pattern.compile("\\b(io\\.muster(?:\\.[a-z]+)+)\\.[A-Z]\\w*");
    private static final Pattern COMMENT_OR_TEXT = Pattern.compile("(?s)/\\*.*?\\*/|\"io\\.muster[\\w.]*\"");

    /** Users import these from the client's own package, so they cannot move below the engine that makes them. */
    private static final Pattern CLIENTS_VALUES = Pattern.compile("io\\.muster\\.client\\.(\\w+Exception|Namespace)");

    @Test
    void noPackagesDependOnEachOther() throws IOException {
        Map<String, Set<String>> uses = new TreeMap<>();
        for (Path source : sources()) {
            String from = source.getParent()
                    .toString()
                    .replaceAll(".*/src/main/java/", "")
                    .replace('/', '.');
            Set<String> used = uses.computeIfAbsent(from, _ -> new TreeSet<>());
            REFERENCE
                    .matcher(COMMENT_OR_TEXT.matcher(Files.readString(source)).replaceAll(""))
                    .results()
                    .filter(type -> !CLIENTS_VALUES.matcher(type.group()).matches())
                    .forEach(type -> used.add(type.group(1)));
            used.remove(from);
        }
        assertThat(uses.get("io.muster.node")).contains("io.muster.node.relay");
        // What is left after peeling off both ends lies on a cycle.
        for (int before = -1; before != uses.size(); ) {
            before = uses.size();
            uses.values().forEach(used -> used.retainAll(uses.keySet()));
            uses.values().removeIf(Set::isEmpty);
            uses.keySet().removeIf(name -> uses.values().stream().noneMatch(used -> used.contains(name)));
        }
        assertThat(uses).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("packages")
    void noMoreThanEightClassesDependOnEachOther(Path folder) throws IOException {
        Map<String, Set<String>> reaches = new TreeMap<>();
        for (Path source : sources()) {
            if (source.getParent().equals(folder)) {
                String code = COMMENT_OR_TEXT.matcher(Files.readString(source)).replaceAll("");
                reaches.put(
                        source.getFileName().toString().replace(".java", ""),
                        new TreeSet<>(List.of(code.split("\\W+"))));
            }
        }
        reaches.values().forEach(used -> used.retainAll(reaches.keySet()));
        reaches.forEach((via, beyond) ->
                reaches.values().stream().filter(used -> used.contains(via)).forEach(used -> used.addAll(beyond)));

        assertThat(reaches)
                .isNotEmpty()
                .allSatisfy((name, used) -> assertThat(used)
                        .filteredOn(other -> reaches.get(other).contains(name))
                        .hasSizeLessThanOrEqualTo(8));
    }

    @Test
    void noTwoClassesHaveOneName() throws IOException {
        assertThat(sources().stream().map(Path::getFileName))
                .filteredOn(name -> !name.endsWith("package-info.java"))
                .doesNotHaveDuplicates();
    }

    static Stream<Path> packages() throws IOException {
        return sources().stream().map(Path::getParent).distinct().filter(folder -> !folder.startsWith("../testing"));
    }

    private static List<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        for (String module : ModuleOrderTest.modules()) {
            Path folder = Path.of("..", module, "src/main/java");
            if (Files.exists(folder)) {
                try (Stream<Path> files = Files.walk(folder)) {
                    files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
                }
            }
        }
        return sources;
    }
}

package io.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ModuleOrderTest {
    @Test
    void aModuleDependsOnlyOnThoseListedBeforeIt() throws IOException {
        List<String> allowed = new ArrayList<>(List.of("parent"));
        for (String module : modules()) {
            allowed.add(Path.of(module).getFileName().toString());
            assertThat(find("<artifactId>muster-(.*?)</artifactId>", Path.of("..", module, "pom.xml")))
                    .as(module)
                    .isSubsetOf(allowed);
        }
        assertThat(allowed).contains("cli");
    }

    static List<String> modules() throws IOException {
        return find("<module>(.*?)</module>", Path.of("../pom.xml"));
    }

    private static List<String> find(String regex, Path pom) throws IOException {
        return Pattern.compile(regex)
                .matcher(Files.readString(pom))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}

package io.muster.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class NodeSettingsTest {
    private final CommandLine muster = MusterCommand.commandLine("node", List.of());
    private final CommandSpec spec = muster.getSubcommands().get("node").getCommandSpec();

    @Test
    void theManualListsEverySetting() throws IOException {
        String manual = Files.readString(Path.of("../docs/deployment.md"));
        assertThat(spec.options())
                .filteredOn(option -> !option.usageHelp() && !option.versionHelp())
                .isNotEmpty()
                .allSatisfy(option -> assertThat(manual).contains("`" + option.longestName() + "`"));
    }

    @Test
    void whatNobodyCanSeeInTheFileIsLeftOut(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("settings"), "\uFEFFzone=a \r\ndata=/srv/muster\t\r\n");
        muster.parseArgs("node", "--config", file.toString());
        assertThat(spec.findOption("--zone").<String>getValue()).isEqualTo("a");
        assertThat(spec.findOption("--data").<Object>getValue()).hasToString("/srv/muster");
    }

    @ParameterizedTest
    @ValueSource(strings = {"zone=\"a\"", "zone=a # the old hall"})
    void quotesAndCommentsAreNotTakenForPartOfAValue(String line, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("settings"), line);
        assertThatThrownBy(() -> muster.parseArgs("node", "--config", file.toString()))
                .hasMessageContaining("gives 'zone' the value");
    }

    @Test
    void aFlagBeatsTheFile(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("settings"), "insecure=true\nzone=a\nelection-timeout=2s\n");
        muster.parseArgs("node", "--config", file.toString(), "--zone", "b", "--insecure");
        assertThat(spec.findOption("--zone").<String>getValue()).isEqualTo("b");
        assertThat(spec.findOption("--insecure").<Boolean>getValue()).isTrue();
        assertThat(spec.findOption("--election-timeout").<Object>getValue()).hasToString("PT2S");
    }
}

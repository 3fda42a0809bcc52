package io.muster.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.cli.local.JvmFlags;
import io.muster.cli.local.NodeProcess;
import io.muster.cli.local.SparePorts;
import io.muster.server.net.Address;
import io.muster.storage.disk.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Types that earlier releases deployed, in the folders that {@code scripts/record-released-types} made. */
@Timeout(300)
class ReleasedTypesIT {
    private static final String PLAIN_VERSIONS = """
            @SharedType("ranked") public interface Ranked { @ReadOnly String show(); }
            class Ranking implements Ranked {
                record Score(long points) {}
                List<Long> best, view;
                Score score;
                public String show() { return best + " " + view + " " + score.points(); }
            }
            @SharedType("stepper") interface Stepper { long next(); }
            class Steps implements Stepper { long total; public long next() { return total += 5; } }
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"0.5.0", "0.6.0"})
    void oneThatBreaksTheRulesKeepsItsObjectsForAPlainVersion(String release) throws Exception {
        NodeProcess node = new NodeProcess(0, folder, Address.parse("127.0.0.1:" + SparePorts.reserve()));
        ReleasedFolders.unpack(Path.of("src/test/resources/released-types", release + ".zip"), folder.resolve("old"));
        Files.move(folder.resolve("old"), node.data().getParent());
        ReleasedFolders.giveOwnMark(node);
        Shell shell = new Shell(folder).with("MUSTER_CLUSTER", node.address());
        node.start(JvmFlags.forOneOf(3, false), List.of());
        try {
            ReleasedFolders.vouchIfAsked(shell, node.address());
            assertThat(shell.run("status").succeeds())
                    .contains("type 'ranked' must be deployed again", "type 'stepper' must be deployed again")
                    .doesNotContain("'ordinary'", "'line'");
            shell.run("call ranked one show").fails(1, "must be deployed again");
            shell.run("call ranked one fill").fails(1, "must be deployed again");
            shell.run("call stepper four next").fails(1, "Steps.STEP is shared");
            assertThat(shell.run("call ordinary two add 4").succeeds())
                    .contains("{3=1, 4=1, 5=1} [5, 4, 3][LOW, MID, HIGH][[5], [3], [4]]3 3");

            shell.run("deploy", UserJars.build(folder, "Ranked", PLAIN_VERSIONS))
                    .succeeds();
            assertThat(shell.run("call ranked one show").succeeds()).contains("[3, 2, 1] [3, 2, 1] 7");
            assertThat(shell.run("call stepper four next").succeeds()).isEqualTo("10");
            assertThat(shell.run("status").succeeds()).doesNotContain("deployed again");

            if (release.equals("0.6.0")) { // An older folder's upgrade raises the version by itself.
                shell.run("call line three join zoe").fails(1, "upgrade finish");
                shell.run("upgrade finish").succeeds();
            }
            shell.run("call line three join zoe").succeeds();
            assertThat(shell.run("call line three join ada").succeeds()).contains("[mia, zoe, ada]");
            assertThat(shell.run("call ordinary two add 3").succeeds())
                    .contains("{3=2, 4=1, 5=1} [5, 4, 3][LOW, MID, HIGH][[5], [3], [4]]3 4");
        } finally {
            node.kill();
            FileDisk.removeMark(node.data());
        }
    }
}

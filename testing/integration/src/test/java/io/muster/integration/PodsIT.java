package io.muster.integration;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the archive's StatefulSet on a stand-in for Kubernetes. The steps and their checks are in pod_checks.py. */
class PodsIT {
    private static final String PYTHON = "/usr/bin/python3";
    private static final List<String> ISOLATED =
            List.of("unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--kill-child");

    @Test
    @Timeout(400)
    void theStatefulSetLivesThroughDeadNamesReplacedPodsAndRenewedSecrets(@TempDir Path scratch) throws Exception {
        assumeTrue(
                Tools.succeeds(isolated("sh", "-c", "ip link add pods type bridge && ip link add type veth")),
                "this machine does not allow network and mount namespaces with a bridge");
        Tools.require(PYTHON, "-c", "import yaml");
        Path archive = Path.of("../../distribution/target/muster-"
                + new Shell(scratch).run("--version").succeeds().split(" ", -1)[1] + ".tar.gz");
        assumeTrue(Files.exists(archive), "-Dquick builds no archive");
        Path unpacked = Files.createDirectory(scratch.resolve("archive"));
        Manual.run("tar", "-xzf", archive.toString(), "-C", unpacked.toString(), "--strip-components=1");

        Manual.run(isolated(PYTHON, "-B", "src/test/python/pod_checks.py", unpacked.toString(), scratch.toString()));
    }

    private static String[] isolated(String... command) {
        Stream<String> java = Stream.of("env", "JAVA_HOME=" + System.getProperty("java.home"));
        return Stream.of(ISOLATED.stream(), java, Stream.of(command))
                .flatMap(words -> words)
                .toArray(String[]::new);
    }
}

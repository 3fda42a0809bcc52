package io.muster.tools.faults;

import io.muster.cli.common.ThisProgram;
import io.muster.node.env.NodeSettings;
import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * The two releases of a mixed cluster.
 *
 * @param previousCheckout built
 * @param isMixedAtOnce otherwise all nodes begin with the previous release
 */
record Releases(Path previousCheckout, boolean isMixedAtOnce) {
    /** At the usual minute, most scenarios would end before the releases had compared any digests. */
    private static final long AUDIT_MILLIS = 1000;

    private static final String SETTINGS = NodeSettings.class.getName().replace('.', '/') + ".class";

    enum Release {
        PREVIOUS,
        CURRENT;

        Release other() {
            return this == PREVIOUS ? CURRENT : PREVIOUS;
        }
    }

    Path previousJar() {
        return previousCheckout.resolve("cli/target/run/muster.jar").toAbsolutePath();
    }

    /** The command line that runs the previous release's {@code muster}. */
    List<String> previousCommand(List<String> jvmFlags, List<String> arguments) {
        String jars = previousJar() + File.pathSeparator + previousJar().resolveSibling("muster-tools.jar");
        return Processes.muster(jars, jvmFlags, arguments);
    }

    /** The release's jar, behind a copy of one class that makes audits frequent, which is written to the folder. */
    String classPathOfNode(Release release, Path folder) throws IOException {
        Path jar = release == Release.PREVIOUS ? previousJar() : ThisProgram.JAR;
        try (FileSystem classes = FileSystems.newFileSystem(jar)) {
            Path copy = folder.resolve(SETTINGS);
            Files.createDirectories(copy.getParent());
            Files.write(copy, withFrequentAudits(Files.readAllBytes(classes.getPath(SETTINGS))));
        }
        return folder + File.pathSeparator + jar;
    }

    private static byte[] withFrequentAudits(byte[] settings) {
        ClassModel original = ClassFile.of().parse(settings);
        Predicate<MethodModel> setsPace = method -> method.methodName().equalsString("auditMillis");
        if (original.methods().stream().noneMatch(setsPace)) {
            throw new IllegalStateException(SETTINGS + " has no auditMillis, so replicas would hardly be compared");
        }
        return ClassFile.of()
                .transformClass(original, ClassTransform.transformingMethods(setsPace, (method, element) -> {
                    if (element instanceof CodeModel) {
                        method.withCode(code -> code.loadConstant(AUDIT_MILLIS).lreturn());
                    } else {
                        method.with(element);
                    }
                }));
    }
}

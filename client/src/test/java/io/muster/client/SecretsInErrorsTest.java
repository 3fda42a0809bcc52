package io.muster.client;

import static io.muster.client.ScriptedCluster.threeNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.util.Throwables.getStackTrace;

import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class SecretsInErrorsTest {
    private static final String WORKERS = "0123456789abcdef".repeat(4);
    private static final String RUNS = RunToken.derive(WORKERS, new Namespace("home", "night", 4));
    static final List<String> TOKENS = List.of(WORKERS, RUNS);

    private final ScriptedCluster cluster = new ScriptedCluster();

    @ParameterizedTest
    @FieldSource("TOKENS")
    void aTokenInTheWrongSettingIsNotQuoted(String token) {
        var call = threeNodes().namespace(token).build(cluster).counter("trees").getAsync();
        cluster.next().answer(null);

        assertHides(token, call::join);
        assertHides(token, () -> Namespace.parse(token));
        assertHides(token, () -> Muster.connect(token).close());
        assertHides(token, () -> Credentials.read(Path.of(token)));
        assertHides(token, () -> Credentials.of(Path.of(token), "ca.pem"));
    }

    @Test
    void aRunTokenCannotBecomeANamespacesName() {
        assertHides(RUNS, () -> threeNodes().build(cluster).namespaces().createAsync(RUNS));
    }

    private static void assertHides(String token, ThrowingCallable failing) {
        assertThat(getStackTrace(catchThrowable(failing)))
                .contains("****")
                .doesNotContain(token.substring(token.length() - 20));
    }
}

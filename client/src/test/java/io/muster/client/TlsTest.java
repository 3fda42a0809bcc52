package io.muster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.protocol.net.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class TlsTest {
    private static final String PASSWORD = "only-a-test";

    @TempDir
    static Path folder;

    private static Path certificate;
    private static SocketNode node;

    @BeforeAll
    static void startNode() throws Exception {
        certificate = folder.resolve("node.pem");
        node = nodeCalled(Tls.NODE_NAME, certificate);
    }

    private static SocketNode nodeCalled(String name, Path certificate) throws Exception {
        Path keys = folder.resolve(name + ".p12");
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Process making = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-alias",
                        "node",
                        "-dname",
                        "CN=node",
                        "-ext",
                        "san=dns:" + name,
                        "-keystore",
                        keys.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        assertThat(making.waitFor()).isZero();

        KeyStore store = KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray());
        String encoded = Base64.getMimeEncoder()
                .encodeToString(store.getCertificate("node").getEncoded());
        Files.writeString(certificate, "-----BEGIN CERTIFICATE-----\n" + encoded + "\n-----END CERTIFICATE-----\n");
        KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(store, PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(managers.getKeyManagers(), null, null);
        return new SocketNode(context.getServerSocketFactory());
    }

    @AfterAll
    static void stop() throws IOException {
        node.close();
    }

    @Test
    void callsOfAllSizesGetThroughAndSurviveAReconnect() throws IOException {
        try (Muster muster = Muster.builder()
                .addresses(node.address())
                .credentials(Credentials.of(certificate, ""))
                .connect()) {
            SocketTest.assertEchoes(muster, 10);
            SocketTest.assertEchoes(muster, 16 << 20);
            node.dropConnections();
            SocketTest.assertEchoes(muster, 20_000);
        }
    }

    @Test
    void aContextOfOnesOwnVerifiesTheHost() throws IOException {
        assertThatThrownBy(Muster.builder()
                        .addresses(node.address())
                        .tls(Tls.trusting(Files.readString(certificate), "ca.pem")
                                .context())::connect)
                .isInstanceOf(DidNotHappenException.class)
                .hasMessageContainingAll("certificate was not accepted", "subject alternative names");
    }

    @Test
    void aTrustedCertificateForTheHostSuitsAContextOfOnesOwnButNotCredentials() throws Exception {
        Path trusted = folder.resolve("localhost.pem");
        try (SocketNode other = nodeCalled("localhost", trusted)) {
            String address = "localhost:" + other.port();
            assertThatThrownBy(Muster.builder().addresses(address).credentials(Credentials.of(trusted, ""))::connect)
                    .isInstanceOf(DidNotHappenException.class)
                    .hasMessageContaining(Tls.NODE_NAME);
            try (Muster muster = Muster.builder()
                    .addresses(address)
                    .tls(Tls.trusting(Files.readString(trusted), "ca.pem").context())
                    .connect()) {
                SocketTest.assertEchoes(muster, 10);
            }
        }
    }

    @Test
    void anUntrustedCertificateIsRefused() throws Exception {
        assertThatThrownBy(
                        Muster.builder().addresses("localhost:" + node.port()).tls(SSLContext.getDefault())::connect)
                .isInstanceOf(DidNotHappenException.class)
                .hasMessageContaining("certificate was not accepted");
    }

    @Test
    void aTokenIsNeverSentWithoutTls() throws IOException {
        String token = "0123456789abcdef".repeat(4);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Muster muster = Muster.builder()
                        .addresses("127.0.0.1:" + listener.getLocalPort())
                        .authToken(token)
                        .build()) {
            assertThat(muster.ready()).isNotDone();
            try (Socket accepted = listener.accept()) {
                byte[] hello = new byte[4096];
                int length = accepted.getInputStream().read(hello);
                assertThat(new String(hello, 0, length, StandardCharsets.ISO_8859_1))
                        .contains("MSTR")
                        .doesNotContain(token);
            }
        }
    }

    @Test
    void aTrustFileWithoutCertificatesIsRefused() throws IOException {
        Path empty = Files.createFile(folder.resolve("empty.pem"));
        assertThatThrownBy(() -> Credentials.of(empty, ""))
                .hasMessageContaining("cannot read certificates from " + empty);
    }
}

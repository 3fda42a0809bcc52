package io.muster.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.muster.client.Credentials;
import io.muster.client.DidNotHappenException;
import io.muster.client.Muster;
import io.muster.node.relay.Role;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Frames;
import io.muster.protocol.net.Tls;
import io.muster.server.net.Transport;
import io.muster.server.peer.PeerNetwork.Bounds;
import io.muster.server.security.CredentialsFolder;
import io.muster.server.security.Security;
import io.muster.server.security.TlsSecurity;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class SecureLinksTest {
    private CredentialsFolder ours;
    private CredentialsFolder theirs;

    @BeforeEach
    void makeCredentials(@TempDir Path folder) throws Exception {
        ours = new CredentialsFolder(folder.resolve("ours"));
        ours.create(List.of(), CredentialsFolder.USUAL_LIFE);
        theirs = new CredentialsFolder(folder.resolve("theirs"));
        theirs.create(List.of(), CredentialsFolder.USUAL_LIFE);
    }

    @Test
    void packetsOfAnySizePassBetweenAnOldAndARenewedCertificate() throws Exception {
        byte[] large = new byte[20 << 20];
        new Random(1).nextBytes(large);
        try (Endpoint ada = node(0, read(ours))) {
            ours.renew(List.of("*.example.com"), Duration.ofDays(90));
            try (Endpoint bob = node(1, read(ours))) {
                ada.send(bob, (byte) 1);
                assertThat(bob.nextPacket()).containsExactly(1);
                bob.send(ada, large);
                assertThat(ada.nextPacket()).isEqualTo(large);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLinkClosesWhenEitherEndTakesUpAnotherCertificate(boolean dials, @TempDir Path bobs) throws Exception {
        try (Stream<Path> files = Files.list(ours.node())) {
            for (Path file : files.toList()) {
                Files.copy(file, bobs.resolve(file.getFileName()));
            }
        }
        try (Endpoint ada = node(0, read(ours));
                Endpoint bob = node(1, TlsSecurity.read(bobs, bobs))) {
            (dials ? ada : bob).send(dials ? bob : ada, (byte) 1);
            (dials ? bob : ada).nextPacket();

            for (String file : List.of("ca.pem", "node.key", "node.pem")) {
                takeTheirs(file);
            }

            assertThat(bob.brokenLinks.take()).isZero();
        }
    }

    @Test
    void noLinkOpensWithAnotherAuthoritysNodeOrAPlainOne() throws Exception {
        for (Security other : List.of(read(theirs), Security.NONE)) {
            try (Endpoint ada = node(0, read(ours));
                    Endpoint stranger = node(1, other)) {
                stranger.send(ada, (byte) 1);
                assertThat(stranger.brokenLinks.poll(20, SECONDS)).isZero();
                ada.send(stranger, (byte) 2);
                assertThat(ada.brokenLinks.poll(20, SECONDS)).isOne();
                assertThat(ada.packets).isEmpty();
                assertThat(stranger.packets).isEmpty();
            }
        }
    }

    @Test
    void aClientCannotGreetAsANode() throws Exception {
        ByteWriter hello = new ByteWriter();
        int begun = Frames.begin(hello, Frames.PEER_HELLO);
        hello.i32(Frames.MAGIC).varint(1).text("test").varint(1).varint(0);
        hello.varint(0).text("127.0.0.1:1").endSection(begun);
        Tls trust = Tls.trusting(Files.readString(ours.operator().resolve(Credentials.AUTHORITY_FILE)), "ca.pem");
        try (Endpoint ada = node(0, read(ours));
                Socket socket =
                        trust.context().getSocketFactory().createSocket(ada.address.host(), ada.address.port())) {
            socket.getOutputStream().write(hello.toArray());
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains("only a holder of the nodes' certificate");
        }
    }

    @Test
    void aDamagedHandshakeCostsOnlyItsConnection() throws Exception {
        try (Endpoint ada = node(0, read(ours));
                Socket socket = new Socket(ada.address.host(), ada.address.port())) {
            socket.getOutputStream().write(new byte[] {22, 3, 1, 0, 4, 9, 0, 0, 0});
            socket.getInputStream().readAllBytes();
            try (Muster muster = connect(ada, Credentials.read(ours.worker()))) {
                assertThat(muster.clusterId()).contains("test");
            }
        }
    }

    @Test
    void aCertificateThatExpiresIsRefusedByClientsAndAtTheNextStart() throws Exception {
        ours.renew(List.of(), Duration.ofSeconds(4));
        try (Endpoint ada = node(0, read(ours))) {
            Thread.sleep(Duration.ofSeconds(4));
            assertThatThrownBy(() -> connect(ada, Credentials.read(ours.worker())))
                    .isInstanceOf(DidNotHappenException.class)
                    .hasMessageContaining("it has expired");
        }
        assertThatThrownBy(() -> read(ours)).hasMessageContainingAll("node.pem expired at", "--renew");
    }

    @Test
    void aClientAndANodeBothFollowTheirFolders() throws Exception {
        Credentials worker = Credentials.read(ours.worker());
        Security security = read(ours);
        theirs.renew(List.of(), Duration.ofDays(100));
        long expiry = security.status().expiresAtSeconds();
        try (Endpoint ada = node(0, security);
                Muster before = connect(ada, worker)) {
            for (String file : List.of("ca.pem", "node.key", "node.pem", "worker.tokens")) {
                takeTheirs(file);
            }
            for (String file : List.of("ca.pem", "token")) {
                Files.copy(
                        theirs.worker().resolve(file),
                        ours.worker().resolve(file),
                        StandardCopyOption.REPLACE_EXISTING);
            }
            while (security.status().expiresAtSeconds() == expiry
                    || security.roleOf(Files.readString(theirs.worker().resolve("token"))
                                    .strip())
                            == null) {
                Thread.sleep(20);
            }
            try (Muster after = connect(ada, worker)) {
                assertThat(after.clusterId()).isEqualTo(before.clusterId());
            }
        }
    }

    @Test
    void eachLineOfATokensFileGivesItsRole() throws IOException {
        String token = Files.readString(ours.worker().resolve("token")).strip();
        Files.writeString(ours.node().resolve("worker.tokens"), "the-next-workers-token\n", StandardOpenOption.APPEND);
        Security security = read(ours);
        assertThat(security.roleOf(token).rank()).isEqualTo(Role.Rank.CLIENT);
        assertThat(security.roleOf("the-next-workers-token").rank()).isEqualTo(Role.Rank.CLIENT);
        assertThat(security.roleOf(Files.readString(ours.operator().resolve("token"))
                                .strip())
                        .rank())
                .isEqualTo(Role.Rank.OPERATOR);
        assertThat(List.of("", token.substring(1), token + "0")).allMatch(wrong -> security.roleOf(wrong) == null);
    }

    @Test
    void filesThatDoNotBelongTogetherStopTheStart() throws IOException {
        Files.writeString(ours.node().resolve("worker.tokens"), "\n");
        assertThatThrownBy(() -> read(ours)).hasMessageContaining("worker.tokens must hold tokens");
        takeTheirs("node.key");
        assertThatThrownBy(() -> read(ours)).hasMessageContaining("node.key is not the key of node.pem");
        takeTheirs("node.pem");
        assertThatThrownBy(() -> read(ours)).hasMessageContaining("ca.pem does not vouch for node.pem");
        assertThatThrownBy(() -> TlsSecurity.read(ours.worker(), ours.root())).hasMessageContaining("node.key");
    }

    private void takeTheirs(String file) throws IOException {
        Files.copy(theirs.node().resolve(file), ours.node().resolve(file), StandardCopyOption.REPLACE_EXISTING);
    }

    private static Muster connect(Endpoint node, Credentials credentials) {
        return Muster.builder()
                .addresses(node.address.toString())
                .credentials(credentials)
                .connect();
    }

    private static Security read(CredentialsFolder folder) {
        return TlsSecurity.read(folder.node(), folder.root());
    }

    private static Endpoint node(int id, Security security) {
        return new Endpoint("test", id, new Bounds(256 << 20, 60_000), Transport.best(), security);
    }
}

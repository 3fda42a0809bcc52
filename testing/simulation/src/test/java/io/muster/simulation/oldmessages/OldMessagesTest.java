package io.muster.simulation.oldmessages;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.link.Topic;
import io.muster.node.status.NodeStatus;
import io.muster.node.status.VersionStatus;
import io.muster.node.wire.Envelopes;
import io.muster.node.wire.PullMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Until a cluster's version is raised, its nodes must say to each other just what release 0.6.0 says. The recording is that
 * release's own, and is never made again to match.
 */
class OldMessagesTest {
    /** The kinds that a node may send only after the raise. */
    private static final Set<String> SINCE_VERSION_7 = Set.of("WAS_DOWN", "REPLICATION/Briefing", "SEGMENTS");

    static List<Message> recorded() throws IOException {
        return Message.readAll(Path.of("src/test/resources/old-messages/version-6.txt"));
    }

    @ParameterizedTest
    @MethodSource("recorded")
    void aRecordedMessageIsReadAndWrittenAsItWas(Message recorded) {
        Message read = Version6Reader.read(recorded.kind(), HexFormat.of().parseHex(recorded.hex()));

        assertThat(read.kind()).isEqualTo(recorded.kind());
        assertThat(read.hex()).isEqualTo(recorded.hex());
        assertThat(read.fields()).containsAll(recorded.fields());
    }

    /** That release's codec wrote it, with its versions last. */
    @Test
    void aStatusOfRelease070IsReadAndWrittenAsItWasThroughItsVersions() throws IOException {
        byte[] recorded = HexFormat.of()
                .parseHex(Files.readString(Path.of("src/test/resources/old-messages/status-of-0.7.0.hex"))
                        .strip());

        NodeStatus read = NodeStatus.decode(recorded);

        assertThat(read.versions()).isEqualTo(new VersionStatus("0.7.0", 6, true, 7, 3));
        assertThat(read.encode()).startsWith(recorded);
    }

    @Test
    void everyKindOfMessageIsRecordedOrKnownToBeNew() throws IOException {
        Set<String> kinds = new TreeSet<>();
        Map<Topic, Stream<String>> parts = Map.of(
                Topic.REPLICATION, kindsOf(Codec.RAFT),
                Topic.HOUSEKEEPING, kindsOf(Codec.GOSSIP),
                Topic.HANDSHAKE, kindsOf(Codec.HANDSHAKE),
                Topic.UPGRADE, kindsOf(Codec.UPGRADE),
                Topic.CALLS, Stream.of(Envelopes.Kind.values()).map(kind -> "/" + kind),
                Topic.PULL, Stream.of(PullMessage.Verb.values()).map(verb -> "/" + verb));
        for (Topic topic : Topic.values()) {
            parts.getOrDefault(topic, Stream.of("")).forEach(part -> kinds.add(topic + part));
        }
        Version6Reader.ANSWERS.forEach((name, codec) -> kindsOf(codec).forEach(part -> kinds.add(name + part)));
        kinds.removeAll(SINCE_VERSION_7);

        assertThat(kinds).containsExactlyInAnyOrderElementsOf(recordedKinds());
    }

    @Test
    void clustersOfVersion6SendOnlyWhatThatVersionCanRead() throws IOException {
        Set<String> sent = new TreeSet<>();
        for (long seed = 1; seed <= 3; seed++) {
            Traffic.play(
                    seed, packet -> Version6Reader.messagesOf(packet).forEach(message -> sent.add(message.kind())));
        }

        assertThat(sent).contains("REPLICATION/Append", "HANDSHAKE/Claim").isSubsetOf(recordedKinds());
    }

    private static Stream<String> kindsOf(Codec<?> codec) {
        return codec.type().isSealed()
                ? Stream.of(codec.type().getPermittedSubclasses()).map(kind -> "/" + kind.getSimpleName())
                : Stream.of("");
    }

    private static Set<String> recordedKinds() throws IOException {
        return recorded().stream().map(Message::kind).collect(Collectors.toSet());
    }
}

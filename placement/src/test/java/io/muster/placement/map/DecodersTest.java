package io.muster.placement.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.MalformedException;
import io.muster.state.core.Slots;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Damaged bytes are refused with a reason, or make a value that works. */
class DecodersTest {
    private static final ClusterMap MAP = Layouts.founded(4, 3);

    private static final List<GossipMessage> MESSAGES = List.of(
            new GossipMessage.Pulse(300),
            new GossipMessage.Changes(MAP.encode()),
            new GossipMessage.Announcement(MAP.members().getFirst()),
            new GossipMessage.Silences(Map.of(1, 5000L)),
            new GossipMessage.Holdings(5000, 9000, Map.of(4096, 70_000L)),
            new GossipMessage.Loads(Map.of(4096, 40_000L)));

    @Property(tries = 10_000, seed = "1")
    void aDamagedMapIsRefusedOrCoversEverySlot(@ForAll char at, @ForAll byte value, @ForAll boolean cut) {
        damage(MAP.encode(), at, value, cut, bytes -> {
            ClusterMap map = ClusterMap.decode(bytes);
            assertThat(map.groups().stream().mapToInt(GroupPlacement::size).sum())
                    .isEqualTo(Slots.DIRECTORY + 1);
            assertThat(ClusterMap.decode(map.encode()).version()).isEqualTo(map.version());
        });
    }

    @Property(tries = 5000, seed = "1")
    void aDamagedMessageIsRefusedOrEncodesStably(@ForAll char at, @ForAll byte value, @ForAll boolean cut) {
        for (GossipMessage message : MESSAGES) {
            damage(message.encode(), at, value, cut, bytes -> {
                byte[] again = GossipMessage.decode(bytes).encode();
                assertThat(GossipMessage.decode(again).encode()).isEqualTo(again);
            });
        }
    }

    private static void damage(byte[] bytes, int at, byte value, boolean cut, Consumer<byte[]> use) {
        bytes[at % bytes.length] = value;
        try {
            use.accept(cut ? Arrays.copyOf(bytes, at % bytes.length + 1) : bytes);
        } catch (MalformedException refused) {
            assertThat(refused).message().isNotBlank();
        }
    }
}

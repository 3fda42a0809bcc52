package io.muster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.MalformedException;
import io.muster.state.Slots;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Damaged bytes are refused with a reason, or make a value that works. */
class DecodersTest {
    private static final ClusterMap MAP = Layouts.founded(4, 3);

    private static final List<Message> MESSAGES = List.of(
            new Message.Pulse(300),
            new Message.Changes(MAP.encode()),
            new Message.Announcement(MAP.members().getFirst()),
            new Message.Silences(Map.of(1, 5000L)),
            new Message.Loads(Map.of(4096, 40_000L)));

    @Property(tries = 10_000, seed = "1")
    void m6_aDamagedMapIsRefusedOrCoversEverySlot(@ForAll char at, @ForAll byte value, @ForAll boolean cut) {
        damage(MAP.encode(), at, value, cut, bytes -> {
            ClusterMap map = ClusterMap.decode(bytes);
            assertThat(map.groups().stream().mapToInt(Group::size).sum()).isEqualTo(Slots.DIRECTORY + 1);
            assertThat(ClusterMap.decode(map.encode()).version()).isEqualTo(map.version());
        });
    }

    @Property(tries = 5000, seed = "1")
    void aDamagedMessageIsRefusedOrEncodesStably(@ForAll char at, @ForAll byte value, @ForAll boolean cut) {
        for (Message message : MESSAGES) {
            damage(message.encode(), at, value, cut, bytes -> {
                byte[] again = Message.decode(bytes).encode();
                assertThat(Message.decode(again).encode()).isEqualTo(again);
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

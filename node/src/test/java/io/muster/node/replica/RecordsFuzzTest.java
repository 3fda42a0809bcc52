package io.muster.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.node.identity.GroupRecord;
import io.muster.protocol.MalformedException;
import io.muster.protocol.Versions;
import io.muster.replication.LogPosition;
import io.muster.replication.Membership;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Damaged bytes are refused with a reason, or make a value that can be written and read again. */
class RecordsFuzzTest {
    private static final Membership VOTERS = Membership.founding(List.of(0, 1, 300), 7);

    @Property(tries = 3000, seed = "1")
    void aGroupRecord(@ForAll char at, @ForAll byte value, @ForAll boolean cut) {
        check(
                GroupRecord.founded(1000, VOTERS, Versions.CURRENT),
                GroupRecord::encode,
                GroupRecord::decode,
                at,
                value,
                cut);
    }

    @Property(tries = 3000, seed = "1")
    void aSnapshotHeader(@ForAll char at, @ForAll byte value, @ForAll boolean cut) {
        check(
                new SnapshotHeader(LogPosition.BIRTH, VOTERS),
                SnapshotHeader::encode,
                SnapshotHeader::decode,
                at,
                value,
                cut);
    }

    private static <T> void check(
            T whole, Function<T, byte[]> encode, Function<byte[], T> decode, int at, byte value, boolean cut) {
        byte[] bytes = encode.apply(whole);
        bytes[at % bytes.length] = value;
        T damaged;
        try {
            damaged = decode.apply(cut ? Arrays.copyOf(bytes, at % bytes.length + 1) : bytes);
        } catch (MalformedException refused) {
            assertThat(refused).message().isNotBlank();
            return;
        }
        assertThat(decode.apply(encode.apply(damaged))).isEqualTo(damaged);
    }
}

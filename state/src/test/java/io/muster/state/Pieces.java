package io.muster.state;

import io.muster.protocol.ByteWriter;
import io.muster.state.api.GroupState;
import io.muster.state.snapshot.NamespaceSieve;
import io.muster.state.snapshot.Unpacker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** What a restore of some states would send. */
public final class Pieces {
    private Pieces() {}

    public static List<byte[]> of(GroupState... states) {
        return sieved(all -> all, states);
    }

    public static byte[] ofNamespace(long generation, GroupState... states) {
        ByteWriter batch = new ByteWriter();
        sieved(sink -> new NamespaceSieve(generation, sink), states).forEach(batch::raw);
        return batch.toArray();
    }

    private static List<byte[]> sieved(UnaryOperator<Unpacker.Sink> sieve, GroupState... states) {
        List<byte[]> pieces = new ArrayList<>();
        List<Unpacker> unpackers = new ArrayList<>();
        Unpacker.Numbers numbers = new Unpacker.Numbers();
        for (GroupState state : states) {
            unpackers.add(
                    new Unpacker(sieve.apply((_, _, piece) -> pieces.add(piece.toArray())), new ListSpill(), numbers));
            Replica.drain(state.freeze()).forEach(unpackers.getLast()::add);
        }
        Unpacker.finish(unpackers);
        return pieces;
    }

    public static byte[] inOneBatch(GroupState... states) {
        ByteWriter batch = new ByteWriter();
        of(states).forEach(batch::raw);
        return batch.toArray();
    }

    /** What a restore would tell the groups to expect. */
    public static long unpackedBytesOf(GroupState state) {
        long[] sum = {0};
        Unpacker.Sink sink = new Unpacker.Sink() {
            @Override
            public void accept(int start, int end, ByteWriter piece) {}

            @Override
            public void expect(int slot, long unpackedBytes) {
                sum[0] += unpackedBytes;
            }
        };
        Replica.drain(state.freeze()).forEach(new Unpacker(sink, new ListSpill(), new Unpacker.Numbers())::add);
        return sum[0];
    }

    private static final class ListSpill implements Unpacker.Spill {
        private final List<byte[]> kept = new ArrayList<>();

        @Override
        public long put(byte[] bytes, int offset, int length) {
            kept.add(Arrays.copyOfRange(bytes, offset, offset + length));
            return kept.size() - 1L;
        }

        @Override
        public byte[] get(long place) {
            return kept.get((int) place);
        }
    }
}

package io.muster.node.tasks;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Names one staged piece of a batch. Pieces are applied turn by turn, and those of one turn side by side. */
record StagedPiece(long turn, long slot, long ticket) {
    static final int LONGS = 3;

    /** A negative turn only names a piece. All such pieces are applied side by side. */
    static long unorderedTurn(long random) {
        return random | Long.MIN_VALUE;
    }

    boolean goesBeside(StagedPiece other) {
        return turn == other.turn || (turn < 0 && other.turn < 0);
    }

    void addTo(LongList receipts) {
        receipts.add(turn);
        receipts.add(slot);
        receipts.add(ticket);
    }

    /** In the order of their turns. */
    static List<StagedPiece> listOf(long[] receipts) {
        return IntStream.range(0, receipts.length / LONGS)
                .mapToObj(i -> new StagedPiece(receipts[LONGS * i], receipts[LONGS * i + 1], receipts[LONGS * i + 2]))
                .sorted(Comparator.comparingLong(StagedPiece::turn))
                .toList();
    }
}

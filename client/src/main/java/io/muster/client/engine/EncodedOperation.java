package io.muster.client.engine;

import io.muster.protocol.ByteWriter;
import io.muster.protocol.Operation;
import io.muster.protocol.ValueWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One method call on one object, as it is sent. Equal ones have the same bytes. */
final class EncodedOperation implements CallBody {
    /** Smaller arrays cost less to copy than to check. */
    private static final int LEAST_LENT_BYTES = 2048;

    final String type;
    final String object;
    final String method;
    final MethodEffect effect;
    final boolean isSystem;
    final int length;

    /** All of it, but for the elements of lent arrays. */
    private final byte[] own;

    private final List<Loan> loans;

    record Loan(int at, Piece piece) {}

    EncodedOperation(
            String type, String object, String method, MethodEffect effect, ValueWriter encoded, boolean borrows) {
        this.type = type;
        this.object = object;
        this.method = method;
        this.effect = effect;
        isSystem = type.charAt(0) == Operation.SYSTEM_PREFIX;
        length = Math.toIntExact(encoded.size());
        if (borrows && encoded.gapBytes() >= LEAST_LENT_BYTES) {
            own = encoded.withoutGaps();
            loans = new ArrayList<>(encoded.gaps().size());
            for (ValueWriter.Gap gap : encoded.gaps()) {
                loans.add(new Loan(gap.at(), Piece.borrowing(gap.elements())));
            }
        } else {
            own = encoded.toArray();
            loans = List.of();
        }
    }

    /** For one that is encoded apart from these pieces. */
    EncodedOperation(String type, String object, String method, MethodEffect effect, byte[] own, List<Loan> loans) {
        this.type = type;
        this.object = object;
        this.method = method;
        this.effect = effect;
        isSystem = type.charAt(0) == Operation.SYSTEM_PREFIX;
        this.own = own;
        this.loans = loans;
        length = own.length + loans.stream().mapToInt(loan -> loan.piece.length).sum();
    }

    /** Makes it part of another operation, which takes over its loans. */
    void nestIn(ByteWriter outer, List<Loan> outerLoans) {
        if (loans.isEmpty() && own.length > OutgoingFrame.MAX_COPIED_BYTES) {
            outerLoans.add(new Loan(outer.size(), Piece.owning(own)));
        } else {
            loans.forEach(loan -> outerLoans.add(new Loan(outer.size() + loan.at, loan.piece)));
            outer.raw(own);
        }
    }

    /** About how much of it a frame copies. */
    int copiedBytes() {
        return own.length <= OutgoingFrame.MAX_COPIED_BYTES ? own.length : 0;
    }

    void addTo(OutgoingFrame frame) {
        if (loans.isEmpty()) {
            frame.add(own);
            return;
        }
        int from = 0;
        for (int i = 0; i < loans.size(); i++) {
            Loan loan = loans.get(i);
            frame.out.raw(own, from, loan.at - from);
            frame.add(loan.piece);
            from = loan.at;
        }
        frame.out.raw(own, from, own.length - from);
    }

    @Override
    public long size() {
        return length;
    }

    @Override
    public EncodedOperation current() {
        return this;
    }

    @Override
    public void giveBack() {
        loans.forEach(loan -> loan.piece.giveBack());
    }

    @Override
    public boolean isSpoiled() {
        for (int i = 0; i < loans.size(); i++) {
            if (loans.get(i).piece.isChanged()) {
                return true;
            }
        }
        return false;
    }

    /** Ends any loan. Those of a spoiled operation, which is never sent, lack the lent arrays. */
    byte[] bytes() {
        if (loans.isEmpty()) {
            return own;
        }
        giveBack();
        if (isSpoiled()) {
            return own;
        }
        OutgoingFrame whole = new OutgoingFrame(own.length);
        addTo(whole);
        return whole.toArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof EncodedOperation that
                        && length == that.length
                        && Arrays.equals(bytes(), that.bytes())
                        && !isSpoiled());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes());
    }

    /** Such as "counter trees add". */
    @Override
    public String toString() {
        return type + " " + object + " " + method;
    }
}

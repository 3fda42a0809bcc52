package io.muster.state;

import io.muster.protocol.ByteReader;
import io.muster.protocol.CallView;

/** Walks the members of a logged fold, as often as needed. See {@link Folds}. */
final class FoldMembers {
    final CallView total = new CallView();
    final CallView call = new CallView();
    int origin;
    long tag;
    long fingerprint;

    private ByteReader in = new ByteReader(new byte[0]);
    private int count;
    private int start;
    private int end;
    private int left;

    /** Once the members have been walked, the reader stands at the next fold. */
    void open(ByteReader folds) {
        in = folds;
        readCall(total);
        count = in.count();
        start = in.position();
        end = start + in.remaining();
        left = count;
    }

    void rewind() {
        in.wrap(in.array(), start, end - start);
        left = count;
    }

    boolean next() {
        if (left == 0) {
            return false;
        }
        left--;
        origin = in.i32();
        tag = in.i64();
        fingerprint = in.i64();
        readCall(call);
        return true;
    }

    private void readCall(CallView view) {
        int length = in.i32();
        view.wrap(in.array(), in.skip(length), length);
    }
}

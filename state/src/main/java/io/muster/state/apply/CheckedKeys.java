package io.muster.state.apply;

import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys of a staged merge that its batch also sets or removes. Pieces are staged in any order, so only their home can check those
 * against the batch's other writes.
 *
 * @param isReplacedFirst by key: whether that happens before the merge, which then does not meet what the map holds now
 */
public record CheckedKeys(Map<String, Boolean> isReplacedFirst) {
    public static final CheckedKeys NONE = new CheckedKeys(Map.of());

    /** Tells them from the first flag of {@link Staging#beginWrite}, which they precede. */
    private static final int MARK = 2;

    public void writeTo(ByteWriter out) {
        if (!isReplacedFirst.isEmpty()) {
            out.u8(MARK).varint(isReplacedFirst.size());
            isReplacedFirst.forEach((key, replaced) -> out.text(key).bool(replaced));
        }
    }

    public static CheckedKeys read(ByteReader in) {
        if (in.peek() != MARK) {
            return NONE;
        }
        in.skip(1);
        Map<String, Boolean> keys = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            keys.put(in.text(), in.bool());
        }
        return new CheckedKeys(keys);
    }
}

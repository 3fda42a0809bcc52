package io.muster.state.namespace;

import io.muster.objects.map.KeyShapes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A namespace's staged writes to maps, by map. It is in no snapshot: what it answers depends only on which pieces are staged,
 * and not on their order or on when it read them.
 */
public final class PendingShapes {
    /** For each map that a piece writes to, beside the room that its writes have. */
    private static final int BYTES_PER_MAP = 280;

    private final Set<StoredObject> unread = new LinkedHashSet<>();
    private final Map<StoredObject, Map<String, MapShapes.Writes>> byPiece = new HashMap<>();
    private final Map<String, MapShapes> byMap = new HashMap<>();
    private long mapsOfPieces;

    public interface Piece {
        long batch();

        long turn();

        /** Those that have yet to be made, by map. */
        Map<String, List<KeyShapes>> writesToMaps();
    }

    long bytes() {
        return BYTES_PER_MAP * mapsOfPieces;
    }

    public void add(StoredObject object) {
        if (object.live instanceof Piece && !byPiece.containsKey(object)) {
            unread.add(object);
        }
    }

    public void remove(StoredObject object) {
        Map<String, MapShapes.Writes> read =
                object.live instanceof Piece && !unread.remove(object) ? byPiece.remove(object) : null;
        if (read != null) {
            mapsOfPieces -= read.size();
            read.forEach((map, writes) -> {
                of(map).remove(writes);
                if (of(map).isEmpty()) {
                    byMap.remove(map);
                }
            });
        }
    }

    /** Some of a piece's writes have been made. */
    public void onChanged(StoredObject piece) {
        remove(piece);
        add(piece);
    }

    /** For a piece that has been added, by map. */
    public Map<String, MapShapes.Writes> writesOf(StoredObject piece) {
        unread.forEach(this::read);
        unread.clear();
        return Objects.requireNonNull(byPiece.get(piece));
    }

    public MapShapes of(String map) {
        return Objects.requireNonNull(byMap.get(map));
    }

    private void read(StoredObject object) {
        Piece piece = (Piece) object.live;
        Map<String, MapShapes.Writes> read = new LinkedHashMap<>(2);
        piece.writesToMaps().forEach((map, calls) -> {
            MapShapes.Writes writes = new MapShapes.Writes(object, piece.batch(), piece.turn(), calls);
            byMap.computeIfAbsent(map, _ -> new MapShapes()).add(writes);
            read.put(map, writes);
        });
        mapsOfPieces += read.size();
        byPiece.put(object, read.size() <= 1 ? Map.copyOf(read) : read);
    }
}

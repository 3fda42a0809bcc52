package io.muster.node.replica;

import io.muster.node.route.ReplyBatcher;
import io.muster.node.wire.EraTable;
import io.muster.protocol.ByteReader;
import io.muster.protocol.ByteWriter;
import io.muster.protocol.Status;
import io.muster.protocol.Values;
import io.muster.protocol.eras.Era;
import io.muster.protocol.eras.EraRange;
import io.muster.replication.Entry;
import io.muster.state.core.Replies;
import org.jspecify.annotations.Nullable;

/**
 * A replica's eras, as far as it has applied its log, and the way out for its answers, which say how far that was. Eras
 * belong to a log and not to its state, so a backup has none, and a restored cluster begins its own.
 */
final class GroupEras implements Replies.InRanges {
    private static final byte[] WRONG_GROUP = Status.WRONG_GROUP.result("the group does not own that slot");

    private final ReplyBatcher outlet;
    private final ReplicaView group;
    private EraTable table = EraTable.EMPTY;
    private @Nullable EraRange range;

    GroupEras(ReplyBatcher outlet, ReplicaView group) {
        this.outlet = outlet;
        this.group = group;
    }

    EraTable table() {
        return table;
    }

    void use(EraTable newer) {
        table = newer;
        range = null;
    }

    /** Whether a history that has got further has all that this replica has applied, as far as eras can tell. */
    boolean leadTo(EraTable later) {
        if (table.rows().isEmpty() || later.rows().isEmpty()) {
            return true;
        }
        long end = later.endOf(table.rows().getLast().era());
        return end == EraTable.FORGOTTEN || end >= index();
    }

    /** The terms of earlier versions began no eras. */
    void onNewTerm(Entry first, long index) {
        ByteReader body = first.body();
        if (body.hasMore()) {
            use(table.beginning(new Era(group.id(), first.term(), body.i32()), index));
        }
    }

    @Override
    public void send(int origin, long tag, int count, byte[] result) {
        outlet.send(origin, tag, count, result, range(), index());
    }

    @Override
    public void send(int origin, long tag, int count, long first, long step) {
        outlet.send(origin, tag, count, first, step, range(), index());
    }

    @Override
    public void sendEras(int origin, long tag, int slot) {
        boolean isOwn = slot >= group.id() && slot < group.end();
        outlet.send(
                origin, tag, isOwn ? Values.result(table.write(new ByteWriter()).toArray()) : WRONG_GROUP);
    }

    @Override
    public void parked(int origin, long tag, int count) {
        outlet.parked(origin, tag, count);
    }

    @Override
    public void repeated(int origin, long tag) {
        outlet.repeated(origin, tag);
    }

    @Override
    public void hurry() {
        outlet.hurry();
    }

    @Override
    public boolean putsOffRead(int origin, long tag) {
        return outlet.putsOffRead(origin, tag);
    }

    private @Nullable EraRange range() {
        if (range == null || range.end() != group.end()) {
            range = table.rows().isEmpty() || !group.hasState() ? null : table.latestIn(group.id(), group.end());
        }
        return range;
    }

    /** Until a child has applied its first entry, its state is its parent's as of the split. */
    private long index() {
        EraTable.Row last = table.rows().isEmpty() ? null : table.rows().getLast();
        return last == null || last.end() == EraTable.ENDLESS ? group.appliedIndex() : last.end();
    }
}

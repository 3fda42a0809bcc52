package io.muster.node.group;

import io.muster.replication.Eras;
import io.muster.replication.Message;
import io.muster.replication.Replica;
import java.util.SortedMap;

/**
 * Finds groups whose split a force has undone, which would be second owners of their slots. The first owner splits there
 * again, and its new child replaces them.
 */
record UndoneChildren(Services services, SortedMap<Integer, Group> replicas) {
    /** Returns whether a group in this term is one. */
    boolean replaceIfUndone(int id, long term, boolean tellPrimary) {
        for (Group owner : replicas.headMap(id).values()) {
            if (hasTakenBack(owner, id, term)) {
                int primary = owner.replica.leaderId();
                if (primary == services.self()) {
                    owner.split(id);
                } else if (primary != Replica.NOBODY && tellPrimary) { // It may be no member of the undone child.
                    GroupHost.send(services.peers(), primary, id, new Message.Inquiry(term, 0, 0, false));
                }
                return true;
            }
        }
        return false;
    }

    /** A child's later era may only mean that it was forced, so any other counts. */
    private static boolean hasTakenBack(Group owner, int slot, long term) {
        long era = slot < owner.end() ? Eras.of(owner.replica.log().termAt(owner.appliedIndex())) : 0;
        return era > 0 && era != Eras.of(term);
    }
}

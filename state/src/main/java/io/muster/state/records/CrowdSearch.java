package io.muster.state.records;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the members of a list that can go with one whose call is running, and then records them as a {@link CallCrowd}. */
public final class CrowdSearch {
    private final CallList calls;
    private final Clients clients;

    /** Each member's row, once they are wanted. Some that have none here may have one by now. */
    private int[] rows = {};

    private boolean isFull;

    public CrowdSearch(CallList calls, Clients clients) {
        this.calls = calls;
        this.clients = clients;
    }

    /** Whether named workers' crowds may be found by their rows. */
    public boolean mayUseRows() {
        if (rows.length == 0 && !isFull) {
            isFull = !clients.joint.takesMore(calls.size());
            rows = isFull ? rows : clients.joint.rows.findAll(calls);
        }
        return !isFull;
    }

    /** Where the crowd ends that begins with this member, at the latest at the limit. It takes each client that the function gives. */
    public int endByClients(int first, int limit, IntFunction<@Nullable Client> clientIfNew) {
        for (int member = first; member < limit; member++) {
            Client client = member == first || calls.isLikeLast(member) ? clientIfNew.apply(member) : null;
            if (client == null) {
                return member;
            }
            int last = client.listedAt;
            if (last >= first && last < member && calls.clientKeyOf(last) == client.key && !isBehind(member, last)) {
                return member;
            }
            client.listedAt = member;
        }
        return limit;
    }

    /** The same for named workers, of which it takes those whose rows show their calls to be new. */
    public int endByRows(int first, int limit) {
        return endOfNew(first, Math.min(limit, first + JointChains.MOST_MEMBERS), true);
    }

    /** Whether rows show all the members to be new, in whatever order they run. */
    public boolean areAllNewByRows() {
        return endOfNew(0, calls.size(), false) == calls.size();
    }

    /** As {@link #endByRows}, once that is so. */
    public int endAmongNew(int first) {
        int limit = Math.min(calls.size(), first + JointChains.MOST_MEMBERS);
        int end = first + 1;
        while (end < limit && calls.isLikeLast(end)) {
            end++;
        }
        return end;
    }

    private int endOfNew(int first, int limit, boolean whileAlike) {
        if (calls.nameAt(first) == 0) {
            return first;
        }
        WorkerRows table = clients.joint.rows;

        int member = first;
        while (member < limit && (member == first || !whileAlike || calls.isLikeLast(member))) {
            long number = calls.sequenceOf(member);
            long turn = calls.turnOf(member);
            for (int stop = Math.min(limit, calls.endOfHeader(member)); member < stop; member++) {
                int row = rows[member] == WorkerRows.NONE ? makeRow(member) : rows[member];
                if (row == WorkerRows.NONE || !clients.joint.isNew(row, number, turn)) {
                    return member;
                }
                int last = table.swapMember(row, member);
                if (last >= first
                        && last < member
                        && rows[last] == row
                        && !(isBehind(member, last) && calls.floorOf(member) == calls.floorOf(last))) {
                    return member;
                }
            }
        }
        return member;
    }

    /** Whether a client made a call after an earlier one in the list, and while that was under way. It is then no copy of that. */
    private boolean isBehind(int member, int earlier) {
        return calls.sequenceOf(member) > calls.sequenceOf(earlier)
                && calls.floorOf(member) <= calls.sequenceOf(earlier);
    }

    private int makeRow(int member) {
        if (calls.nameAt(member) != 0 && clients.find(calls.moveTo(member)) instanceof NamedWorker worker) {
            rows[member] = worker.rowAmong(clients.joint);
        }
        return rows[member];
    }

    /** The record has the first member's result, and holds it once. */
    public CallCrowd recordEach(
            int first, int end, IntFunction<Client> clientOf, CallRecord record, MemberResults results) {
        CallCrowd crowd = new CallCrowd(end - first, null, clients.joint);
        record.addHolders(end - first - 1, clients.results);
        for (int member = first; member < end; member++) {
            results.giveTo(record, member - first);
            Client client = clientOf.apply(member);
            clients.heardFrom(client, calls.stampOf(member), calls.floorOf(member));
            record.sequence = calls.sequenceOf(member);
            record.fingerprint = calls.fingerprintOf(member);
            client.addRecord(record);
            clients.table.reweigh(client.key, client);
            crowd.clients[member - first] = client;
            crowd.sequences[member - first] = record.sequence;
            crowd.addAddresses(calls.originOf(member), calls.tagOf(member), 1);
        }
        return crowd;
    }

    /** The same for a crowd that was found by its rows. */
    public CallCrowd recordJointly(int first, int end, CallRecord record, MemberResults results) {
        clients.joint.asOfSnapshot();
        for (int member = first; member < end; member++) {
            heardFrom(rows[member], calls.floorOf(member));
        }
        JointRecord joint = new JointRecord(record.copy(), results, end - first);
        CallCrowd crowd = new CallCrowd(0, joint, clients.joint);
        int link = clients.joint.add(joint, rows[first]);
        for (int member = first; member < end; ) {
            long number = calls.sequenceOf(member);
            long fingerprint = calls.fingerprintOf(member);
            int stop = Math.min(end, calls.endOfHeader(member));
            crowd.addAddresses(calls.originOf(member), calls.tagOf(member), stop - member);
            for (; member < stop; member++) {
                clients.joint.join(link++, rows[member], number, fingerprint);
            }
        }
        return crowd;
    }

    private void heardFrom(int row, long floor) {
        WorkerRows table = clients.joint.rows;

        if (floor > table.floorOf(row)) {
            if (table.hasOwnRecords(row)) {
                clients.heardOfCheckpoint(clients.joint.workerOf(row), floor);
            } else {
                clients.joint.raiseFloor(row, floor);
            }
        }
    }
}

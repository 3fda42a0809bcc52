package io.muster.state;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records of the calls that a namespace's workers make in step, as they do a round's claim, arrival and read. They lie by
 * call and not by client, so that such a call touches two dense arrays and none of its client's scattered data.
 *
 * <p>This is only another place for a {@link PositionalClient}'s records. Each replica chooses it by itself, and images and
 * digests do not show it.
 */
final class CohortRecords {
    /** So many like calls in a row begin a cohort, or this part of the members if that is more. */
    private static final int LEAST_IN_A_ROW = 3;

    private static final int IN_A_ROW_PARTS = 256;

    /** A cohort is given back to its clients if, so many cohorts later, it has less than this part of the members. */
    private static final int TRIAL_COHORTS = 8;

    private static final int DENSE_PARTS = 8;

    /** The same once checkpoints have left less than this part, or dead workers would keep it all. */
    private static final int LEFT_PARTS = 64;

    final Members members = new Members();

    private final KeyTable<Client> clients;
    private final ResultPool results;
    private final Long2ObjectOpenHashMap<CohortRecord> bySequence = new Long2ObjectOpenHashMap<>(0);
    private final List<CohortRecord> all = new ArrayList<>(0);
    private final CallRecord scratch = new CallRecord();
    private long cohortBytes;
    private long lastSequence;
    private int inARow;

    CohortRecords(KeyTable<Client> clients, ResultPool results) {
        this.clients = clients;
        this.results = results;
    }

    long bytes() {
        return cohortBytes + members.bytes();
    }

    @Nullable
    CohortRecord withSequence(long sequence) {
        return all.isEmpty() ? null : bySequence.get(sequence);
    }

    /** The cohort whose call this is. */
    @Nullable
    CohortRecord of(Envelope call) {
        CohortRecord cohort = call.call().kind() == CallHeader.POSITIONAL ? withSequence(call.sequence()) : null;
        return cohort != null && cohort.fingerprint == call.fingerprint() ? cohort : null;
    }

    /** The call's member, if that has the call's floor and no record with its number; or {@link Members#NONE}. */
    int memberWithoutRecord(CohortRecord cohort, Envelope call) {
        int member = members.find(call);
        boolean without = member != Members.NONE
                && members.floor(member) == call.call().floor()
                && !cohort.has(member)
                && !(members.mayOwn(member, cohort.sequence)
                        && members.client(member).findRecord(cohort.sequence, scratch));
        return without ? member : Members.NONE;
    }

    void put(CohortRecord cohort, int member, CallRecord record) {
        long before = cohort.bytes();
        cohort.put(member, record);
        cohortBytes += cohort.bytes() - before;
    }

    /** A client has put a call in its own table. If many make that call, the next will go here. */
    void onOwnRecord(PositionalClient client, Envelope envelope) {
        inARow = envelope.sequence() == lastSequence ? inARow + 1 : 1;
        lastSequence = envelope.sequence();
        CallView call = envelope.call();
        if (inARow >= Math.max(LEAST_IN_A_ROW, members.size() / IN_A_ROW_PARTS) && withSequence(lastSequence) == null) {
            add(new CohortRecord(lastSequence, envelope.fingerprint(), call.floor(), members.size()));
        }
        if (!client.isMember() && of(envelope) != null) {
            client.join(this, members.add(client));
        }
    }

    /** The record is reused. */
    void forEachRecordOf(int member, Consumer<CallRecord> action) {
        CallRecord record = new CallRecord();
        for (CohortRecord cohort : all) {
            if (cohort.find(member, record)) {
                action.accept(record);
            }
        }
    }

    /** Frees all the member's records, as its floor rises to this. */
    void dropRecordsOf(int member, long floor) {
        for (int i = all.size() - 1; i >= 0; i--) {
            CohortRecord cohort = all.get(i);
            if (cohort.find(member, scratch)) {
                scratch.releaseResult(results);
                cohort.remove(member);
            }
            if (cohort.floor < floor && cohort.count() <= cohort.capacity() / LEFT_PARTS) {
                dissolve(i);
            }
        }
    }

    /** Gives every record back to its client. */
    void dissolveAll() {
        while (!all.isEmpty()) {
            dissolve(all.size() - 1);
        }
    }

    private void add(CohortRecord cohort) {
        int tried = all.size() - TRIAL_COHORTS;
        if (tried >= 0 && all.get(tried).count() <= members.size() / DENSE_PARTS) {
            dissolve(tried);
        }
        all.add(cohort);
        bySequence.put(cohort.sequence, cohort);
        cohortBytes += cohort.bytes();
    }

    private void dissolve(int place) {
        CohortRecord cohort = all.remove(place);
        bySequence.remove(cohort.sequence);
        cohortBytes -= cohort.bytes();
        for (int member = 0; cohort.count() > 0; member++) {
            if (cohort.find(member, scratch)) {
                cohort.remove(member);
                PositionalClient client = members.client(member);
                client.addRecord(scratch);
                clients.reweigh(client.key, client);
            }
        }
    }
}

package io.muster.state.apply;

import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.compat.OldWorkers;
import io.muster.state.core.NameBytes;
import io.muster.state.records.CallCrowd;
import io.muster.state.records.CallList;
import io.muster.state.records.CallRecord;
import io.muster.state.records.Client;
import io.muster.state.records.Clients;
import io.muster.state.records.CrowdSearch;
import io.muster.state.records.Envelope;
import io.muster.state.records.MemberResults;
import io.muster.state.table.Item;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Goes through the members of a list that are of one namespace. It finds their clients, and the crowd of the member in hand. */
final class ListedClients {
    private static final int FETCHED_TOGETHER = 64;

    /** A crowd that is found by its rows needs none of its clients, so they are fetched only once so many members have gone alone. */
    private static final int ALONE_BEFORE_FETCHING = 2;

    private final CallList calls;
    private final Clients clients;
    private final Prefetcher prefetcher;
    private final CrowdSearch search;
    private @Nullable Item[] guesses = {};
    private int fetched;
    private int wentAlone;

    // The member in hand, and where its crowd ends.
    private int inHand;
    private int end;
    private boolean isJoint;

    ListedClients(CallList calls, Clients clients, Prefetcher prefetcher) {
        this.calls = calls;
        this.clients = clients;
        this.prefetcher = prefetcher;
        search = new CrowdSearch(calls, clients);
    }

    /** As {@link Clients#find}, for the member that has this place in the list. */
    @Nullable
    Client find(int place, Envelope member) {
        if (place >= fetched) {
            fetch(place);
        }
        CallView call = member.call();
        Client found = guesses[place] instanceof Client guess
                        && call.kind() != CallHeader.STEP
                        && NameBytes.equal(
                                guess.name,
                                call.bytes(),
                                call.client().offset(),
                                call.client().length())
                ? guess
                : clients.find(member);
        guesses[place] = found;
        return found;
    }

    /** The same, and that member is then in hand. */
    @Nullable
    Client take(int place, Envelope member) {
        inHand = place;
        end = place + 1;
        return wentAlone++ < ALONE_BEFORE_FETCHING && place >= fetched ? clients.find(member) : find(place, member);
    }

    /** The place after the member in hand, or after its crowd. */
    int next() {
        return end;
    }

    /** How many members, from the one in hand on and up to a limit, are new and may be one crowd. It changes nothing that is replicated. */
    int countAlike(long most, BiPredicate<Client, Envelope> isNew) {
        CallView call = calls.moveTo(inHand).call();
        if (end == calls.size() || !calls.isLikeLast(end) || call.waitLimitMillis() == 0) {
            return 1;
        }
        int limit = inHand + (int) Math.min(calls.size() - inHand, most);
        isJoint = mayUseRows(call);
        int found = isJoint
                ? search.endByRows(inHand, limit)
                : search.endByClients(inHand, limit, place -> {
                    Envelope member = calls.moveTo(place);
                    Client other = find(place, member);
                    return other != null && isNew.test(other, member) ? other : null;
                });
        calls.moveTo(inHand);
        return Math.max(1, found - inHand);
    }

    /** Whether their rows show a total's members all to be new. If not, they may still be. */
    boolean areAllNewByRows() {
        isJoint = mayUseRows(calls.moveTo(0).call()) && search.areAllNewByRows();
        return isJoint;
    }

    private boolean mayUseRows(CallView call) {
        return call.kind() == CallHeader.NUMBERED && !OldWorkers.mayBeAmong(clients) && search.mayUseRows();
    }

    /** Takes a member of a total in hand, once all are known to be new. Returns the size of its crowd, or 0 if its client was not found. */
    int takeCrowdOfTotal(int place) {
        inHand = place;
        return (isJoint
                        ? search.endAmongNew(place)
                        : search.endByClients(place, calls.size(), each -> (Client) guesses[each]))
                - place;
    }

    /** Records those that were counted, as {@link CrowdSearch#recordEach} does. */
    CallCrowd recordAlike(int size, CallRecord record, MemberResults results) {
        end = inHand + size;
        wentAlone = 0;
        return isJoint
                ? search.recordJointly(inHand, end, record, results)
                : search.recordEach(
                        inHand, end, place -> (Client) Objects.requireNonNull(guesses[place]), record, results);
    }

    private void fetch(int from) {
        long[] keys = new long[Math.min(FETCHED_TOGETHER, calls.size() - from)];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = calls.clientKeyOf(from + i);
        }
        guesses = guesses.length == 0 ? new Item[calls.size()] : guesses;
        System.arraycopy(prefetcher.fetchClients(clients.table, keys), 0, guesses, from, keys.length);
        fetched = from + keys.length;
    }
}

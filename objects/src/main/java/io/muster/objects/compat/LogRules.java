package io.muster.objects.compat;

import static io.muster.protocol.Invariants.invariant;

import io.muster.objects.values.Footprint;
import io.muster.objects.vectors.Sums;
import io.muster.protocol.LeaseCalls;
import java.util.Arrays;

/**
 * Every way in which a call's effect depends on the release that logged it. An upgrade cannot rewrite old entries, since
 * only a majority knows which of them are committed. So they are applied like any others, and must then do just what
 * they did, down to the room that they took.
 *
 * <p>Releases 0.2.0 and 0.3.0 replayed some older entries wrongly, and then logged their own on top of that state. In a
 * folder that they ran on, those entries must go on doing what they did there.
 */
public enum LogRules implements SinceVersion7, SinceVersion8 {
    /** Release 0.1.0. */
    VERSION_1(1, 1),
    VERSION_1_REPLAYED_BY_2(1, 2),
    VERSION_1_REPLAYED_BY_3(1, 3),
    /** Release 0.2.0. */
    VERSION_2(2, 2),
    VERSION_2_REPLAYED_BY_3(2, 3),
    /** Release 0.3.0. */
    VERSION_3(3, 3),
    /** Release 0.4.0. */
    VERSION_4(4, 4),
    /** Release 0.5.0. */
    VERSION_5(5, 5),
    /** Release 0.6.0. Unlike the older rules, these and the next also serve, until the cluster is raised. */
    VERSION_6(6, 6),
    /** Release 0.7.0. */
    VERSION_7(7, 7),
    CURRENT(8, 8);

    private final int version;

    /** The version of the last release before this one that applied the entry, or of this one for its own. */
    private final int lastRunBy;

    LogRules(int version, int lastRunBy) {
        this.version = version;
        this.lastRunBy = lastRunBy;
    }

    public static LogRules of(int version, int lastRunBy) {
        if (version >= VERSION_6.version) {
            return served(version);
        }
        int runBy = mayHaveReplayedWrongly(lastRunBy) ? Math.max(version, lastRunBy) : version;
        return Arrays.stream(values())
                .filter(rules -> rules.version == version && rules.lastRunBy == runBy)
                .findFirst()
                .orElseThrow();
    }

    /** The rules of a group or a cluster that is at this version. */
    public static LogRules served(int version) {
        invariant(
                version >= VERSION_6.version && version <= CURRENT.version,
                "the version is served",
                version,
                CURRENT.version);
        return version == CURRENT.version ? CURRENT : version == VERSION_7.version ? VERSION_7 : VERSION_6;
    }

    /** Whether the release of this format can have left replicas different, by where their snapshots lay at its upgrade. */
    public static boolean mayHaveReplayedWrongly(int format) {
        return format == VERSION_2.version || format == VERSION_3.version;
    }

    @Override
    public int version() {
        return version;
    }

    public boolean isOnlyReplayed() {
        return !isSince(VERSION_6.version);
    }

    private boolean isSince(int first) {
        return version >= first;
    }

    /** For what changed in that version, and which its release also did to older entries. */
    private boolean wasRunBy(int first) {
        return lastRunBy >= first;
    }

    public Sums sums() {
        return switch (version) {
            case 1 -> OldSums.VERSION_1;
            case 2 -> OldSums.KEYS_OF_VERSION_2;
            case 3, 4 -> OldSums.VERSION_3;
            default -> Sums.PACKED;
        };
    }

    public Sums sumsOfRounds() {
        return isSince(3) ? sums() : OldSums.ROUNDS_OF_VERSION_2;
    }

    public boolean lacksMethod(String type, String method) {
        return isOnlyReplayed() && OldMethods.cameAfter(lastRunBy, type, method);
    }

    public boolean refusesType(String name) {
        return !wasRunBy(2) && lacksType(name);
    }

    public boolean hasFormat2Tasks() {
        return lastRunBy == 2;
    }

    // Since version 2.

    /** Before, an entry said only whether a node was full, and its calls shared a fixed budget. */
    public boolean countsRoom() {
        return isSince(2);
    }

    /** Before, a barrier's first arrival fixed its count for good, and a party never left. */
    public boolean letsPartiesChange() {
        return isSince(2);
    }

    /** Whether an object's numbers begin above those of the objects that were deleted. */
    public boolean retiresNumbers() {
        return isSince(2);
    }

    public boolean hasQuotas() {
        return isSince(2);
    }

    public boolean remembersDroppedNames() {
        return isSince(2);
    }

    /** A deployed type that took a name before it was built in keeps it, and hides the built-in type. */
    public boolean lacksType(String name) {
        return (!isSince(2) && (name.equals("tasks") || name.equals("allreduce")))
                || (!hasCallsOfRuns() && name.equals(LeaseCalls.RUN_CALLS));
    }

    // Since version 3.

    /** Whether merges of short values take the quick way, which reserves other amounts. */
    public boolean hasShortMerges() {
        return isSince(3);
    }

    /** Whether an allreduce can tell a party's repeat from another contribution. */
    public boolean hasFingerprints() {
        return isSince(3);
    }

    /** Before, a bad contribution to an allreduce was only refused, and the other parties went on waiting. */
    public boolean failsRounds() {
        return isSince(3);
    }

    /** Before, an allreduce refused a contribution that overflowed, even if the round's total would have fitted. */
    public boolean letsSumsWrap() {
        return isSince(3);
    }

    public boolean hasStaging() {
        return wasRunBy(3);
    }

    /** Before, {@link OldSizeLimits} held. */
    public boolean takesLargeValues() {
        return isSince(3);
    }

    public boolean tellsObjectsTheirRoom() {
        return isSince(3);
    }

    // Since version 4.

    /** Before, only reads checked their results against the room, Redis's scripts checked nothing, and there was no backstop. */
    public boolean admitsEveryCall() {
        return isSince(4);
    }

    /** Before, the room of an entry was the heap's alone. */
    public boolean takesSlightCallsOnLowDisks() {
        return isSince(4);
    }

    /** Before, an unnamed client's freeing calls and withdrawals were recorded however full a node was. */
    public boolean boundsEveryRecord() {
        return isSince(4);
    }

    /** Before, a semaphore's {@code release} needed as much room as any call. */
    public boolean releasesOnFullNodes() {
        return isSince(4);
    }

    /** Before, an unnamed client's {@code take} could begin to wait however full a node was. */
    public boolean needsRoomToWait() {
        return isSince(4);
    }

    /** About the most heap that so much data takes. Before, even the largest array was taken to waste its own size. */
    public long footprint(long payloadBytes) {
        return isSince(4) ? Footprint.onAnyHeap(payloadBytes) : Footprint.atMost(payloadBytes);
    }

    /** Before, a node guessed the room for a task's write, which could then take more, or fail for lack of it. */
    public boolean forecastsStagedWrites() {
        return isSince(4);
    }

    /** Before, a task's write began while its call of a deployed type was still waiting to run. */
    public boolean ordersStagedWrites() {
        return isSince(4);
    }

    /** Before, a set kept a worker's unused pieces while it had any lease, and let one lapse that it had yet to hear of. */
    public boolean tiesLeasesToAttempts() {
        return isSince(4);
    }

    /** Before, a Redis command that replaces a value and returns it did so even if the reply was too long to give. */
    public boolean keepsValuesTooLongToReturn() {
        return isSince(4);
    }

    /** Before, {@code HKEYS} read a hash's values too, and failed if they were long. */
    public boolean listsFieldsAlone() {
        return isSince(4);
    }

    /** Before, a malformed contribution failed no round, and neither did a refusal on a full node that had no object to tell. */
    public boolean failsRoundsOnEveryRefusal() {
        return isSince(4);
    }

    /** Before, a Redis pipeline judged an object by its heap, which differs between replicas. */
    public boolean holdsByDataBytes() {
        return isSince(4);
    }

    /** Before, a map that was past its limit refused even what added nothing, unless a replica could merge in place. */
    public boolean refusesOnlyGrowthOfFullMaps() {
        return isSince(4);
    }

    /** Before, a barrier forgot all departed parties at once, and took their word for the rounds before that. */
    public boolean keepsLatestDeparted() {
        return isSince(4);
    }

    /** Before, a group's clock ran while it was restored, and it opened though a batch had failed. */
    public boolean guardsRestores() {
        return isSince(4);
    }

    /** Before, an exception in an object's code left no trace but its call's result, so no replica could ask about it. */
    public boolean countsFaults() {
        return isSince(4);
    }

    /** Before, a record did not say whether it was of a read, and a broken chain left gaps in its client's counts. */
    public boolean marksRecords() {
        return isSince(4);
    }

    /** Before, a restore into fewer groups kept a worker's records from before its last checkpoint. */
    public boolean restoresOnlyRecordsSinceCheckpoints() {
        return isSince(4);
    }

    /** Before, a semaphore did not know who held its leases. */
    public boolean knowsHolders() {
        return isSince(4);
    }

    /** Before, a wait lapsed only by time, also if its connection had been seen to end. */
    public boolean lapsesWaitsOnRequest() {
        return isSince(4);
    }

    /** Before, a lapse left a deployed call that had yet to be tried to end as at its wait limit. */
    public boolean lapsesOnlyKnownWaits() {
        return isSince(4);
    }

    /** Before, only the limit of a wait's first copy counted. */
    public boolean heedsLimitsOfCopies() {
        return isSince(4);
    }

    /** Before, a withdrawal bound nothing once another run had replaced its record. */
    public boolean keepsReplacedWithdrawals() {
        return isSince(4);
    }

    /** Before, withdrawing a call that had never run counted as going past its position. */
    public boolean tellsWithdrawalsFromChanges() {
        return isSince(4);
    }

    /** Before, the end of any other wait cut short the time for which a lapsed wait's client is remembered. */
    public boolean keepsLapsedClients() {
        return isSince(4);
    }

    /** Before, deleting an absent checkpoint, by which a node claims a delete's step key, had less room than saving one. */
    public boolean keepsRoomForClaimsOfDeletes() {
        return isSince(4);
    }

    /** Before, a drain could not say which members its check of memory had counted on. */
    public boolean checksRosterOfDrains() {
        return isSince(4);
    }

    /** Before, {@code $range} had no method for that. */
    public boolean alignsNumbers() {
        return isSince(4);
    }

    /** Before, a restart could change the numbers by which later entries name tickets and waiters. */
    public boolean hasExactNumbers() {
        return isSince(4);
    }

    /** Before, a deploy that another had overtaken was dropped without a word. */
    public boolean refusesOvertakenDeploys() {
        return isSince(4);
    }

    /** Before, the waiters on a value got the first that a Redis transaction wrote, though no read could see that. */
    public boolean wakesAfterTransactions() {
        return isSince(4);
    }

    /** Before, a Redis increment turned a double into text if the sum had more digits than a double. */
    public boolean keepsDoublesWhenAdding() {
        return isSince(4);
    }

    // Since version 5.

    /** Before, a set had no job or tracebacks, and failed attempts aborted it for good. */
    public boolean reopensSets() {
        return isSince(5);
    }

    /** Before, a set of tasks had no waves, and its time ran on after its end. */
    public boolean hasWaves() {
        return isSince(5);
    }

    /** Before, the directory kept nothing of a dropped namespace but its name. */
    public boolean keepsRunHistories() {
        return isSince(5);
    }

    /** Before, a total held every element. One that was staged then may be applied now. */
    public boolean packsTotals() {
        return isSince(5);
    }

    /** Before, a task's merge of the wrong shape was staged, and refused only when it was made. */
    public boolean checksStagedShapes() {
        return isSince(5);
    }

    /** Before, no namespace could be marked as gone back in time. */
    public boolean hasEras() {
        return isSince(5);
    }

    /** Before, a named client's calls were known by their positions, and any run of it could make a new one. */
    public boolean hasTurns() {
        return isSince(5);
    }

    /** Before, a take removed its item at once, and a lease on permits began only with its grant. */
    public boolean hasLeases() {
        return isSince(5);
    }

    // Since version 6. Later switches are in SinceVersion7 and SinceVersion8.

    /** Before, an overfull node refused to renew or release a lease on tasks, whose lapse then counted as a failure. */
    public boolean keepsTaskLeasesWhenOverfull() {
        return isSince(6);
    }

    /** Before, contributions that version 3 had combined and staged were taken for a map's merges. */
    public boolean packsOldContributions() {
        return isSince(6);
    }

    /** Before, a set knew its workers' job by 32 bits of its digest. */
    public boolean knowsWholeJobs() {
        return isSince(6);
    }

    /** Before, staging compared only some new keys' shapes, for a while, and none in a slot where a key was set. */
    public boolean checksShapesByKey() {
        return isSince(6);
    }

    /** Before, a restore opened a namespace that had gone back in time, and a group forgot that it had reopened one. */
    public boolean keepsVerdictsOfGoingBack() {
        return isSince(6);
    }

    /** Before, a delete ended every call of a deployed object, even one that had yet to be tried. */
    public boolean deletesEndOnlyWaits() {
        return isSince(6);
    }

    /** Before, a queue or semaphore could not tell a lease that had ended from one whose object had been deleted. */
    public boolean knowsDeletedLeases() {
        return isSince(6);
    }

    /** Before, a worker whose task a wave had reserved was told to stop renewing, though its finish could still win. */
    public boolean keepsFinishersRenewing() {
        return isSince(6);
    }

    /** Before, a group's clock ran during a backup's pause, which keeps renewals out. */
    public boolean stopsClockInPauses() {
        return isSince(6);
    }

    /** Before, a semaphore's leases took no room, and so passed any quota. */
    public boolean chargesPermitLeases() {
        return isSince(6);
    }

    /** Before, a queue lent out any number of items however far their leases took its namespace past its quota. */
    public boolean holdsLoansToQuotas() {
        return isSince(6);
    }

    /** Before, a request that a queue had no room to lend to was put off even with no time left to wait. */
    public boolean refusesOverdueLoans() {
        return isSince(6);
    }

    /** Before, the named parties of latches and barriers took no room either. */
    public boolean chargesParties() {
        return isSince(6);
    }

    /** Before, a checkpoint of release 0.1.0 was taken to cover none of its worker's calls. */
    public boolean heedsCheckpointsOfFirstRelease() {
        return isSince(6);
    }

    /** Before, a run could replace another's checkpoint at the same number if it had saved as many there. */
    public boolean replacesOnlyKnownCheckpoints() {
        return isSince(6);
    }

    /** Before, no checkpoint freed the records of calls whose numbers their user chose. */
    public boolean freesChosenNumbers() {
        return isSince(6);
    }

    /** Before, an old worker could run again if a restore had kept its refusal only as a floor above its checkpoint's. */
    public boolean heedsOldWorkersFloors() {
        return isSince(6);
    }

    /** Version 5 alone ignored a min or max that gave no element, if it met a short vector of longs that had been merged into. */
    public boolean dropsExtremesOfZeros() {
        return this == VERSION_5;
    }

    /** Before, an unnamed client's wait kept all its later results, whatever its receipts said and even once it had gone. */
    public boolean freesResultsBesideWaits() {
        return isSince(6);
    }

    /** Before, a round took room for a carry at every element once any might have wrapped, in any order of its calls. */
    public boolean keepsOnlyTrueCarries() {
        return isSince(6);
    }

    /** Before, a round's total was free, even if it was longer than all that had been contributed. */
    public boolean chargesGrowthOfTotals() {
        return isSince(6);
    }

    /** Before, an allreduce added integers of 8 or 16 bits that their sender had not widened, and cut the total to that width. */
    public boolean refusesNarrowSumsOfRounds() {
        return isSince(6);
    }

    /** Before, an allreduce forgot totals for a refused long call's lack of room, and a failed round counted among the two kept. */
    public boolean keepsTotalsThroughFailures() {
        return isSince(6);
    }

    /** Before, every round needed free room to send its total, even beside a kept one as long. */
    public boolean trustsKeptTotals() {
        return isSince(6);
    }

    /** Before, a group heard of a quota only once it had been passed. */
    public boolean knowsRoomOfQuotas() {
        return isSince(6);
    }
}

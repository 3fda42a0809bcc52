package io.muster.state.apply;

import io.muster.objects.compat.LogRules;
import io.muster.objects.core.LiveObject;
import io.muster.protocol.CallView;
import io.muster.state.api.AbandonedBatch;
import io.muster.state.api.HotObject;
import io.muster.state.api.Reminder;
import io.muster.state.api.ResultHolder;
import io.muster.state.api.RoundSummary;
import io.muster.state.api.SlowRound;
import io.muster.state.api.StateView;
import io.muster.state.compat.DroppedMergeSurvey;
import io.muster.state.compat.OldWorkerSurvey;
import io.muster.state.compat.evidence.HalfDoneWorkers;
import io.muster.state.core.GroupClocks;
import io.muster.state.namespace.EndedRounds;
import io.muster.state.namespace.GroupNamespaces;
import io.muster.state.namespace.Intent;
import io.muster.state.namespace.NamespaceState;
import io.muster.state.namespace.RoundTimes;
import io.muster.state.namespace.StoredObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Answers a node's questions from the parts of a {@link StateMachine}. */
record StateReport(
        GroupNamespaces namespaces,
        Gate gate,
        RoomAccount account,
        Floors floors,
        Staging staging,
        HotSampler sampler,
        EndedRounds endedRounds,
        WholeReads wholeReads)
        implements StateView {
    @Override
    public long millisUntilDue() {
        if (gate.isClosed()) {
            return gate.millisUntilDue(namespaces.clocks.now);
        }
        NamespaceState due = namespaces.nextDue();
        return due == null ? Long.MAX_VALUE : Math.max(0, due.scheduledAt - namespaces.clocks.now);
    }

    @Override
    public long millisUntilAlarm() {
        if (gate.isClosed()) {
            return millisUntilDue();
        }
        long earliest = GroupClocks.NEVER;
        for (NamespaceState space : namespaces.all()) {
            earliest = Math.min(earliest, space.nextAlarmAt());
        }
        return earliest == GroupClocks.NEVER ? Long.MAX_VALUE : Math.max(0, earliest - namespaces.clocks.now);
    }

    @Override
    public List<ResultHolder> nextHolders(boolean everywhere, LongPredicate hasQuota) {
        return floors.nextHolders(everywhere, hasQuota);
    }

    @Override
    public List<AbandonedBatch> abandonedBatches() {
        return gate.isClosed() ? List.of() : staging.abandonedBatches();
    }

    @Override
    public List<Reminder> reminders() {
        List<Reminder> due = new ArrayList<>();
        for (NamespaceState space : namespaces.all()) {
            for (Intent intent : space.room.intents()) {
                if (intent.isOverdue() && !space.sealed && !gate.isClosed()) {
                    due.add(new Reminder(space.generation, intent.reminder));
                }
            }
        }
        return due;
    }

    @Override
    public @Nullable BitSet countedParties(long namespace, long objectKey, long round, int termsHash) {
        if (namespaces.refusal(namespace) != null) {
            return null;
        }
        NamespaceState space = namespaces.find(namespace);
        if (space == null || !(space.objects.guess(objectKey) instanceof StoredObject object)) {
            return new BitSet();
        }
        return object.live instanceof LiveObject.Collective collective
                ? collective.countedParties(round, termsHash)
                : null;
    }

    @Override
    public boolean isPausedFor(long backup) {
        return gate.isPausedFor(backup);
    }

    @Override
    public boolean isRestoring() {
        return gate.isRestoring();
    }

    @Override
    public long faults() {
        return namespaces.clocks.faults;
    }

    @Override
    public boolean restsOnEstimate() {
        return namespaces.clocks.oldNumbers.restsOnEstimate();
    }

    @Override
    public void surveyOldWorkers(HalfDoneWorkers workers) {
        namespaces
                .all()
                .forEach(space -> OldWorkerSurvey.of(
                        space, name -> floors.savedFloor(space.generation, name, LogRules.CURRENT), workers));
    }

    @Override
    public int version() {
        return namespaces.clocks.version;
    }

    @Override
    public List<String> keysInDoubt() {
        return DroppedMergeSurvey.of(namespaces);
    }

    @Override
    public boolean hasContestedKey() {
        return DroppedMergeSurvey.findsContest(namespaces);
    }

    @Override
    public long bytes() {
        return namespaces.bytes() + gate.fragmentBytes();
    }

    @Override
    public long keptTotalsBytes() {
        return namespaces.keptTotalsBytes();
    }

    @Override
    public long workOfWholeReads(CallView call) {
        return wholeReads.workOf(call);
    }

    @Override
    public long mostWorkOfWholeReads(CallView call, long stateBytes) {
        return wholeReads.mostWorkOf(call, stateBytes);
    }

    @Override
    public Charges charges() {
        return new Charges(namespaces.clocks.charged, account.putOffBytes());
    }

    @Override
    public long bytesCopiedBySplit() {
        return namespaces.all().stream()
                .mapToLong(NamespaceState::bytesCopiedBySplit)
                .sum();
    }

    @Override
    public long objectCount() {
        return namespaces.objectCount();
    }

    @Override
    public long waiterCount() {
        return namespaces.waiterCount();
    }

    @Override
    public List<HotObject> takeHottest() {
        return sampler.take();
    }

    @Override
    public List<RoundSummary> takeRounds() {
        return RoundTimes.take(namespaces);
    }

    @Override
    public List<SlowRound> takeSlowRounds() {
        return endedRounds.take();
    }

    @Override
    public void noteLateAnswer(long clusterTime) {
        namespaces.clocks.lateAnswerAt = clusterTime;
    }
}

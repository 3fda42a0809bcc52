package io.muster.ext.redis.compat;

import io.muster.objects.map.LiveMap;
import io.muster.state.compat.evidence.HoldEvidence;
import io.muster.state.compat.evidence.OldNumbers;
import io.muster.state.namespace.StoredObject;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Release 0.3.0 let a wave hold a slot by what its objects took on the heap, which a replay can only estimate. */
public record OldEstimates(HoldEvidence evidence, int mostShownBytes) {
    /** Whether the hold was granted, given whether objects of some sizes fit. Any doubt is noted under the slot's id. */
    public boolean grant(Predicate<ToLongFunction<StoredObject>> fit, OldNumbers numbers, long slotId) {
        if (fit.test(OldEstimates::least) && !fit.test(OldEstimates::most)) {
            numbers.noteEstimate();
            if (evidence != HoldEvidence.GRANTED && evidence != HoldEvidence.REFUSED) {
                numbers.noteGuess(slotId);
            }
        }
        return evidence == HoldEvidence.GRANTED || fit.test(this::likeliest);
    }

    /**
     * A map's heap depended on its history. Where the log leaves a doubt, this errs on the large side, since a lock
     * that never was would put off calls that were confirmed.
     */
    private long likeliest(StoredObject object) {
        if (object.bytes() > mostShownBytes || !(object.live instanceof LiveMap map)) {
            return object.bytes();
        }
        long bytes = object.bytes() + map.bytesMoreIfMerged();
        return switch (evidence) {
            case REFUSED -> Long.MAX_VALUE;
            case UNENDED -> map.hasLayeredSum() ? 4 * bytes : bytes;
            case NONE, GIVEN_UP, GRANTED -> bytes;
        };
    }

    private static long least(StoredObject object) {
        return object.live instanceof LiveMap map ? Math.min(object.bytes(), map.dataBytes()) / 2 : object.bytes();
    }

    /** A sum's layers can cancel, and so be gone once it has been saved. Other values change by a few bytes each. */
    private static long most(StoredObject object) {
        if (!(object.live instanceof LiveMap map)) {
            return object.bytes();
        }
        long more = map.bytesMoreIfMerged();
        return (more > 0 || map.hasLayeredSum() ? 4 : 2) * (object.bytes() + more);
    }
}

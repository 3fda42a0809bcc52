package io.muster.state.compat;

import io.muster.objects.compat.OldArrays;
import io.muster.protocol.CallHeader;
import io.muster.protocol.CallView;
import io.muster.state.core.Hashes;

/** Lets a step or a chosen number from before release 0.5.0 be repeated by a client that packs its arrays. */
public final class OldFingerprints {
    private OldFingerprints() {}

    public static boolean match(CallView call, long recorded) {
        if (call.kind() != CallHeader.STEP && call.kind() != CallHeader.NAMED) {
            return false;
        }
        Hashes.InParts old = new Hashes.InParts();
        old.add(call.bytes(), call.operationOffset(), call.argumentsOffset() - call.operationOffset());
        return OldArrays.spell(call.bytes(), call.argumentsOffset(), call.end(), old::add)
                && (recorded == old.ofMany() || recorded == old.of());
    }
}

package io.muster.state.records;

import java.util.function.IntFunction;

/** How the results of a crowd's members differ. */
public interface MemberResults {
    MemberResults EQUAL = (_, _) -> {};

    /** Gives a member's result to a record that has another member's. */
    void giveTo(CallRecord record, int member);

    /** Each number is a step more than the one before. */
    static MemberResults from(long first, long step) {
        return (record, member) -> record.value = first + member * step;
    }

    /** None may be longer than {@link CallRecord#MAX_PACKED}. */
    static MemberResults of(IntFunction<byte[]> results) {
        return (record, member) -> record.setPacked(results.apply(member));
    }
}

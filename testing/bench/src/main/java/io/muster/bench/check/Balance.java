package io.muster.bench.check;

import io.muster.bench.measure.Summary;

/**
 * Writes made against writes found in the store at the end, by count and by a sum of hashes. The balances of a fleet's
 * parts add up, which is how answers are checked across machines.
 */
public record Balance(long sent, long acknowledged, long acknowledgedHash, long found, long foundHash) {
    public void addTo(Summary summary, String ledger) {
        summary.add(ledger + " sent", sent);
        summary.add(ledger + " acknowledged", acknowledged);
        summary.add(ledger + " found", found);
        summary.add(ledger + " hash difference", acknowledgedHash - foundHash);
    }

    /** A write with an unknown outcome may count once or not at all, and leaves the hashes saying nothing. */
    public static void check(Summary fleet, String ledger, Findings findings) {
        long sent = fleet.sum(ledger + " sent");
        long acknowledged = fleet.sum(ledger + " acknowledged");
        long found = fleet.sum(ledger + " found");
        if (found < acknowledged || found > sent) {
            findings.violation("%s and the like hold %d writes, but %d were sent and %d acknowledged"
                    .formatted(ledger, found, sent, acknowledged));
        } else if (sent == acknowledged && fleet.sum(ledger + " hash difference") != 0) {
            findings.violation(ledger + " and the like do not add up: a value was repeated, skipped or altered");
        }
    }
}

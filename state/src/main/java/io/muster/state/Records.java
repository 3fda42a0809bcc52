package io.muster.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client's records in sequence order. Pages keep the cost of a call small however many records are kept and in
 * whatever order they come. Nearly every client has only its newest page.
 */
final class Records {
    private RecordPage newest = new RecordPage();

    /** Null rather than empty. While there are older pages, no page is empty. */
    private @Nullable List<RecordPage> older;

    private long size;

    long size() {
        return size;
    }

    long touch(int depth) {
        return depth == 0 ? size : depth == 1 ? newest.size() : newest.touch(depth - 2);
    }

    /** Copies the record out, if there is one. */
    boolean find(long sequence, CallRecord found) {
        RecordPage page = page(pageIndexOf(sequence));
        int index = page.indexOf(sequence);
        if (index >= 0) {
            page.read(index, found);
        }
        return index >= 0;
    }

    void replace(CallRecord record) {
        RecordPage page = page(pageIndexOf(record.sequence));
        page.write(page.indexOf(record.sequence), record);
    }

    /** Adds a record whose sequence number is new. */
    void add(CallRecord record) {
        int pageIndex = pageIndexOf(record.sequence);
        RecordPage page = page(pageIndex);
        int index = ~page.indexOf(record.sequence);
        if (!page.makeRoom()) {
            // Calls that come in order leave full pages behind them.
            int cut = page == newest && index == page.size() ? index : page.size() / 2;
            RecordPage upper = page.splitOff(cut);
            insertAfter(pageIndex, upper);
            if (index >= cut) {
                page = upper;
                index -= cut;
                upper.makeRoom();
            }
        }
        page.insert(index, record);
        size++;
    }

    void dropBelow(long floor, ResultPool pool) {
        if (older != null) {
            for (int emptied = 0; emptied < older.size(); emptied++) {
                RecordPage page = older.get(emptied);
                size -= page.dropBelow(floor, pool);
                if (page.size() > 0) {
                    if (emptied > 0) {
                        older.subList(0, emptied).clear();
                    }
                    return;
                }
            }
            older = null;
        }
        size -= newest.dropBelow(floor, pool);
    }

    List<RecordPage> pages() {
        List<RecordPage> pages = older == null ? new ArrayList<>(1) : new ArrayList<>(older);
        pages.add(newest);
        return pages;
    }

    private void insertAfter(int pageIndex, RecordPage page) {
        if (older == null) {
            older = new ArrayList<>();
        }
        if (pageIndex == older.size()) {
            older.add(newest);
            newest = page;
        } else {
            older.add(pageIndex + 1, page);
        }
    }

    private RecordPage page(int pageIndex) {
        return older == null || pageIndex == older.size() ? newest : older.get(pageIndex);
    }

    /** The last page that starts at or below the number, or else the first. */
    private int pageIndexOf(long sequence) {
        if (older == null) {
            return 0;
        }
        if (sequence >= newest.sequence(0)) {
            return older.size();
        }
        int low = 0;
        int high = older.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (older.get(middle).sequence(0) <= sequence) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}

package io.muster.node.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.muster.protocol.ByteReader;
import io.muster.protocol.Values;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplyBatchTest {
    @Test
    void aRangeIsReadAsTheRepliesThatItStandsFor() {
        ReplyBatch ranges = new ReplyBatch();
        ReplyBatch oneByOne = new ReplyBatch();
        byte[] result = Values.result("x".repeat(200));
        ranges.add(7, 300, result);
        ranges.addNumbers(1000, 300, Long.MAX_VALUE, -3);
        LongStream.range(0, 300).forEach(i -> oneByOne.add(7 + i, result));
        LongStream.range(0, 300).forEach(i -> oneByOne.add(1000 + i, Long.MAX_VALUE - 3 * i));

        assertThat(read(ranges)).hasSize(600).isEqualTo(read(oneByOne));
        assertThat(ranges.bytes().size()).isLessThan(250);
    }

    @Test
    void consecutiveTagsAreJoined() {
        TagRanges tags = new TagRanges();
        tags.add(5, 1);
        tags.add(6, 3);
        tags.add(4, 1);
        List<String> read = new ArrayList<>();
        TagRanges.forEach(tags.bytes(), (first, count) -> read.add(first + "+" + count));
        assertThat(read).containsExactly("5+4", "4+1");
    }

    private static List<String> read(ReplyBatch batch) {
        List<String> replies = new ArrayList<>();
        ReplyBatch.Reader reader = new ReplyBatch.Reader() {
            @Override
            public void onReply(long tag, byte[] bytes, int offset, int length) {
                replies.add(tag + ":" + HexFormat.of().formatHex(bytes, offset, offset + length));
            }

            @Override
            public void onSource(ByteReader range, long index) {
                throw new AssertionError("no source was written");
            }
        };
        for (ByteReader in = new ByteReader(batch.bytes().toArray()); in.hasMore(); ) {
            ReplyBatch.readNext(in, reader);
        }
        return replies;
    }
}

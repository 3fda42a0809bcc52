# A compressed shard that was cut short trained on its first rows

**Found by** the tester of clients and connectors, in the case `u-clients-cut-zstd-shard-trains-on-part`.

**How it showed.** Six of eight cuts of a `.csv.zst` were accepted, with an R² down to -1.19. A `.bz2` or `.xz` whose later stream was spoiled near its start trained on the streams before it.

**Cause.** fsspec's reader for zstd ends quietly within a frame. Python's `BZ2File` and `LZMAFile` take a stream that fails at its first read for trailing garbage.

**Fix.** PyArrow unpacks zstd, and refuses both faults. Each stream of bzip2 or xz is unpacked in turn and must reach its end, which holds that shard's text in memory
while it is parsed. PyArrow has no xz. It was tried for bzip2, but the tester of this fix found that it refuses an empty stream inside a file (`v-runs-valid-bzip2-shard-is-refused`), which the test now has. A decompressor's complaint now names the shard.

**Test.** `test_a_compressed_shard_is_read_whole_or_refused` fails without the fix for all four formats: bzip2 and xz are accepted, gzip's error names no file, and zstd needed another package.

# A sparse contribution that wrapped made four copies of its round

**Found by** a review of the code for the causes of the other crashes.

**How it showed.** In a heap of 72 MiB, two contributions of one element each to a sum of 18 MB ran out of memory.

**Cause.** To count the wraps, the sum was encoded and decoded both before and after the addition, with no room reserved for that, in `OpenSum`.

**Fix.** The elements are compared in place with a snapshot that shares unchanged chunks, and room for what is copied must be free.

**Cost.** None.

**Tests.** `WorkingCopiesTest`.

# Notes of released items outlived a resume

**Found by** the independent test of named workers, as `standby-turns-on-release-notes` and `resume-gives-a-copy-another-item`. Only Python has such notes.

**How it showed.** A worker released a keyed item, resumed, and confirmed it. Every rerun then got `LEASE_LOST`. After a resume, a copy got another item than the recorded one.

**Cause.** The standby's settings pickled the notes, which turned them on in a worker without copies. And `resume` forgave only the client's own items.

**Fix.** The standby gets no notes. A resume removes those whose attempts its checkpoint has not spent. A new map would have lost touch with a pool's living copies.
A copy whose note has gone forgives its item too, which costs it one read for each released item.

That left a living copy that had already spent the attempt, which [a later fix](copies-count-attempts-apart.md) covers. It replaced the read.

**Tests.** `test_a_resume_forgives_a_released_item_for_its_reruns_too` and the two after it.

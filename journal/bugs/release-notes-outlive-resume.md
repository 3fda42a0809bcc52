# Notes of released items outlived a resume

**Found by** the independent test of named workers, as `standby-turns-on-release-notes` and `resume-gives-a-copy-another-item`. Only Python has such notes.

**How it showed.** A worker released a keyed item, resumed, and confirmed it. Every rerun then got `LEASE_LOST`. After a resume, a copy got another item than the recorded one.

**Cause.** The standby's settings pickled the notes, which turned them on in a worker without copies. And `resume` forgave only the client's own items.

**Fix.** The standby gets no notes. A resume removes those whose attempts its checkpoint has not spent. A new map would have lost touch with a pool's living copies.
A copy whose note has gone forgives its item too, which costs it one read for each released item.

**Still open.** A living copy that has already spent the attempt does not hear of the resume, so one case of `test_a_copy_gets_its_released_item_again_after_a_resume`
is expected to fail. A resume could write its attempts to the map, but would then fail over a quota, where a worker needs it most.

**Tests.** `test_a_resume_forgives_a_released_item_for_its_reruns_too` and the two after it.

# Salvage took a child at its birth for the folder's copy of that child

**Found by** the tester of the operator's tools, as `u-ops-salvage-disputes-folder-with-itself`. The second symptom was found while fixing the first.

**How it showed.** A cluster of 0.5.0 grew from three nodes to six and was stopped in order. `salvage` compared a folder with itself, named sound objects as differing,
and withheld the all-clear. And in the simulator, with the child's snapshots deleted from every folder, it lost the calls since the split and called that range whole.

**Cause.** A parent that has not been saved since its split replays the split, and so yields the child as it was then. A folder was judged sound for a group by the
group's id alone. So that copy was compared with the real one, and stood in for it when the real one could not be read.

**Fix.** Such a copy still fills a range that has no better one. But it is never compared, and never makes its folder sound for that group.

**Tests.** `SalvageAfterSplitTest`.

**A lead that proved no bug.** `Disputes` loads copies again outside the survey's `catch`. It replays only the start of what has already been replayed whole.

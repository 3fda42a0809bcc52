# A folder that was refused late excused a stuck cluster

**Found by** the review of the fault tests' history (commits f33e6404, 1980b422 and 217af1c1).

**How it showed.** A folder that had been accepted, and was refused much later, counted as a second harmed disk. The run then passed by a salvage.

**Put back.** `SeededRun.finishWork` only waits, and `DiskLosses.noticeStartOver` counts such a folder only while no other is harmed.
`BystanderStoriesTest` has seeds 50061496 and 61058693 as stories.

**What it showed.** [A bystander's late refusal turned one old disk into two](late-refusal-makes-two-harmed-disks.md).

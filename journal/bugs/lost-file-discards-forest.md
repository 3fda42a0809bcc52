# A damaged working file changed the model, and a lost one discarded every tree

**Found by** the independent tests of suspected wrong answers and of platforms (`suspects/damaged-file-changes-forest`, `platforms/lost-scratch-file-discards-forest`, `platforms/unreadable-scratch-file-fails-every-restart`), and admitted as A73.

**How it showed.** One flipped bit in a finished tree gave R² -15.7 in place of 0.925, with no error. A pickle in its place ran on the driver. One missing file of moved rows failed the fit, which then deleted its eight finished trees.
One unreadable file of bins failed every restart.

**Cause.** A forest's shelf checked nothing that it read. The only answer to a loss was to clear the whole job, and nothing ever forgot a stage's result.

**Fix.** Every value on a shelf has a digest in its parcel, and every subtree's range of moved rows has one too. A file that fails its check twice is lost, and so is one that cannot be read for its minute while the folder's marker can.
A loss begins another round of the job, in which only the trees that are lacking or unsound grow. The round is kept in the job's map, so a later driver carries on with it. Whole trees repeat only the calls that the loss has failed.

**Cost.** Each byte on a shelf is hashed when it is written and when it is read. A loss repeats the reading and the binning, and the earlier round's files stay until the fit ends.
Trees that a large model leaves in storage are first checked when they are used, and cannot be made again then.

**Tests.** `test_forest_losses.py`.

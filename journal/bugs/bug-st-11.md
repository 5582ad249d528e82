# ST-11: a repair accepted batches of another branch

**How it showed.** After rot, the store took a range that a recovery had given up. It served those batches in place of its own, and the scrub called them sound.

**Cause.** Answers to a query for repairs go round the replica, and `HistoryRepair` checked only that a range follows its parent.

**Fix.** It now refuses a range that the enacted recovery gives up, or that is of a later recovery, as the replica does. It also refuses one that contradicts
the node's own chain: the head, a readable batch at the range's last height, or the start of a block that holds that height or the next.

**What it rests on.** A range that ends inside a damaged block meets no hash of the node's own. There the certificate and the recovery's bases decide. Demanding a hash of its own would leave a lost file beyond repair.

**Test.** `RepairOfAnotherBranchTest`, in the store. It has not been run with a lying peer on real processes.

**Cost.** Up to two more blocks are read for each repair.

**Second reading.** The first reading feared that a quorum of leaked retired keys could forge a range that ends inside a damaged block. It does not reach the store: the inspector checks answers for repairs too, and refuses a certificate with f or fewer keys in use unless an anchor shows its batch in a later checkpoint's history. `ForgottenRekeyTest#norDoThreeRetiredKeysCertifyABatchThatIsShownAsALock` now offers such a range as a repair.
Two siblings were found: [NEW-DISKS-6](bug-new-disks-6.md), which this fix caused, and [NEW-DISKS-7](bug-new-disks-7.md).

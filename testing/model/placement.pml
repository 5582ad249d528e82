/*
 * With NEW_PARTITION, the partition of protocol.pml is the governance log, and its batch at the greatest height places a second
 * partition. Of that one only the first height of view 0 is modelled. A replica that rejoins there does so in a later view, which
 * protocol.pml covers. What is new is that a replica which has lost its disk no longer knows that the partition exists.
 */

#ifdef NEW_PARTITION

#ifndef ANY_ORDER
#error "The schedule takes a certificate only where it matters to the one partition, so NEW_PARTITION needs ANY_ORDER."
#endif

/* Partitions.applyGovernance: a replica has the partition once it has certified the batch that places it. */
#define hasNewPartition(r) (height(replica[r].certified) == HEIGHTS)

/* Partition.onCreated: one that is created while the replica is silent in the governance log counts as forgotten. Call it before certify. */
inline createIfPlaced(r, b) {
    replica[r].hasForgottenNew = replica[r].hasForgottenNew || (height(b) == HEIGHTS && replica[r].hasForgotten)
}

/* Partition.mayPrepare, in view 0 of the new partition. Its two rival first batches are 2 and 3 as well. */
#define mayPrepareInNew(r, b) (hasNewPartition(r) && !replica[r].hasForgottenNew && replica[r].preparedInNew == NO_BATCH)

/* Partition.prepare */
inline prepareInNew(r, b) {
    replica[r].preparedInNew = b;
    replica[r].preparesInNew = replica[r].preparesInNew | only(b)
}

#define preparedInNewByQuorum  quorum(replica[0].preparesInNew, replica[1].preparesInNew, replica[2].preparesInNew)
#define committedInNewByQuorum quorum(replica[0].commitsInNew, replica[1].commitsInNew, replica[2].commitsInNew)

/* Partition.commit. With one view, a COMMIT costs a replica no freedom, so it is sent as soon as it may be. */
inline commitInNew() {
    for (i : 0 .. 2) {
        replica[i].commitsInNew = replica[i].commitsInNew | (only(replica[i].preparedInNew) & preparedInNewByQuorum)
    }
}

/* An empty disk holds neither the partition nor any sign of having forgotten it. */
inline loseNewPartition(r) {
    replica[r].preparedInNew = NO_BATCH;
    replica[r].hasForgottenNew = false
}

hidden byte oneLogInNewPartition, votesOnceInNewPartition;

#define BOTH_RIVALS (only(2) | only(3))

inline checkNewPartition() {
    /* P2 */
    oneLogInNewPartition = committedInNewByQuorum != BOTH_RIVALS;
    assert(oneLogInNewPartition);
#ifndef FORKS_ONLY
    /* P7: two PREPAREs for one view and height would be evidence against an honest member. */
    for (i : 0 .. 2) {
        votesOnceInNewPartition = replica[i].preparesInNew != BOTH_RIVALS;
        assert(votesOnceInNewPartition)
    }
#endif
    /* The replica that lost its disk has rejoined the governance log, */
    if
    :: losses > 0 && !replica[lastToLose].hasForgotten ->
        /* after it had helped to commit in the new partition, */
        milestone("forgotten-partition", replica[lastToLose].hasForgottenNew && (replica[lastToLose].commitsInNew & committedInNewByQuorum) != 0);
        /* or before that was placed, so that it helps to commit there now. */
        milestone("partition-after-rejoin", (only(replica[lastToLose].preparedInNew) & committedInNewByQuorum) != 0)
    :: else
    fi
}

#else

#define createIfPlaced(r, b) skip
#define commitInNew()        skip
#define loseNewPartition(r)  skip
#define checkNewPartition()  skip

#endif

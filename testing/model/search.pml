/* The search: any replica takes any step that protocol.pml allows, in any order. VIEWS, HEIGHTS and LOSSES bound it. */

#if VIEWS < 1 || VIEWS > 6 || !defined(HEIGHTS) || HEIGHTS > 3 || !defined(LOSSES) || LOSSES > 3
#error "Give -DVIEWS (1 to 6), -DHEIGHTS (0 to 3) and -DLOSSES (0 to 3)."
#endif

#if defined(HEAD_START) && (!defined(ANY_ORDER) || HEIGHTS > 2)
#error "HEAD_START needs ANY_ORDER, as rule 4 of the schedule does not hold for it, and at most two heights."
#endif

#include "protocol.pml"
#include "properties.pml"
#include "placement.pml"
#include "schedule.pml"
#include "reduction.pml"

/* The replica, view and batch of the present step. Each chooseX(guard) sets them to any values for which the guard holds. */
hidden byte R, V, B;

#define option(guard, r, v, b)  :: guard -> R = r; V = v; B = b
#define atLeaf(guard, r, v, b)  option(guard(r, v, b), r, v, b)
#define atHeight1(guard, r, v)  atLeaf(guard, r, v, 1) atLeaf(guard, r, v, 2) atLeaf(guard, r, v, 3)
#define atFour(guard, r, v, b)  atLeaf(guard, r, v, b) atLeaf(guard, r, v, (b + 1)) atLeaf(guard, r, v, (b + 2)) atLeaf(guard, r, v, (b + 3))
#if HEIGHTS == 0
#define atBatches(guard, r, v)  atLeaf(guard, r, v, 1)
#elif HEIGHTS == 1
#define atBatches(guard, r, v)  atHeight1(guard, r, v)
#elif HEIGHTS == 2
#define atBatches(guard, r, v)  atHeight1(guard, r, v) atFour(guard, r, v, 4)
#else
#define atBatches(guard, r, v)  atHeight1(guard, r, v) atFour(guard, r, v, 4) atFour(guard, r, v, 8) atFour(guard, r, v, 12)
#endif
#define atView(guard, r, v)     option(guard(r, v), r, v, 0)
#if VIEWS == 1
#define inViews(at, guard, r)   at(guard, r, 0)
#elif VIEWS == 2
#define inViews(at, guard, r)   at(guard, r, 0) at(guard, r, 1)
#elif VIEWS == 3
#define inViews(at, guard, r)   at(guard, r, 0) at(guard, r, 1) at(guard, r, 2)
#elif VIEWS == 4
#define inViews(at, guard, r)   at(guard, r, 0) at(guard, r, 1) at(guard, r, 2) at(guard, r, 3)
#elif VIEWS == 5
#define inViews(at, guard, r)   at(guard, r, 0) at(guard, r, 1) at(guard, r, 2) at(guard, r, 3) at(guard, r, 4)
#else
#define inViews(at, guard, r)   at(guard, r, 0) at(guard, r, 1) at(guard, r, 2) at(guard, r, 3) at(guard, r, 4) at(guard, r, 5)
#endif
#define chooseLeaf(guard)       if inViews(atBatches, guard, 0) inViews(atBatches, guard, 1) inViews(atBatches, guard, 2) fi
#define chooseView(guard)       if inViews(atView, guard, 0) inViews(atView, guard, 1) inViews(atView, guard, 2) fi
#define atRivals(guard, r)      option(guard(r, 2), r, 0, 2) option(guard(r, 3), r, 0, 3)
#define chooseInNew(guard)      if atRivals(guard, 0) atRivals(guard, 1) atRivals(guard, 2) fi
#define chooseReplica(guard)    if option(guard(0), 0, 0, 0) option(guard(1), 1, 0, 0) option(guard(2), 2, 0, 0) fi

/* The protocol says what a replica may do, and the schedule whether this search tries it now. */
#define canPrepare(r, v, b)     (mayPrepare(r, v, b) && isTurnToPrepare(r, v))
#define canCommit(r, v, b)      (mayCommit(r, v, b) && isTurnToCommit(r, v))
#define canStart(r, v, b)       (mayStart(r, v, b) && isTurnToGetReady(r))
#define canCertify(r, v, b)     (mayCertify(r, v, b) && isTurnToCertify(r, b))
#define canAdopt(r, v, b)       (mayAdopt(r, v, b) && isTurnToAdopt(r, v, b))
#define canRelease(r)           (mayRelease(r) && isTurnToGetReady(r))
#define canRestart(r)           isTurnToGetReady(r)
#define canAsk(r, v)            (mayAsk(r, v) && isTurnToAsk(v))
#define canEnter(r, v)          (mayEnter(r, v) && isTurnToEnter(v))
#define canLoseDisk(r)          (mayLoseDisk(r) && isTurnToLoseDisk)
#define canRejoin(r)            (mayRejoin(r) && isTurnToRejoin(r))

inline afterStep() {
    sendAndCount();
    commitInNew();
    checkProperties();
    checkNewPartition();
    noteOutcome();
    summarize()
}

/* A restart that changes nothing takes no turn. */
hidden byte formerTip;

inline restartInTurn(holdsPrepared) {
    formerTip = (replica[R].isStarted -> replica[R].tip : NO_BATCH);
    restart(R, holdsPrepared);
    passTurn((formerTip == (replica[R].isStarted -> replica[R].tip : NO_BATCH) -> turn : R))
}

/* The printf lines are silent in a search. They tell the story when Spin replays a counterexample. */
active proctype exchange() {
    d_step { relateBatches(); begin(); turn = FREE; afterStep() }
end:
    do
    :: atomic { chooseLeaf(canPrepare); d_step {
        printf("Replica %d votes PREPARE in view %d for batch %d.\n", R, V, B);
        notePrepare(R, V, B); prepare(R, V, B); passTurn(FREE); afterStep()
    } }
    :: atomic { chooseLeaf(canCommit); d_step {
        printf("Replica %d votes COMMIT in view %d for batch %d.\n", R, V, B);
        commit(R, V, B); afterStep(); noteCommit(R, V, B)
    } }
#ifdef BUG_VOTE_BEFORE_SYNC
    :: atomic { chooseLeaf(canCommit); d_step {
        printf("Replica %d votes COMMIT in view %d for batch %d, and loses power before its sync.\n", R, V, B);
        commitAndLosePower(R, V, B); afterStep()
    } }
#endif
#ifdef NEW_PARTITION
    :: atomic { chooseInNew(mayPrepareInNew); d_step {
        printf("Replica %d votes PREPARE in the new partition for batch %d.\n", R, B);
        prepareInNew(R, B); afterStep()
    } }
#endif
    :: atomic { chooseLeaf(canStart); d_step {
        printf("Replica %d starts view %d from batch %d.\n", R, V, B);
        backUpTo(R, B); passTurn(R); afterStep()
    } }
#ifdef HEAD_START
    :: atomic { chooseView(mayStartFromHead); d_step {
        printf("Replica %d starts view %d from its certified head.\n", R, V);
        noteHeadStart(R, V); backUpTo(R, replica[R].certified); afterStep()
    } }
#endif
    :: atomic { chooseReplica(canRejoin); d_step {
        printf("Replica %d rejoins.\n", R);
        noteRejoin(R); rejoin(R); passTurn(FREE); afterStep()
    } }
    :: atomic { chooseReplica(canLoseDisk); d_step {
        printf("Replica %d loses its disk.\n", R);
        checkLoss(R); loseDisk(R); loseNewPartition(R); open(openView + 1); afterStep()
    } }
    :: atomic { chooseView(canEnter); d_step {
        printf("Replica %d enters view %d.\n", R, V);
        enter(R, V); open(V); passTurn(FREE); afterStep()
    } }
    :: atomic { chooseView(canAsk); d_step {
        printf("Replica %d asks for view %d.\n", R, V);
        ask(R, V); passTurn(askingFor(V)); afterStep()
    } }
    :: atomic { chooseLeaf(canCertify); d_step {
        printf("Replica %d takes the certificate of view %d for batch %d.\n", R, V, B);
        createIfPlaced(R, B); certify(R, V, B); passTurn(R); afterStep()
    } }
    :: atomic { chooseLeaf(canAdopt); d_step {
        printf("Replica %d takes the lock of view %d on batch %d.\n", R, V, B);
        passTurn((turn == FREE && lowersEcho(R, B) -> FREE : R)); raiseLock(R, V, B); afterStep()
    } }
    :: atomic { chooseReplica(canRelease); d_step {
        printf("Replica %d lets go of batch %d.\n", R, replica[R].tip);
        release(R); passTurn(R); afterStep()
    } }
    :: atomic { chooseReplica(canRestart); d_step {
        printf("Replica %d restarts.\n", R);
        restartInTurn(true); afterStep()
    } }
    :: atomic { chooseReplica(canRestart); d_step {
        printf("Replica %d restarts, and no longer holds the batch that it last prepared.\n", R);
        restartInTurn(false); afterStep()
    } }
    od
}

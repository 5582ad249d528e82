/*
 * Leaves out the runs that only reorder another run, or pad it with steps that nothing uses. README.md argues for each rule, and
 * ./check compares what is reached with and without them. With ANY_ORDER none applies, which only small bounds can afford.
 */

#define FREE           3
#define askingFor(v)   (FREE + (v))

hidden byte openView;   /* The one view in which replicas may vote. */
hidden byte turn;       /* FREE, or the one replica that may move, or askingFor the one view that may be asked for and entered. */

#ifdef ANY_ORDER

#define isTurnToPrepare(r, v)    true
#define isTurnToCommit(r, v)     true
#define isTurnToGetReady(r)      true
#define isTurnToCertify(r, b)    true
#define isTurnToAdopt(r, v, b)   true
#define isTurnToAsk(v)           true
#define isTurnToEnter(v)         true
#define isTurnToLoseDisk         true
#define isTurnToRejoin(r)        true
#define passTurn(to)             skip
#define open(v)                  skip

#else

/* Rule 1: views come one after another, and a disk is lost between two. Once no loss is left, all enter a view before any votes. */
#define allHaveEntered           (replica[0].view == openView && replica[1].view == openView && replica[2].view == openView)
#define isOpen(v)                ((v) == openView && (losses < LOSSES || allHaveEntered))
#define isTurnToLoseDisk         (turn == FREE && openView < LAST_VIEW)
#define open(v)                  openView = v

/* Rule 2: a replica asks for a view only to complete the quorum by which one then enters it. */
#define isTurnToEnter(v)         ((turn == FREE || turn == askingFor(v)) && ((v) == openView || (v) == openView + 1))
#define isTurnToAsk(v)           (isTurnToEnter(v) && !isAskedFor(v))

/* Rule 3: a step that signs nothing comes right before the PREPARE or the rejoin that it leads to, with no other replica between. */
#define isTurnOf(r)              (turn == FREE || turn == (r))
#define isTurnToGetReady(r)      (isTurnOf(r) && isOpen(replica[r].view) && height(replica[r].prepared) < HEIGHTS)
#define isTurnToPrepare(r, v)    (isTurnOf(r) && isOpen(v))
#define isTurnToRejoin(r)        (isTurnOf(r) && isOpen(replica[r].view))
#define isTurnToCommit(r, v)     (turn == FREE && isOpen(v))
#define passTurn(to)             turn = to

/* Rule 4: a replica takes a proof only where that can move its tip, or help a rejoin. */
#define lowersEcho(r, b)         (replica[r].view >= replica[r].echoesFrom && height(b) < replica[r].echoedHeight[replica[r].view])
#define isTurnToCertify(r, b) \
    (isTurnToGetReady(r) && (replica[r].hasForgotten || (replica[r].isStarted && !extends(replica[r].tip, b))))
#define isTurnToAdopt(r, v, b) \
    ((isTurnToGetReady(r) && (replica[r].hasForgotten || (v) == replica[r].view)) || (turn == FREE && lowersEcho(r, b)))

#endif

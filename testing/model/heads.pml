/*
 * Both ways to start a view, across a change of keys (NEW_KEY) or a recovery (RECOVERY). There are four seats, and any step may come
 * in any order. Asks, ATTESTs, restarts and lost disks are left to protocol.pml: here a quorum's COMMITs are a certificate.
 *
 * With NEW_KEY, thieves hold seat 0's old key. Batch 2 is the rekey checkpoint, and its rival 3 is of the old epoch. Once the
 * change is complete the old key leaks for good, and seat 3 begins to lie.
 *
 * With RECOVERY, seat 3 lies throughout. View 0 stands for all views before the recovery. They have certified any one chain, of
 * which each replica holds any part, and the base need not lie on it. Replica 2 has yet to hear of the recovery.
 */

/* Batches 2 and 3 follow 1, and 4 and 5 follow 2. A set of batches is a bit mask. */
#define ROOT           1
#define height(b)      (((b) > 1) + ((b) > 3))
#define extends(b, a)  (height(b) >= height(a) && ((b) >> (height(b) - height(a))) == (a))
#define has(set, b)    (((set) >> (b)) & 1)
#define rank(v, b)     (3 * (v) + height(b))
#define NOTHING        31
#define LAST_BATCH     (2 * HEIGHTS + 1)

typedef Replica {
    byte view;
    byte tip;                 /* The end of the chain that it backs, or 0 until its view has started. */
    byte preparedHeight;
    byte lockView;
    byte lock;
    byte certified;
    bool knows;               /* of the recovery */

    /* What it has signed under the key in use, by view. */
    byte prepares[VIEWS];
    byte commits[VIEWS];
    byte lowestLock[VIEWS] = NOTHING;
    byte statedHeight[VIEWS] = NOTHING
}
Replica replica[4];
bool hasLiar;
byte everCertified, base, oldHead;
byte r, v, b;
hidden byte i, oneLog, commitsKeepTheBase;

#define me             replica[r]
#define isHonest(p)    ((p) != 3 || !hasLiar)
#define isSettled(p, b) (height(b) <= height(replica[p].certified))
#define hasPathTo(b)   (isSettled(r, b) || extends(b, me.certified))
#define lockRank(p)    rank(replica[p].lockView, replica[p].lock)

/* ---- What a change of keys adds ---- */

/* Checkpoints.hasRekeyCheckpoint */
#ifdef NEW_KEY
#define hasRekeyCheckpoint(p) extends(replica[p].certified, 2)
#else
#define hasRekeyCheckpoint(p) true
#endif

#ifdef BUG_COMPLETE_AT_A_QUORUM
#define isComplete     (hasRekeyCheckpoint(1) + hasRekeyCheckpoint(2) + hasRekeyCheckpoint(3) >= 2)
#else
#define isComplete     (hasRekeyCheckpoint(0) && hasRekeyCheckpoint(1) && hasRekeyCheckpoint(2) && hasRekeyCheckpoint(3))
#endif

/*
 * ByKey.dropRetired and Epochs.honours. The retired key has signed everything, and here it counts until the replica has the checkpoint.
 * The code stops counting its votes and heights sooner. Certification.adopt: it never counts for a batch of the new epoch.
 */
#define isForged(p)    ((p) == 0 && !hasRekeyCheckpoint(r))
#define counts(said, p) (!isHonest(p) || said(p))
#define quorum(said)   (counts(said, 0) + counts(said, 1) + counts(said, 2) + counts(said, 3) >= 3)

#define saidPrepare(p) (has(replica[p].prepares[v], b) || (isForged(p) && b == 3))
#define saidCommit(p)  (has(replica[p].commits[v], b) || (isForged(p) && b == 3))
#ifdef BUG_NEW_VIEW_UNDER_A_RETIRED_KEY
#define saidLock(p)    ((p) == 0 || replica[p].lowestLock[me.view] <= rank(v, b))
#elif defined(BUG_RETIRED_KEY_UNDOES_A_LOCK)
#define saidLock(p)    (isForged(p) || replica[p].lowestLock[me.view] <= rank(v, b))
#else
/* Core.onNewView: nor for a base below the replica's own lock. */
#define saidLock(p)    ((isForged(p) && lockRank(r) <= rank(v, b)) || replica[p].lowestLock[me.view] <= rank(v, b))
#endif
#ifdef BUG_HEIGHT_OUTLIVES_ITS_KEY
#define saidHeight(p)  ((p) == 0 || replica[p].statedHeight[me.view] <= height(me.certified))
#else
#define saidHeight(p)  (isForged(p) || replica[p].statedHeight[me.view] <= height(me.certified))
#endif

/* ---- What a recovery adds ---- */

#ifdef RECOVERY
#define FIRST_VIEW     1
#define isCertified    (v == 0 -> extends(oldHead, b) : quorum(saidCommit))
#define isPrepared     (v == 0 -> extends(oldHead, b) || b == base : quorum(saidPrepare))

/* RecoveryBases.givesUp. Below the base's height a replica cannot tell a lost batch from a kept one. */
#define leavesOut(b)   (height(b) >= height(base) && (b) != base)

/* Certification.isBarredByRecovery and Partition.holdsLostBatches */
#ifdef BUG_LOST_HEAD_SPEAKS
#define holdsLostBatches(p) false
#else
#define holdsLostBatches(p) (replica[p].lockView == 0 && leavesOut(replica[p].certified))
#endif
#define isGivenUp      (me.knows && v == 0 && leavesOut(b))
#define isBarred       (me.knows -> holdsLostBatches(r) || isGivenUp : v > 0)

/* Partition.holdsRecoveryBase. The old views are closed, so what a replica says there is left out. */
#define holdsBase(p)   (!holdsLostBatches(p) && (lockRank(p) >= rank(0, base) || isSettled(p, base)))
#if defined(BUG_SPEAKS_IN_AN_UNKNOWN_RECOVERY)
#define maySpeak(p)    (replica[p].view > 0 && (!replica[p].knows || holdsBase(p)))
#elif defined(BUG_SPEAKS_WITHOUT_THE_BASE)
#define maySpeak(p)    (replica[p].knows && !holdsLostBatches(p))
#else
#define maySpeak(p)    (replica[p].knows && holdsBase(p))
#endif

#else
#define FIRST_VIEW     0
#define isCertified    quorum(saidCommit)
#define isPrepared     (b == ROOT -> v == 0 : quorum(saidPrepare))
#define isGivenUp      false
#define isBarred       false
#define maySpeak(p)    true
#endif

/* ---- Steps ---- */

/* After the checkpoint's votes, its rival has no chance. Batches 4 and 5 are alike, and seat 3 casts no further vote until it lies. */
#if defined(NEW_KEY) && HEIGHTS == 2
#define isInBounds     (b != 3 && (b < 5 || v > 0) && r < 3)
#else
#define isInBounds     true
#endif

/* Partition.enter */
inline enter(later) {
    me.view = later;
    me.tip = 0;
    me.preparedHeight = 0
}

/* Partition.backUpTo */
inline backUpTo(last) {
    me.tip = (isSettled(r, last) -> me.certified : last)
}

/* Partition.raiseLock */
inline raiseLock(batch) {
    if
    :: rank(v, batch) > lockRank(r) ->
        me.lockView = v;
        me.lock = batch;
        if
        :: v > me.view -> enter(v)
        :: else
        fi;
        if
        :: v == me.view && me.tip == 0 -> backUpTo(batch)
        :: else
        fi
    :: else
    fi
}

/* ViewChanges.isLockHeightSound and Partition.stateLockHeight */
#define isLockHeightSound(p) (hasRekeyCheckpoint(p) && height(replica[p].lock) >= height(replica[p].certified))
#define lower(x, y)    x = ((y) < x -> (y) : x)

/* ViewChanges.announce. Nobody has to receive a statement, so each is made as soon as it may be. */
inline announceAll() {
    for (i : 0 .. 3) {
        if
        :: isHonest(i) && replica[i].view > 0 && maySpeak(i) ->
            v = replica[i].view;
            lower(replica[i].lowestLock[v], lockRank(i));
            lower(replica[i].statedHeight[v], (isLockHeightSound(i) -> height(replica[i].lock) : NOTHING))
        :: else
        fi
    }
}

#define milestone(name, condition) \
    if \
    :: condition -> c_code { static int isReached; if (!isReached) { isReached = 1; printf("reached %s\n", name); } } \
    :: else \
    fi

/* The liar has signed everything, so nothing of its own state matters any more. */
inline turnLiar() {
    hasLiar = true;
    enter(0);
    me.lockView = 0;
    me.lock = 0;
    me.certified = 0;
    for (i : 0 .. VIEWS - 1) {
        me.prepares[i] = 0;
        me.commits[i] = 0;
        me.lowestLock[i] = 0;
        me.statedHeight[i] = 0
    }
}

inline begin() {
    base = ROOT;
#ifdef RECOVERY
    hasLiar = true;
    /* The last two batches are alike. */
    select(base : ROOT .. LAST_BATCH - 1);
    select(oldHead : ROOT .. LAST_BATCH);
    printf("Replica 2 misses a recovery whose base is batch %d. The old log ends in batch %d.\n", base, oldHead);
    for (r : 0 .. 2) {
        select(b : 0 .. height(oldHead));
        me.certified = oldHead >> b;
        me.lock = me.certified;
        me.knows = r < 2;
        me.view = me.knows;
        printf("Replica %d has certified batch %d.\n", r, me.certified)
    }
#else
    for (r : 0 .. 3) {
        me.certified = ROOT;
        me.lock = ROOT;
        me.tip = ROOT
    }
#if HEIGHTS == 2
    /* With a second height the search is affordable only from here on. */
    printf("Replica 1 alone has not voted COMMIT for the rekey checkpoint.\n");
    for (r : 0 .. 3) {
        if
        :: r != 1 -> me.tip = 2; me.preparedHeight = 1; me.lock = 2; me.prepares[0] = 1 << 2; me.commits[0] = 1 << 2
        :: else
        fi
    }
#endif
#endif
}

inline takeAStep() {
    if
    /* Ordering.prepare */
    :: isInBounds && v == me.view && maySpeak(r) && me.tip != 0 && (b == me.tip || b / 2 == me.tip) && height(b) > me.preparedHeight && !isSettled(r, b) ->
        printf("Replica %d votes PREPARE in view %d for batch %d.\n", r, v, b);
        me.tip = b;
        me.preparedHeight = height(b);
        me.prepares[v] = me.prepares[v] | 1 << b
    /* Ordering.commitEach */
    :: v == me.view && maySpeak(r) && has(me.prepares[v] & ~me.commits[v], b) && isPrepared && !isSettled(r, b) ->
        printf("Replica %d votes COMMIT in view %d for batch %d.\n", r, v, b);
        raiseLock(b);
        me.commits[v] = me.commits[v] | 1 << b;
        commitsKeepTheBase = extends(b, base);
        assert(commitsKeepTheBase)
    /* Partition.certify */
    :: !isSettled(r, b) && hasPathTo(b) && isCertified && !isBarred ->
        printf("Replica %d takes the certificate of view %d for batch %d.\n", r, v, b);
        me.certified = b;
        me.tip = (me.tip == 0 || extends(me.tip, b) -> me.tip : b);
        raiseLock(b);
        everCertified = everCertified | (v >= FIRST_VIEW) << b;
        oneLog = !(has(everCertified, 3) && everCertified != 1 << 3) && !(has(everCertified, 4) && has(everCertified, 5));
        assert(oneLog);
        milestone("certificate", hasLiar && v == VIEWS - 1 && height(b) == HEIGHTS)
    /* Certification.adopt. Any other lock would only leave the liars fewer bases. */
    :: (v >= me.view && me.tip == 0 || b == base) && rank(v, b) > lockRank(r) && extends(b, me.certified) && isPrepared && !isBarred ->
        printf("Replica %d takes the lock of view %d on batch %d.\n", r, v, b);
        raiseLock(b)
    :: v > me.view && b == ROOT ->
        printf("Replica %d enters view %d.\n", r, v);
        enter(v)
    /* Inspector.verifyNewView and Partition.startFrom */
    :: v < me.view && me.tip == 0 && hasPathTo(b) && isPrepared && quorum(saidLock) && !isGivenUp ->
        printf("Replica %d starts view %d from batch %d.\n", r, me.view, b);
        backUpTo(b)
    /* ViewChanges.headCoversAQuorum and Partition.hasCertifiedRecoveryBase */
    :: v == me.view && b == ROOT && me.tip == 0 && maySpeak(r) && quorum(saidHeight) && isSettled(r, base) ->
        printf("Replica %d starts view %d from its certified head.\n", r, v);
        backUpTo(me.certified);
        milestone("head-start", hasLiar && me.certified != ROOT);
        milestone("head-start-beside-a-lost-branch", height(replica[2].certified) >= height(base) && !extends(replica[2].certified, base))
#ifdef NEW_KEY
    /* Partition.abstainUpTo: retired keys can name any view for an old batch, up to that of the checkpoint which anchors it. */
    :: !hasRekeyCheckpoint(r) && rank(v, ROOT) > lockRank(r) && extends(b, 2) && isCertified ->
        printf("Replica %d takes a forged certificate of view %d for batch 1.\n", r, v);
        milestone("lock-lowered", me.lock != ROOT);
        raiseLock(ROOT);
        me.preparedHeight = (v == me.view && height(b) > me.preparedHeight -> height(b) : me.preparedHeight)
    :: r == 3 && v == 0 && b == ROOT && isComplete ->
        printf("Replica 3 begins to lie, as the change is complete.\n");
        turnLiar()
#else
    /* Recoveries.follow */
    :: !me.knows && v == 0 && b == ROOT ->
        printf("Replica %d learns of the recovery.\n", r);
        me.knows = true;
        if
        :: me.view == 0 -> enter(1)
        :: else
        fi;
        me.lock = (leavesOut(me.lock) -> me.certified : me.lock)
#endif
    :: else
    fi
}

inline afterStep() {
    d_step { announceAll(); r = 0; v = 0; b = 0 }
}

active proctype group() {
    atomic { begin(); skip; afterStep() }
    do
    :: atomic {
        select(r : 0 .. 3 - hasLiar);
        select(v : 0 .. VIEWS - 1);
        select(b : ROOT .. LAST_BATCH);
        takeAStep();
        skip;
        afterStep()
    }
    od
}

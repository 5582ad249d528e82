/*
 * The safety core of one partition, with four members of which one lies. README.md says what is left out and why that is sound.
 * Each rule names the Java method that it stands for. A block under "#ifdef BUG_..." is a planted bug, and one under
 * "#ifdef BEYOND_..." lifts an assumption of docs/threat-model.md. Skip both on a first reading.
 *
 * Only the three honest replicas have state. The liar has signed everything, and it decides what every leader proposes.
 */

/* ---- Batches, leaves and quorums ---- */

/* Batch 1 is the empty log. Two rival batches, 2b and 2b + 1, follow each batch b. A set of batches is a bit mask. */
#define GENESIS        1
#if HEIGHTS == 0
#define LAST_BATCH     1
#elif HEIGHTS == 1
#define LAST_BATCH     3
#elif HEIGHTS == 2
#define LAST_BATCH     7
#else
#define LAST_BATCH     15
#endif
#define LAST_VIEW      (VIEWS - 1)
#define parent(b)      ((b) / 2)
#define height(b)      (((b) > 1) + ((b) > 3) + ((b) > 7))
#define extends(b, a)  (height(b) >= height(a) && ((b) >> (height(b) - height(a))) == (a))
#define only(b)        (1 << (b))
#define has(set, b)    (((set) & only(b)) != 0)
#define NO_BATCH       0
#define NO_RANK        31

/* A leaf is a view and a batch. Leaf.outranks: by view, and then by height. */
#ifdef BUG_LOCKS_RANK_BY_HEIGHT
#define rank(v, b)     (height(b) * VIEWS + (v))
#else
#define rank(v, b)     ((v) * (HEIGHTS + 1) + height(b))
#endif

/* A quorum is three of four, which is the liar and any two honest replicas. This works on truth values and on sets alike. */
#define quorum(x, y, z) (((x) & (y)) | ((y) & (z)) | ((x) & (z)))
#define next(r)        (((r) + 1) % 3)
#define previous(r)    (((r) + 2) % 3)

/* ---- State ---- */

typedef Replica {
    /* On its disk: see JournalRecord. */
    byte view;
    byte askedView;
    byte prepared;            /* The last batch that it prepared in this view, or NO_BATCH. */
    byte lockView;
    byte lock;
    byte certified;
    byte hasForgotten;

#ifdef NEW_PARTITION
    /* See placement.pml. The first two are on its disk, and the sets are what it has signed. */
    byte hasForgottenNew;
    byte preparedInNew;
    byte preparesInNew;
    byte commitsInNew;
#endif

    /* In its memory only. */
    byte isStarted;
    byte tip;                 /* Chain.tip: the end of the chain that it backs. */
    byte echoesFrom;          /* The first view in which it echoes the nonce of the replica that has forgotten. */

    /* What it has signed, by view. This outlives its disk, and anyone may receive any of it at any time, or never. */
    int prepares[VIEWS];
    int commits[VIEWS];
    int attests[VIEWS];
    byte highestAsk;
    byte lowestLock[VIEWS];   /* The lowest rank of a lock in its ViewChanges. No rule prefers a higher one. */
    byte statedHeight[VIEWS]; /* With HEAD_START: the lowest height in its LockHeights. */
    byte echoedLock[VIEWS];   /* The same, among those that echo the nonce, */
    byte echoedHeight[VIEWS]  /* and the lowest height among those. */
}

/* What can be proven with the signatures so far, as sets of batches by view. */
typedef Proofs {
    int prepared[VIEWS];
    int committed[VIEWS];
    int certified[VIEWS];
    int bases[VIEWS]          /* Those for which a NewView would pass inspection. */
}

hidden Replica replica[3];
hidden Proofs proofs;
hidden byte losses;

hidden byte i, j, k;

#define lockRank(r)    rank(replica[r].lockView, replica[r].lock)

/* Partition.maySpeak */
#define maySpeak(r)    (!replica[r].hasForgotten)

/* Partition.mayVoteIn */
#define mayVoteIn(r, v) (replica[r].view == (v) && replica[r].isStarted && maySpeak(r))

/* Chain.pathTo: a height that is certified already needs no path, and any other path starts at the certified head. */
#define isSettled(r, b) (height(b) <= height(replica[r].certified))
#define hasPathTo(r, b) (isSettled(r, b) || extends(b, replica[r].certified))

/* ---- Parts of several steps ---- */

/* Partition.backUpTo */
inline backUpTo(r, last) {
    replica[r].tip = (isSettled(r, last) -> replica[r].certified : last);
    replica[r].isStarted = true
}

/* Partition.startFromLock: a quorum's votes in a view show that it began. */
inline startFromLock(r) {
    if
    :: replica[r].lockView == replica[r].view && hasPathTo(r, replica[r].lock) -> backUpTo(r, replica[r].lock)
    :: else
    fi
}

/* Partition.enter */
inline enter(r, v) {
    replica[r].view = v;
    replica[r].askedView = (replica[r].askedView > v -> replica[r].askedView : v);
    replica[r].prepared = NO_BATCH;
    replica[r].isStarted = false;
    replica[r].tip = replica[r].certified
}

/* Partition.raiseLock */
inline raiseLock(r, v, b) {
    if
    :: rank(v, b) > lockRank(r) ->
        replica[r].lockView = v;
        replica[r].lock = b;
        if
        :: v > replica[r].view -> enter(r, v)
        :: else
        fi;
        if
        :: !replica[r].isStarted -> startFromLock(r)
        :: else
        fi
    :: else
    fi
}

/* ---- The normal case ---- */

/*
 * Ordering.prepare, BatchRules.isNext and Partition.mayPrepare: one batch for each view and height, which is the end of the
 * backed chain or follows it. Nothing waits for the batch before, so heights are pipelined. Ordering.awaiting drops settled heights.
 */
#ifdef BUG_SHORT_NEW_LOCK
#define isNext(r, b)   (extends(replica[r].tip, b) || parent(b) == replica[r].tip)
#else
#define isNext(r, b)   ((b) == replica[r].tip || parent(b) == replica[r].tip)
#endif
#define mayPrepare(r, v, b) \
    (mayVoteIn(r, v) && isNext(r, b) && height(b) > height(replica[r].prepared) && !isSettled(r, b))

/*
 * Partition.prepare. GroupCommit.vote sends a vote only after the sync of all that was journalled before it. So a power cut
 * leaves both the record and the vote, or else a step that nobody has seen. That is why each step here is atomic.
 */
inline prepare(r, v, b) {
    replica[r].tip = (height(b) > height(replica[r].tip) -> b : replica[r].tip);
    replica[r].prepared = b;
    replica[r].prepares[v] = replica[r].prepares[v] | only(b)
}

/* Ordering.commitEach: COMMIT follows its own PREPARE and a quorum's, while it is still in that view. */
#ifdef BUG_COMMIT_IN_AN_OLD_VIEW
#define isCommitView(r, v) maySpeak(r)
#else
#define isCommitView(r, v) mayVoteIn(r, v)
#endif
#define mayCommit(r, v, b) \
    (has(replica[r].prepares[v] & proofs.prepared[v] & ~replica[r].commits[v], b) && isCommitView(r, v) && !isSettled(r, b))

/* Partition.commit */
inline commit(r, v, b) {
    raiseLock(r, v, b);
    replica[r].commits[v] = replica[r].commits[v] | only(b)
}

#ifdef BUG_VOTE_BEFORE_SYNC
/* The vote leaves, and the power fails before the lock is on the disk. */
inline commitAndLosePower(r, v, b) {
    replica[r].commits[v] = replica[r].commits[v] | only(b);
    restart(r, true)
}
#endif

/*
 * Ordering.attestEach and Partition.attest: ATTEST follows a quorum's COMMITs, or f + 1 ATTESTs, in whatever view the replica
 * is. The liar's ATTEST and one honest one are f + 1.
 */
#ifdef BUG_ATTEST_WITHOUT_COMMITS
#define attestable(v)  (proofs.prepared[v] & ~only(GENESIS))
#else
#define attestable(v)  (proofs.committed[v] | replica[0].attests[v] | replica[1].attests[v] | replica[2].attests[v])
#endif

inline attest(r, v) {
    replica[r].attests[v] = replica[r].attests[v] | attestable(v)
}

/* Ordering.certifyEach and Certification.adopt: a certificate, assembled or fetched, for a batch above the certified head. */
#define mayCertify(r, v, b) (has(proofs.certified[v], b) && !isSettled(r, b) && hasPathTo(r, b))

/* Partition.certify. Chain.certify gives up the backed batches that the certificate contradicts. */
inline certify(r, v, b) {
    replica[r].certified = b;
    replica[r].tip = (extends(replica[r].tip, b) -> replica[r].tip : b);
    raiseLock(r, v, b)
}

/* Certification.adopt: any quorum's proof is a lock, and a replica may take a higher one at any time. */
#define mayAdopt(r, v, b) (has(proofs.prepared[v], b) && rank(v, b) > lockRank(r) && hasPathTo(r, b))

/* Partition.releaseUnproven lets go of backed batches. The code keeps those of its lock and its commit, and the model need not. */
#define mayRelease(r)  (replica[r].tip != replica[r].certified)

inline release(r) {
#ifdef BUG_BASE_RELEASED
    replica[r].tip = parent(replica[r].tip)
#else
    /* Without a vote in this view, only the base kept it from preparing a rival of the base. */
    replica[r].isStarted = (replica[r].prepared != NO_BATCH);
    replica[r].tip = (replica[r].isStarted -> parent(replica[r].tip) : replica[r].certified)
#endif
}

/* ---- Changing the view ---- */

/*
 * Partition.ask and Partition.askLimit: a replica asks for no view more than REACH above its own, unless it joins f + 1 members, who are
 * the liar and one honest replica. Timers and blame are left out, so it may do so at any time. Without REACH it may ask for any view.
 */
#if defined(REACH) && !defined(BUG_ASK_BEYOND_THE_LIMIT)
#define isInReach(r, v) \
    ((v) <= replica[r].view + REACH || replica[0].highestAsk >= (v) || replica[1].highestAsk >= (v) || replica[2].highestAsk >= (v))
#else
#define isInReach(r, v) true
#endif
#define mayAsk(r, v)   (maySpeak(r) && (v) > replica[r].askedView && isInReach(r, v))

inline ask(r, v) {
    replica[r].askedView = v
}

/* ViewChanges.onAsk: a quorum has asked for that view or a later one. A ViewChange is an ask, so this covers ViewChanges.onNewView. */
#define isAskedFor(v)  quorum(replica[0].highestAsk >= (v), replica[1].highestAsk >= (v), replica[2].highestAsk >= (v))
#define mayEnter(r, v) ((v) > replica[r].view && isAskedFor(v))

/* ViewChanges.announce: a ViewChange states the lock, and echoes a nonce only in views above the one noted for it. */
#define lower(x, y)    x = ((y) < x -> (y) : x)

/* Partition.stateLockHeight: a LockHeight states how high the lock is, or the certified head if that is higher. */
#ifdef BUG_STATES_ITS_HEAD
#define heightToState(r) height(replica[r].certified)
#else
#define heightToState(r) (isSettled(r, replica[r].lock) -> height(replica[r].certified) : height(replica[r].lock))
#endif

inline announce(r, v) {
#ifdef HEAD_START
    lower(replica[r].statedHeight[v], heightToState(r));
#endif
    lower(replica[r].lowestLock[v], lockRank(r));
    if
    :: v >= replica[r].echoesFrom ->
        lower(replica[r].echoedLock[v], lockRank(r));
        lower(replica[r].echoedHeight[v], height(replica[r].lock))
    :: else
    fi
}

/*
 * Inspector.verifyNewView: the base of view w is a prepared leaf of an earlier view v, and the locks in a quorum's ViewChanges
 * do not outrank it. What an honest leader picks in ViewChanges.lead is one of these.
 */
#ifdef BUG_NEW_VIEW_IGNORES_A_LOCK
#define covers(r, w, v, b) (replica[r].lowestLock[w] != NO_RANK)
#else
#define covers(r, w, v, b) (replica[r].lowestLock[w] <= rank(v, b))
#endif
#define isBase(w, v, b) (has(proofs.prepared[v], b) && quorum(covers(0, w, v, b), covers(1, w, v, b), covers(2, w, v, b)))

/* Partition.startFrom: a replica that has prepared anything in a view takes no base for it again. */
#ifdef BUG_SECOND_BASE
#define awaitsBase(r)  (!replica[r].isStarted)
#else
#define awaitsBase(r)  (!replica[r].isStarted && replica[r].prepared == NO_BATCH)
#endif
#define mayStart(r, v, b) (replica[r].view == (v) && has(proofs.bases[v], b) && awaitsBase(r) && hasPathTo(r, b))

/*
 * ViewChanges.headCoversAQuorum and Partition.startFromHead: a replica starts from its certified head once that is as high as a quorum's
 * stated heights. Partition.awaitHigherBase takes that back, as a restart does.
 */
#ifdef BUG_LOCK_COUNTS_AS_HEAD
#define reaches(r, p, v) (replica[p].statedHeight[v] <= height(replica[r].lock))
#else
#define reaches(r, p, v) (replica[p].statedHeight[v] <= height(replica[r].certified))
#endif
#ifdef BUG_HEAD_START_ON_TOO_FEW
#define headCoversAQuorum(r, v) (reaches(r, 0, v) || reaches(r, 1, v) || reaches(r, 2, v))
#else
#define headCoversAQuorum(r, v) quorum(reaches(r, 0, v), reaches(r, 1, v), reaches(r, 2, v))
#endif
#define mayStartFromHead(r, v) (replica[r].view == (v) && (v) > 0 && maySpeak(r) && awaitsBase(r) && headCoversAQuorum(r, v))

/* ---- Power cuts and lost disks ---- */

/* Partition.Partition, the constructor: its last vote, if it still holds that batch, or its lock shows where the view had got to. */
inline restart(r, holdsPrepared) {
#ifdef BUG_PREPARE_NOT_JOURNALLED
    replica[r].prepared = NO_BATCH;
#endif
    replica[r].isStarted = false;
    replica[r].tip = replica[r].certified;
    if
    :: holdsPrepared && replica[r].prepared != NO_BATCH && rank(replica[r].view, replica[r].prepared) > lockRank(r) &&
            hasPathTo(r, replica[r].prepared) ->
        backUpTo(r, replica[r].prepared)
    :: else -> startFromLock(r)
    fi
}

/* ViewChanges.onRejoin: a peer notes the highest view that it has ever asked for, and echoes the nonce only above that. */
#if defined(BUG_ECHO_BELOW_AN_ASK)
#define firstEchoView(r) (replica[r].view + 1)
#elif defined(BUG_ECHO_IN_THE_SAME_VIEW)
#define firstEchoView(r) replica[r].askedView
#else
#define firstEchoView(r) (replica[r].askedView + 1)
#endif

/* A loss from which no rejoin is possible is only silence, so those are left out. */
#define canEcho(r)     (maySpeak(r) && firstEchoView(r) <= LAST_VIEW)
#define mayLoseDisk(r) (losses < LOSSES && canEcho(next(r)) && canEcho(previous(r)))

inline emptyDisk(r) {
    replica[r].view = 0;
    replica[r].askedView = 0;
    replica[r].prepared = NO_BATCH;
    replica[r].lockView = 0;
    replica[r].lock = GENESIS;
    replica[r].certified = GENESIS;
    replica[r].isStarted = true;
    replica[r].tip = GENESIS
}

/* Echoes of an earlier nonce count for nothing. */
inline dropNonce() {
    for (i : 0 .. 2) {
        replica[i].echoesFrom = VIEWS;
        for (j : 0 .. LAST_VIEW) {
            replica[i].echoedLock[j] = NO_RANK;
            replica[i].echoedHeight[j] = NO_RANK
        }
    }
}

/* Amnesia.onSurvey and Amnesia.begin: a peer shows it the loss before it signs anything. It sends Rejoin with a fresh nonce. */
inline loseDisk(r) {
    losses++;
    emptyDisk(r);
#ifndef BEYOND_UNNOTICED_LOSS
    replica[r].hasForgotten = true;
    dropNonce();
    replica[next(r)].echoesFrom = firstEchoView(next(r));
    replica[previous(r)].echoesFrom = firstEchoView(previous(r))
#endif
}

/*
 * Amnesia.rejoinIfSafe: a quorum of the others, which here is all three, echo the nonce in one view. None of
 * their locks is above its certified height. For one partition it is enough that none is both that and outranks its own lock, and
 * the searches of one partition allow that too. With a second partition it forks the log.
 */
#ifdef BUG_REJOIN_WITHOUT_THE_LOCKS
#define isCovered(r, p, v) (replica[p].echoedLock[v] != NO_RANK)
#elif defined(NEW_PARTITION) && !defined(BUG_REJOIN_ON_A_LOCK)
#define isCovered(r, p, v) (replica[p].echoedHeight[v] <= height(replica[r].certified))
#else
#define isCovered(r, p, v) (replica[p].echoedHeight[v] <= height(replica[r].certified) || replica[p].echoedLock[v] <= lockRank(r))
#endif
#ifdef BUG_REJOIN_COUNTS_ITSELF
#define isEchoedIn(r, v) (isCovered(r, next(r), v) || isCovered(r, previous(r), v))
#else
#define isEchoedIn(r, v) (isCovered(r, next(r), v) && isCovered(r, previous(r), v))
#endif

/* No view before the second has an echo. The index is clamped because Spin checks the bounds of an array. */
#define isEchoedBy(r, v, last) ((v) <= (last) && isEchoedIn(r, ((v) < VIEWS -> (v) : 0)))
#define isEchoedUpTo(r, last) \
    (isEchoedBy(r, 1, last) || isEchoedBy(r, 2, last) || isEchoedBy(r, 3, last) || isEchoedBy(r, 4, last) || isEchoedBy(r, 5, last))

/*
 * That view is its present one or an earlier one, since it keeps the lowest height that any view's echoes have demanded. The
 * schedule has every rejoin take place before the next view opens, so only the searches in any order look back.
 */
#if defined(ANY_ORDER) && !defined(BUG_REJOIN_HEIGHT_RISES)
#define mayRejoin(r)   (replica[r].hasForgotten && (isEchoedIn(r, replica[r].view) || isEchoedUpTo(r, replica[r].view)))
#else
#define mayRejoin(r)   (replica[r].hasForgotten && isEchoedIn(r, replica[r].view))
#endif

/* Partition.rejoin: it counts every view in its reach as asked for, which covers all the asks that it has forgotten. */
inline rejoin(r) {
#if defined(REACH) && !defined(BUG_FORGOTTEN_ASK)
    replica[r].askedView = (replica[r].view + REACH < LAST_VIEW -> replica[r].view + REACH : LAST_VIEW);
#endif
    replica[r].hasForgotten = false;
    dropNonce()
}

/* ---- After every step ---- */

/*
 * Signs at once all that costs a replica no freedom, and works out what can now be proven. A message can be ignored, so sending
 * it early hides no behaviour. An ask costs nothing once no disk is left to lose, since only an echo depends on it.
 */
inline sendAndCount() {
    for (j : 0 .. LAST_VIEW) {
        proofs.prepared[j] = proofs.prepared[j] | quorum(replica[0].prepares[j], replica[1].prepares[j], replica[2].prepares[j]);
        proofs.committed[j] = quorum(replica[0].commits[j], replica[1].commits[j], replica[2].commits[j])
    }
    for (i : 0 .. 2) {
        if
        :: maySpeak(i) ->
            if
            :: losses == LOSSES -> ask(i, LAST_VIEW)
            :: else
            fi;
            replica[i].highestAsk = (replica[i].askedView > replica[i].highestAsk -> replica[i].askedView : replica[i].highestAsk);
            j = replica[i].view;
            announce(i, j);
            for (j : 0 .. LAST_VIEW) {
                attest(i, j)
            }
        :: else
        fi
    }
    for (j : 0 .. LAST_VIEW) {
        proofs.certified[j] = quorum(replica[0].attests[j], replica[1].attests[j], replica[2].attests[j]);
        for (i : j + 1 .. LAST_VIEW) {
            for (k : GENESIS .. LAST_BATCH) {
                proofs.bases[i] = proofs.bases[i] | (isBase(i, j, k) << k)
            }
        }
    }
}

inline begin() {
    proofs.prepared[0] = only(GENESIS);
    for (i : 0 .. 2) {
        emptyDisk(i);
        for (j : 0 .. LAST_VIEW) {
            replica[i].lowestLock[j] = NO_RANK;
            replica[i].statedHeight[j] = NO_RANK
        }
    }
    dropNonce()
}

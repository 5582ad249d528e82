/*
 * One height while members come and leave. The generations have the seats SEATS0, SEATS1 and SEATS2, and the last two begin with the views
 * FIRST and SECOND. A replica is in the generation of its view. The LIARS have signed everything, lead every view, and deliver what they
 * like. The seats in LATER join them once the last change is complete. Those are the members that have left, and as many as a larger f allows.
 *
 * Views come one after another, as in schedule.pml, and within each the seats take their steps in turn. Asks and restarts are left to
 * protocol.pml, which shows that a replica rejoins only above the views that it has forgotten. A quorum's COMMITs are a certificate.
 */
#ifndef SECOND
#define SECOND         VIEWS
#define SEATS2         SEATS1
#endif
#ifndef LIARS
#define LIARS          1        /* A set of seats is a bit mask. */
#endif
#ifndef LATER
#define LATER          0
#endif
#define count(m)       (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1) + ((m) >> 6 & 1))
#define has(set, s)    (((set) >> (s)) & 1)

/* LeaderSchedule.generationOf */
#define generation(v)  (((v) >= FIRST) + ((v) >= SECOND))
#define LAST           (SECOND < VIEWS -> SECOND : FIRST)
/* Generation.hasSeat */
#define seats(v)       ((v) >= SECOND -> SEATS2 : ((v) >= FIRST -> SEATS1 : SEATS0))
#define SEATS          7
#define faults(n)      (((n) - 1) / 3)
#define quorumOf(n)    (((n) + faults(n)) / 2 + 1)
#ifdef BUG_OLD_QUORUM
#define quorum(v)      quorumOf(count(SEATS0))
#else
#define quorum(v)      ((v) >= SECOND -> quorumOf(count(SEATS2)) : ((v) >= FIRST -> quorumOf(count(SEATS1)) : quorumOf(count(SEATS0))))
#endif
#ifdef BUG_LEAVER_COUNTS
#define voices(set, v) count(((set) | liars) & (seats(v) | SEATS0))
#else
#define voices(set, v) count(((set) | liars) & seats(v))
#endif
#define isQuorum(set, v) (voices(set, v) >= quorum(v))
#ifdef BUG_LEAVER_VOUCHES
#define vouchers(set, v) count(((set) | liars) & (seats(v) | SEATS0))
#else
#define vouchers(set, v) voices(set, v)
#endif

/* A leaf is a view and one of two rival batches. 0 is the empty log. */
#define leaf(v, x)     (1 + 2 * (v) + (x))
#define viewOf(l)      (((l) - 1) / 2)
#define batchOf(l)     (((l) - 1) % 2)
#define rank(l)        (((l) + 1) / 2)

byte lock[SEATS];
byte certifiedIn[SEATS];          /* 0, or 1 + the latest generation of which it holds a certificate */
byte liars = LIARS, forgotten, losses;
bool hasRejoined;
byte prepared, certified;       /* Sets of leaves, less 1. */
byte nearlyCommitted;           /* Those of earlier generations to which the later liars' votes would give a quorum. */
byte speakers, allowed, proposed, commits;
byte v, s, l;
hidden byte i, j, covered, naming, oneLog;

#define isBelieved(l, set) (has(prepared, (l) - 1) || vouchers(set, v) > faults(count(seats(v))))
#define isHonest(s)    has(seats(v) & ~liars, s)

/* Epochs.isGateOpen. The code demands a batch of that generation's epochs, which only its views or later ones can certify. */
#ifdef BUG_NO_GATE
#define isGateOpen(s)  true
#else
#define isGateOpen(s)  (generation(v) < 2 || certifiedIn[s] >= generation(v))
#endif

#define milestone(name, condition) \
    if \
    :: condition -> c_code { static int isReached; if (!isReached) { isReached = 1; printf("reached %s\n", name); } } \
    :: else \
    fi

inline checkTheLog() {
    oneLog = (certified & 85) == 0 || (certified & 170) == 0;
    assert(oneLog)
}

/* Partition.followRecovery keeps the lock. Before it speaks in the view, a replica may lose its disk, and may take a certificate. */
inline enter() {
#ifdef BUG_LOCK_DROPPED
    lock[s] = (v == FIRST && certifiedIn[s] == 0 -> 0 : lock[s]);
#endif
    if
    :: v > 0 && losses < LOSSES ->
        printf("Replica %d loses its disk.\n", s);
        losses++;
        forgotten = forgotten | 1 << s;
        lock[s] = 0;
        certifiedIn[s] = 0
    :: true
    fi;
    select(l : 0 .. 2 * v);
    if
    :: l > 0 && has(certified, l - 1) && certifiedIn[s] <= generation(viewOf(l)) ->
        printf("Replica %d takes the certificate of view %d for batch %d.\n", s, viewOf(l), batchOf(l));
        certifiedIn[s] = 1 + generation(viewOf(l));
        lock[s] = (rank(l) > rank(lock[s]) -> l : lock[s])
    :: else
    fi;
    l = 0
}

/* Partition.maySpeak. Nobody has to receive a ViewChange, so each states its lock. */
inline findSpeakers() {
    for (i : 0 .. SEATS - 1) {
        speakers = speakers | (isHonest(i) && !has(forgotten, i) && isGateOpen(i)) << i
    }
}

/* A change is complete once every member's replica has a certificate of its generation. Nobody waits for one that has left. */
inline turnLiarIfComplete() {
    l = v >= LAST && (LATER & ~liars) != 0;
#ifndef BUG_NEXT_LIAR_TOO_SOON
    for (i : 0 .. SEATS - 1) {
        l = l && (!isHonest(i) || certifiedIn[i] > generation(v))
    }
#endif
    if
    :: l ->
        printf("Replica keys in the set %d begin to lie, as the change is complete.\n", LATER);
        liars = liars | LATER;
        speakers = speakers & ~LATER;
        /* Let the liars have forged every lock of the earlier generations. */
        prepared = prepared | ((1 << 2 * LAST) - 1);
        milestone("old-quorum-finished", (nearlyCommitted & ~certified) != 0);
        /* Inspector.requirePresentGeneration: nobody attests in an earlier generation, and the liars' ATTESTs alone are too few. */
#ifdef BUG_OLD_COMMITS_COUNT
        certified = certified | nearlyCommitted;
        checkTheLog()
#endif
    :: else
    fi;
    l = 0
}

/* Amnesia.rejoinIfSafe: it has certified as high as the locks of a quorum of others. */
inline rejoinIfSafe() {
    l = 0;
    for (i : 0 .. SEATS - 1) {
        l = l | (has(speakers, i) && (lock[i] == 0 || certifiedIn[s] > 0)) << i
    }
    if
#ifdef BUG_REJOIN_ON_THE_OLD_QUORUM
    :: has(forgotten, s) && voices(l, v) >= quorumOf(count(SEATS0)) ->
#else
    :: has(forgotten, s) && isQuorum(l, v) ->
#endif
        printf("Replica %d rejoins in view %d.\n", s, v);
        forgotten = forgotten & ~(1 << s);
        hasRejoined = true;
        speakers = speakers | isGateOpen(s) << s
    :: true
    fi;
    l = 0
}

/* Inspector.verifyNewView: the base is prepared or f + 1 name it, and the locks of a quorum do not outrank it. An empty one allows either batch. */
inline findBases() {
    for (j : 0 .. 2 * v) {
        covered = 0;
        naming = 0;
        for (i : 0 .. SEATS - 1) {
            covered = covered | (has(speakers, i) && rank(lock[i]) <= rank(j)) << i;
            naming = naming | (has(speakers, i) && lock[i] == j) << i
        }
        allowed = allowed | (isQuorum(covered, v) -> (j == 0 -> 3 : isBelieved(j, naming) << batchOf(j)) : 0)
    }
}

/* By Lemma 1, which concerns one view and so one generation, at most one batch is prepared. Any of its voters may go on to COMMIT. */
inline prepare() {
    select(l : 0 .. 2);
    if
    :: l < 2 && has(allowed, l) && isQuorum(speakers, v) ->
        printf("Replica votes prepare batch %d in view %d.\n", l, v);
        proposed = leaf(v, l);
        prepared = prepared | 1 << (proposed - 1)
    :: else -> speakers = 0
    fi;
    allowed = 0;
    l = 0
}

inline commit() {
    if
    :: has(speakers, s) ->
        printf("Replica %d votes COMMIT in view %d.\n", s, v);
        lock[s] = proposed;
        commits = commits | 1 << s
    :: true
    fi;
    speakers = speakers & ~(1 << s)
}

/* Of a view's votes, only what they add up to matters afterwards. */
inline endView() {
    if
    :: proposed > 0 ->
        j = proposed - 1;
        certified = certified | isQuorum(commits, v) << j;
        nearlyCommitted = nearlyCommitted | (v < LAST && LATER != 0 && isQuorum(commits | LATER, v)) << j;
        if
        :: v == VIEWS - 1 && has(certified, j) ->
            milestone("inherited-commit", has(certified, batchOf(proposed)));
            milestone("abandoned-lock", has(prepared, 1 - batchOf(proposed)));
            milestone("vote-after-rejoin", hasRejoined);
            milestone("later-liar", liars != LIARS)
        :: else
        fi
    :: else
    fi;
    proposed = 0;
    commits = 0
}

/* Honest seats are alike if they will leave and begin to lie together, so they are kept in order. */
#define future(s)      (has(LATER, s) << 2 | has(SEATS2, s) << 1 | (v < SECOND && has(SEATS1, s)))
#define standing(s)    (lock[s] << 3 | certifiedIn[s] << 1 | has(forgotten, s))
inline sortSeats() {
    for (i : 0 .. SEATS - 1) {
        lock[i] = lock[i] * isHonest(i);
        certifiedIn[i] = certifiedIn[i] * isHonest(i)
    }
    for (i : 0 .. SEATS - 2) {
        for (j : i + 1 .. SEATS - 1) {
            if
            :: isHonest(i) && isHonest(j) && future(i) == future(j) && standing(j) > standing(i) ->
                covered = lock[i]; lock[i] = lock[j]; lock[j] = covered;
                covered = certifiedIn[i]; certifiedIn[i] = certifiedIn[j]; certifiedIn[j] = covered;
                forgotten = forgotten ^ (has(forgotten, i) != has(forgotten, j)) * (1 << i | 1 << j)
            :: else
            fi
        }
    }
}

#define eachHonestSeat(step) for (s : 0 .. SEATS - 1) { atomic { if :: isHonest(s) -> step :: else fi } }
#define atOnce(steps)        atomic { skip; d_step { steps; skip } }

active proctype group() {
    for (v : 0 .. VIEWS - 1) {
        eachHonestSeat(enter());
        atOnce(sortSeats(); findSpeakers());
        atomic { turnLiarIfComplete() }
        eachHonestSeat(rejoinIfSafe());
        atOnce(findBases());
        atomic { prepare() }
        eachHonestSeat(commit());
        atOnce(endView(); sortSeats());
        checkTheLog()
    }
}

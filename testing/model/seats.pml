/*
 * One height while an exchange grows from FOUNDERS seats. View FIRST begins generation 1, and view SECOND generation 2. A replica is in
 * the generation of its view. The liars have signed everything, lead every view, and deliver what they like.
 *
 * Views come one after another, as in schedule.pml, and within each the seats take their steps in turn. Asks and restarts are left to
 * protocol.pml, which shows that a replica rejoins only above the views that it has forgotten. A quorum's COMMITs are a certificate.
 */
#ifndef SECOND
#define SECOND         VIEWS
#endif
#ifndef LIARS
#define LIARS          1        /* A set of seats is a bit mask. */
#endif
#define LATER_LIAR     2
#define count(m)       (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1) + ((m) >> 6 & 1))
#define has(set, s)    (((set) >> (s)) & 1)

/* LeaderSchedule.generationOf */
#define generation(v)  (((v) >= FIRST) + ((v) >= SECOND))
#ifdef BUG_TWO_SEATS_AT_ONCE
#define size(v)        (FOUNDERS + 2 * generation(v))
#else
#define size(v)        (FOUNDERS + generation(v))
#endif
#define faults(n)      (((n) - 1) / 3)
#define quorumOf(n)    (((n) + faults(n)) / 2 + 1)
#ifdef BUG_OLD_QUORUM
#define quorum(v)      quorumOf(FOUNDERS)
#else
#define quorum(v)      quorumOf(size(v))
#endif
#define voices(set, v) count(((set) | liars) & ((1 << size(v)) - 1))
#define isQuorum(set, v) (voices(set, v) >= quorum(v))

/* A leaf is a view and one of two rival batches. 0 is the empty log. */
#define leaf(v, x)     (1 + 2 * (v) + (x))
#define viewOf(l)      (((l) - 1) / 2)
#define batchOf(l)     (((l) - 1) % 2)
#define rank(l)        (((l) + 1) / 2)

byte lock[7];
byte certifiedIn[7];            /* 0, or 1 + the latest generation of which it holds a certificate */
byte liars = LIARS, forgotten, losses;
bool hasRejoined;
byte prepared, certified;       /* Sets of leaves, less 1. */
byte nearlyCommitted;           /* Those of generation 0 to which the later liar's vote would give a quorum. */
byte speakers, allowed, proposed, commits;
byte v, s, l;
hidden byte i, j, covered, oneLog;

#define isHonest(s)    (!has(liars, s))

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
    for (i : 0 .. size(v) - 1) {
        speakers = speakers | (isHonest(i) && !has(forgotten, i) && isGateOpen(i)) << i
    }
}

/* The larger f holds once every replica has a certificate of the last generation. */
inline turnLiarIfComplete() {
    l = generation(v) > 0 && faults(size(v)) > count(liars);
#ifndef BUG_NEXT_LIAR_TOO_SOON
    for (i : 0 .. size(v) - 1) {
        l = l && (!isHonest(i) || certifiedIn[i] > generation(v))
    }
#endif
    if
    :: l ->
        printf("Replica 1 begins to lie, as the change is complete.\n");
        liars = liars | LATER_LIAR;
        speakers = speakers & ~LATER_LIAR;
        /* Let the liars have forged every lock of generation 0. */
        prepared = prepared | ((1 << 2 * FIRST) - 1);
        milestone("old-quorum-finished", (nearlyCommitted & 3 & ~certified) != 0);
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
    for (i : 0 .. size(v) - 1) {
        l = l | (has(speakers, i) && (lock[i] == 0 || certifiedIn[s] > 0)) << i
    }
    if
#ifdef BUG_REJOIN_ON_THE_OLD_QUORUM
    :: has(forgotten, s) && voices(l, v) >= quorumOf(FOUNDERS) ->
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

/* Inspector.verifyNewView: the base is prepared, and the locks of a quorum do not outrank it. An empty one allows either batch. */
inline findBases() {
    for (j : 0 .. 2 * v) {
        covered = 0;
        for (i : 0 .. size(v) - 1) {
            covered = covered | (has(speakers, i) && rank(lock[i]) <= rank(j)) << i
        }
        allowed = allowed | (isQuorum(covered, v) -> (j == 0 -> 3 : has(prepared, j - 1) << batchOf(j)) : 0)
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
        nearlyCommitted = nearlyCommitted | (v < FIRST && FOUNDERS % 3 == 0 && isQuorum(commits | LATER_LIAR, v)) << j;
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

/* The honest seats of a generation are alike, but for the later liar's, so they are kept in order. */
#define standing(s)    (lock[s] << 3 | certifiedIn[s] << 1 | has(forgotten, s))
inline sortSeats() {
    for (i : 2 .. size(v) - 2) {
        for (j : i + 1 .. size(v) - 1) {
            if
            :: isHonest(j) && standing(j) > standing(i) ->
                covered = lock[i]; lock[i] = lock[j]; lock[j] = covered;
                covered = certifiedIn[i]; certifiedIn[i] = certifiedIn[j]; certifiedIn[j] = covered;
                forgotten = forgotten ^ (has(forgotten, i) != has(forgotten, j)) * (1 << i | 1 << j)
            :: else
            fi
        }
    }
}

#define eachHonestSeat(step) for (s : 0 .. size(v) - 1) { atomic { if :: isHonest(s) -> step :: else fi } }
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

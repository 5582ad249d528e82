/*
 * What must hold after every step, and what must happen in some run. docs/reference/protocol.md proves the former in "Why it is safe".
 * With FORKS_ONLY just the first property is checked, so that a planted bug has to fork the log and not merely break a lemma.
 */

hidden int descendants[LAST_BATCH + 1];   /* By batch, those that extend it. A batch extends itself. */
hidden int rivals[LAST_BATCH + 1];        /* By batch, those that lie on no chain with it. */
hidden int final;
hidden byte lastToLose;
hidden byte oneLog, oneChainInAView, commitSurvives, certifiedIsCommitted, rejoinsAbove, echoesStayGood;

inline relateBatches() {
    for (i : GENESIS .. LAST_BATCH) {
        for (j : GENESIS .. LAST_BATCH) {
            descendants[i] = descendants[i] | (extends(j, i) << j);
            rivals[i] = rivals[i] | ((!extends(j, i) && !extends(i, j)) << j)
        }
    }
}

inline checkProperties() {
    /* P2: all batches that are committed or certified, in whatever view, lie on one chain. So no height has two. */
    final = 0;
    for (j : 0 .. LAST_VIEW) {
        final = final | proofs.committed[j] | proofs.certified[j]
    }
    for (k : GENESIS .. LAST_BATCH) {
        oneLog = !has(final, k) || (final & rivals[k]) == 0;
        assert(oneLog)
    }
#ifndef FORKS_ONLY
    for (j : 0 .. LAST_VIEW) {
        /* P1 and P5: only what is committed has a certificate. */
        certifiedIsCommitted = (proofs.certified[j] & ~proofs.committed[j]) == 0;
        assert(certifiedIsCommitted);
        for (k : GENESIS .. LAST_BATCH) {
            /* Lemma 1: the prepared leaves of one view lie on one chain. */
            oneChainInAView = !has(proofs.prepared[j], k) || (proofs.prepared[j] & rivals[k]) == 0;
            assert(oneChainInAView);
            /* Lemma 2 and P1: every base that a later view could have, and every leaf prepared there, extends a committed batch. */
            if
            :: has(proofs.committed[j], k) ->
                for (i : j + 1 .. LAST_VIEW) {
                    commitSurvives = ((proofs.bases[i] | proofs.prepared[i]) & ~descendants[k]) == 0;
                    assert(commitSurvives)
                }
            :: else
            fi
        }
    }
#ifdef ANY_ORDER
    /* P8: no later view takes back what a view's echoes allow, or a liar could keep a replica out by leading it from view to view. */
    for (i : 0 .. 2) {
        echoesStayGood = !replica[i].hasForgotten || !isEchoedUpTo(i, replica[i].view) || mayRejoin(i);
        assert(echoesStayGood)
    }
#endif
#endif
}

/* P7: a replica that loses its disk now can rejoin only above the view that it was in. */
inline checkLoss(r) {
    lastToLose = r;
#ifndef FORKS_ONLY
    rejoinsAbove = firstEchoView(next(r)) > replica[r].view || firstEchoView(previous(r)) > replica[r].view;
    assert(rejoinsAbove)
#endif
}

/* ---- Milestones ---- */

/* A search in which nothing happens passes too. So a search prints each milestone that it reaches, and ./check demands them. */
#define milestone(name, condition) \
    if \
    :: condition -> c_code { static int isReached; if (!isReached) { isReached = 1; printf("reached %s\n", name); } } \
    :: else \
    fi

inline notePrepare(r, v, b) {
    /* It prepares a batch whose parent no quorum has prepared yet. */
    milestone("pipelining", v == 0 && !has(proofs.prepared[v], parent(b)));
    /* A proof has moved it off the chain that it had backed in this view. */
    milestone("chain-switch", (replica[r].prepares[v] & rivals[b]) != 0)
}

inline noteCommit(r, v, b) {
    if
    :: v == LAST_VIEW && height(b) == HEIGHTS && has(proofs.certified[v], b) ->
        /* The last view certifies a batch at the greatest height, */
        milestone("certificate", true);
        /* which is or follows one that the first view committed, */
        milestone("inherited-commit", v > 0 && (proofs.committed[0] & ~rivals[b]) != 0);
        /* or is a rival of one on which a replica was locked there, */
        milestone("abandoned-lock", ((replica[0].commits[0] | replica[1].commits[0] | replica[2].commits[0]) & rivals[b]) != 0);
        /* or needs the vote of the last replica to rejoin, which had forgotten its part in a commit. */
        milestone("vote-after-rejoin", LOSSES > 0 && losses == LOSSES && r == lastToLose && (replica[r].commits[0] & proofs.committed[0]) != 0)
    :: else
    fi
}

inline noteHeadStart(r, v) {
    /* It starts from a certified batch, and from below a lock that some replica holds. */
    milestone("head-start", replica[r].certified != GENESIS);
    milestone("head-start-below-a-lock", !isSettled(r, replica[next(r)].lock) && replica[next(r)].lockView < v)
}

inline noteRejoin(r) {
    /* Its present view's echoes demand more than it has, and an earlier view's do not. */
    milestone("rejoin-on-earlier-echoes", !isEchoedIn(r, replica[r].view) && replica[next(r)].echoedLock[replica[r].view] != NO_RANK &&
        replica[previous(r)].echoedLock[replica[r].view] != NO_RANK);
    /* The last of the disks that may be lost has been lost, and its replica is back. */
    milestone("last-rejoin", losses == LOSSES)
}

/* ---- Outcomes ---- */

/*
 * An outcome is which batches are prepared, committed and certified in each view, whatever their names. With LIST_OUTCOMES a search
 * prints a hash of each, so that ./check can see that the reductions lose none.
 */
#ifdef LIST_OUTCOMES
c_code {
    static unsigned long long hashOfSubtree(int b) {
        unsigned long long hash = 1;
        for (int v = 0; v < VIEWS; v++) {
            hash = 8 * hash + 4 * has(proofs.prepared[v], b) + 2 * has(proofs.committed[v], b) + has(proofs.certified[v], b);
        }
        if (2 * b < LAST_BATCH) {
            hash += hashOfSubtree(2 * b) + hashOfSubtree(2 * b + 1);
        }
        hash *= 0x9e3779b97f4a7c15;
        return (hash ^ hash >> 32) * 0xbf58476d1ce4e5b9;
    }

    static void printOutcome(void) {
        static unsigned long long printed[1 << 20];
        unsigned long long hash = hashOfSubtree(GENESIS);
        if (printed[hash >> 44] != hash) {
            printed[hash >> 44] = hash;
            printf("outcome %016llx\n", hash);
        }
    }
}
#define noteOutcome() c_code { printOutcome(); }
#else
#define noteOutcome() skip
#endif

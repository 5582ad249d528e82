/*
 * Keeps the search small. Spin runs the steps on the full state, but stores only a summary of it, and goes on from one state for
 * each summary. Two states have the same summary only if they differ in the names of the replicas, in the names of rival batches, or in
 * messages that no step can use any more. The summary is exact, not a hash. A mistake here could hide a run but never invent one.
 */

/* The model's variables are all hidden, so Spin stores none of them. It restores those listed here when it backtracks. */
#ifdef UNREDUCED
#define COMPARED "Matched"
#else
#define COMPARED "UnMatched"
#endif

c_track "replica" "3 * sizeof(struct Replica)" COMPARED
c_track "&proofs" "sizeof(struct Proofs)" COMPARED
c_track "&losses" "1" COMPARED
c_track "&turn" "1" COMPARED
c_track "&openView" "1" COMPARED
c_track "&lastToLose" "1" "UnMatched"

#ifdef UNREDUCED
#define summarize() skip
#else

#define VIEW_BITS    (2 + VIEWS / 5)
#define BATCH_BITS   (HEIGHTS + 1)
#define SET_BITS     (LAST_BATCH - 1)
#if LOSSES > 0
#define ECHO_BITS    7
#else
#define ECHO_BITS    0
#endif
#ifdef NEW_PARTITION
#define NEW_BITS     7
#else
#define NEW_BITS     0
#endif
#ifdef HEAD_START
#define STATED_BITS  2
#else
#define STATED_BITS  0
#endif
#define REPLICA_BITS (7 + NEW_BITS + 4 * VIEW_BITS + 4 * BATCH_BITS + VIEWS * 2 * SET_BITS + LAST_VIEW * (5 + STATED_BITS + ECHO_BITS))
#define REPLICA_BYTES ((REPLICA_BITS + 7) / 8)
#define PROOF_BYTES  ((2 + 2 * VIEW_BITS + VIEWS * 3 * SET_BITS + LAST_VIEW * 5 + 7) / 8)

byte summary[3 * REPLICA_BYTES + PROOF_BYTES];

#ifdef NEW_PARTITION
#define newPartitionState(r) \
    (replica[r].hasForgottenNew << 6 | replica[r].preparedInNew << 4 | replica[r].preparesInNew | replica[r].commitsInNew >> 2)
#else
#define newPartitionState(r) 0
#endif

#define summarize() c_code { summarizeState(now.summary); }

c_code {
    typedef unsigned __int128 Bits;

    static int least(int x, int y) { return x < y ? x : y; }
    static int most(int x, int y) { return x > y ? x : y; }
    static void put(Bits *bits, int width, int value) { *bits = *bits << width | (value & ((1 << width) - 1)); }
    static unsigned mix(unsigned x) { x *= 0x9e3779b1; return (x ^ x >> 15) * 0x85ebca6b; }

    /* The lowest view in which the replica could yet rejoin, now or after a loss to come. */
    static int firstRejoinView(int r) {
        if (replica[r].hasForgotten) {
            return most(replica[next(r)].echoesFrom, replica[previous(r)].echoesFrom);
        }
        return losses < LOSSES ? most(firstEchoView(next(r)), firstEchoView(previous(r))) : VIEWS;
    }

    static int renamedSet(int set, const int *name) {
        int renamed = 0;
        for (set &= ~3; set != 0; set &= set - 1) {
            renamed |= only(name[__builtin_ctz(set)]);
        }
        return renamed >> 2;
    }

    static void weigh(unsigned *weight, int set, unsigned salt) {
        for (; set != 0; set &= set - 1) {
            weight[__builtin_ctz(set)] += mix(salt);
        }
    }

    static void summarizeState(unsigned char *out) {
        /* The lowest views in which each replica can still vote, and can still lower the lock that it has announced. */
        int votesFrom[3], announcesFrom[3], prepares[3][VIEWS], commits[3][VIEWS], lowestLock[3][VIEWS], baseRank[VIEWS];
        for (int r = 0; r < 3; r++) {
            votesFrom[r] = maySpeak(r) ? least(replica[r].view, firstRejoinView(r)) : firstRejoinView(r);
            votesFrom[r] = most(votesFrom[r], openView);
            announcesFrom[r] = maySpeak(r) ? least(replica[r].view + 1, firstRejoinView(r)) : firstRejoinView(r);
        }

        /* Where a replica had got to in a closed view no longer matters. */
        int isStarted[3], tip[3], prepared[3];
        for (int r = 0; r < 3; r++) {
            int isLive = replica[r].view >= openView;
            isStarted[r] = isLive && replica[r].isStarted;
            tip[r] = isLive ? replica[r].tip : NO_BATCH;
            prepared[r] = isLive ? replica[r].prepared : NO_BATCH;
        }

        /*
         * A message counts only while it could still complete a quorum. A replica's own PREPARE also lets it vote COMMIT, which
         * for a committed leaf is no more than taking the lock. The ATTESTs follow from the COMMITs, and the bases from baseRank.
         */
        for (int v = 0; v < VIEWS; v++) {
            int x = replica[0].lowestLock[v], y = replica[1].lowestLock[v], z = replica[2].lowestLock[v];
            int isOpen = least(votesFrom[0], least(votesFrom[1], votesFrom[2])) <= v;
            baseRank[v] = isOpen ? most(least(x, y), least(most(x, y), z)) : NO_RANK;
            for (int r = 0; r < 3; r++) {
                int othersMayVote = least(votesFrom[next(r)], votesFrom[previous(r)]) <= v;
                int othersMayAnnounce = least(announcesFrom[next(r)], announcesFrom[previous(r)]) <= v;
                int mayComplete = othersMayVote ? ~proofs.prepared[v] : 0;
                int mayFollowUp = votesFrom[r] <= v ? ~(replica[r].commits[v] | proofs.committed[v]) : 0;
                prepares[r][v] = replica[r].prepares[v] & (mayComplete | mayFollowUp);
                commits[r][v] = othersMayVote ? replica[r].commits[v] & ~proofs.committed[v] : 0;
                lowestLock[r][v] = othersMayAnnounce && replica[r].lowestLock[v] < baseRank[v] ? replica[r].lowestLock[v] : NO_RANK;
            }
        }

        /* Of two rivals, the heavier gets the even name. Any weights are sound, and these mostly give mirror images one name. */
        unsigned weight[2 * LAST_BATCH + 2] = {0};
        int name[LAST_BATCH + 1] = {NO_BATCH, GENESIS};
        for (int r = 0; r < 3; r++) {
            unsigned salt = 64 * (1 + replica[r].view + 4 * lockRank(r) + 64 * isStarted[r] + 128 * replica[r].hasForgotten);
            weight[tip[r]] += mix(salt);
            weight[prepared[r]] += mix(salt + 1);
            for (int v = 0; v < VIEWS; v++) {
                weigh(weight, prepares[r][v], salt + 2 + v);
            }
        }
        for (int v = 0; v < VIEWS; v++) {
            weigh(weight, proofs.prepared[v], 1 + v);
        }
        for (int b = LAST_BATCH; b > GENESIS; b--) {
            weight[parent(b)] += mix(weight[b]);
        }
        for (int b = GENESIS + 1; b <= LAST_BATCH; b += 2) {
            int isSwapped = weight[b] < weight[b + 1];
            name[b] = 2 * name[parent(b)] + isSwapped;
            name[b + 1] = name[b] ^ 1;
        }

        Bits own[3] = {0}, shared = 0;
        for (int r = 0; r < 3; r++) {
            put(&own[r], VIEW_BITS, replica[r].view);
            put(&own[r], VIEW_BITS, losses < LOSSES ? replica[r].askedView : 0);
            put(&own[r], VIEW_BITS, losses < LOSSES ? replica[r].highestAsk : 0);
            put(&own[r], VIEW_BITS, replica[r].lockView);
            put(&own[r], 1, replica[r].hasForgotten);
            put(&own[r], 1, turn == r);
            put(&own[r], 1, isStarted[r]);
            put(&own[r], 4, replica[r].echoesFrom);
            put(&own[r], BATCH_BITS, name[prepared[r]]);
            put(&own[r], BATCH_BITS, name[replica[r].lock]);
            put(&own[r], BATCH_BITS, name[replica[r].certified]);
            put(&own[r], BATCH_BITS, name[tip[r]]);
            put(&own[r], NEW_BITS, newPartitionState(r));
            for (int v = 0; v < VIEWS; v++) {
                put(&own[r], SET_BITS, renamedSet(prepares[r][v], name));
                put(&own[r], SET_BITS, renamedSet(commits[r][v], name));
                if (v > 0) {
                    put(&own[r], 5, lowestLock[r][v]);
                    /* A stated height counts only while some replica can still vote in that view. */
                    put(&own[r], STATED_BITS, least(votesFrom[0], least(votesFrom[1], votesFrom[2])) <= v ? replica[r].statedHeight[v] : NO_RANK);
                }
                if (v > 0 && LOSSES > 0) {
                    put(&own[r], 5, replica[r].echoedLock[v]);
                    put(&own[r], 2, replica[r].echoedHeight[v]);
                }
            }
        }
        put(&shared, 2, losses);
        put(&shared, VIEW_BITS, openView);
        put(&shared, VIEW_BITS, turn > FREE ? turn - FREE : 0);

        for (int v = 0; v < VIEWS; v++) {
            put(&shared, SET_BITS, renamedSet(proofs.prepared[v], name));
            put(&shared, SET_BITS, renamedSet(proofs.committed[v], name));
            put(&shared, SET_BITS, renamedSet(proofs.certified[v], name));
            if (v > 0) {
                put(&shared, 5, baseRank[v]);
            }
        }

        /* The replicas are listed in order of their state. */
        _Static_assert(REPLICA_BYTES <= sizeof(Bits) && PROOF_BYTES <= sizeof(Bits), "These bounds need a wider summary.");
        for (int r = 0; r < 3; r++) {
            int place = 0;
            for (int other = 0; other < 3; other++) {
                place += own[other] < own[r] || (own[other] == own[r] && other < r);
            }
            memcpy(out + place * REPLICA_BYTES, &own[r], REPLICA_BYTES);
        }
        memcpy(out + 3 * REPLICA_BYTES, &shared, PROOF_BYTES);
    }
}
#endif

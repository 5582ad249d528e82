/*
 * A design that is not built: one statement moves all partitions that share an order of leaders. See journal/one-statement-for-many-partitions.md.
 *
 * It is checked as an abbreviation. The other models show that per-partition statements keep the log safe, if each is true. This one
 * shows that whatever a replica derives for one partition from the new statements is true in the same sense, at whatever later time it
 * does so. The order's other partitions appear only in that its floor may rise for no reason that this one can see.
 *
 * FLOORS has four seats, of which seat 3 lies, with their asks, views, restarts and lost disks.
 * Otherwise there is one speaker and one listener, with heights, a lane that loses messages, a lost disk, a new key and a recovery.
 */

#define max(x, y) ((x) > (y) -> (x) : (y))

#define milestone(name, condition) \
    if \
    :: condition -> c_code { static int isReached; if (!isReached) { isReached = 1; printf("reached %s\n", name); } } \
    :: else \
    fi

#ifdef FLOORS

/* How far above its view a replica may ask. The code has 2n. */
#define REACH 1

typedef Replica {
    byte floor;         /* The order's least view. A partition takes it up at its next use. */
    byte view;          /* The partition's own. */
    byte askedForAll;
    byte asked;
    bool isSilent;      /* in the partition, after a lost disk */
    byte noted;         /* For the one that is silent: this replica echoes its nonce in views above. */

    /* What the others may have heard, which no loss takes back. */
    byte saidAskAll;
    byte saidAsk;
    byte saidLeft
}
Replica replica[3];
byte losses, r, v;
hidden byte i, leftForGood, rejoinsAbove;

#define me              replica[r]
#define viewOf(p)       max(replica[p].view, replica[p].floor)
#define quorum(said)    (said(0) + said(1) + said(2) >= 2)
#define asksAll(p)      (replica[p].saidAskAll >= v)
#define asks(p)         (replica[p].saidAsk >= v)
#define echoes(p)       ((p) != r && v > replica[p].noted && viewOf(p) >= v)
#define isAnySilent     (replica[0].isSilent || replica[1].isSilent || replica[2].isSilent)

#ifdef BUG_ECHO_BELOW_THE_ORDERS_ASK
#define highestAsk(p)   max(replica[p].asked, viewOf(p))
#else
#define highestAsk(p)   max(max(replica[p].asked, replica[p].askedForAll), viewOf(p))
#endif

#ifdef BUG_FLOOR_NOT_APPLIED
#define votingView      me.view
#else
#define votingView      viewOf(r)
#endif

inline takeAStep() {
    if
    /* The limit on asks goes by the floor, which no partition's view is below. */
    :: v > max(me.askedForAll, me.floor) && v <= me.floor + REACH ->
        printf("Replica %d asks for view %d in the whole order.\n", r, v);
        me.askedForAll = v;
        me.saidAskAll = max(me.saidAskAll, v)
    :: !me.isSilent && v > max(me.asked, viewOf(r)) && v <= viewOf(r) + REACH ->
        printf("Replica %d asks for view %d in the partition.\n", r, v);
        me.asked = v;
        me.saidAsk = max(me.saidAsk, v)
    /* The statement lists a partition in which its sender is silent, and so says nothing about it. */
    :: v > me.floor && quorum(asksAll) ->
        printf("Replica %d raises the order's floor to %d, and says so.\n", r, v);
        me.floor = v;
        me.saidLeft = (me.isSilent -> me.saidLeft : max(me.saidLeft, v))
    :: v > viewOf(r) && quorum(asks) ->
        printf("Replica %d enters view %d in the partition, and says so.\n", r, v);
        me.view = v;
        me.saidLeft = (me.isSilent -> me.saidLeft : max(me.saidLeft, v))
    :: !me.isSilent && v == votingView ->
        printf("Replica %d votes in view %d.\n", r, v);
        leftForGood = v >= me.saidLeft;
        assert(leftForGood);
        milestone("vote-on-the-floor", v > me.view);
        milestone("vote-after-rejoin", losses == LOSSES && !isAnySilent)
#ifdef BUG_FLOOR_NOT_STORED
    :: v == 0 ->
        printf("Replica %d restarts.\n", r);
        me.floor = 0
#endif
    /* The replicas are alike, so the first loss is replica 0's. */
    :: v == 0 && r <= losses && losses < LOSSES && !isAnySilent ->
        printf("Replica %d loses its disk.\n", r);
        losses++;
        for (i : 0 .. 2) {
            replica[i].noted = (i == r -> 0 : highestAsk(i))
        }
        me.isSilent = true;
        me.floor = 0;
        me.view = 0;
        me.asked = 0;
        me.askedForAll = 0
    :: me.isSilent && quorum(echoes) ->
        printf("Replica %d rejoins in view %d.\n", r, v);
        rejoinsAbove = v > me.saidLeft;
        assert(rejoinsAbove);
        me.isSilent = false;
        me.view = max(me.view, v);
        me.asked = (v + REACH < VIEWS -> v + REACH : v);
        me.saidLeft = viewOf(r);
        for (i : 0 .. 2) {
            replica[i].noted = 0
        }
    :: else
    fi
}

/* What a higher number covers makes no difference any more. */
inline afterStep() {
    me.saidAsk = max(me.saidAsk, me.saidAskAll);
    me.asked = (me.asked > viewOf(r) -> me.asked : 0);
    me.askedForAll = (me.askedForAll > me.floor -> me.askedForAll : 0);
    me.view = (me.view > me.floor -> me.view : 0);
    r = 0;
    v = 0
}

active proctype group() {
    do
    :: atomic { select(r : 0 .. 2); select(v : 0 .. VIEWS - 1); takeAStep(); afterStep() }
    od
}

#else

/* A heartbeat names only the heights that have changed. A full one names all, and the first of each start is full. */
mtype = { FULL, CHANGE, LEFT };
#define MOST_MESSAGES 4

/* In place of a height: the statement lists the partition, or the speaker could have stated no height there. */
#define NOTHING 9

/* Kind, key, start, number in that start, the height, and for LEFT the height that a statement for this one partition would have had. */
chan lane = [2] of { mtype, bit, byte, byte, byte, byte };

/* The speaker. It is silent in the partition after a lost disk, before its rekey checkpoint, and without a recovery's base. */
byte head, lock, announced, start, number, sent;
bit key;
bool isSilent, hasLost, hasRecovered;

/* The listener. It keeps one statement for the order, and reads a partition's height only when that is next used. */
byte heard, heardStart, heardNumber, truth;
bit knownKey;
bool isWhole, hasStatement;

mtype kind;
bit itsKey;
byte itsStart, itsNumber, itsHeight, itsTruth;
hidden byte heightIsTrue;

#define maySend (sent < MOST_MESSAGES && len(lane) < 2)

inline send(what, height, ghost) {
    lane ! what, key, start, number, height, ghost;
    number++;
    sent++
}

inline restart() {
    start++;
    number = 0;
    announced = 0
}

#if defined(BUG_LOCK_NOT_LISTED)
#define isListed isSilent
#elif defined(BUG_SILENCE_NOT_LISTED)
#define isListed (lock > announced)
#else
#define isListed (isSilent || lock > announced)
#endif

inline speak() {
    if
    :: lock < HEIGHTS -> printf("Replica 0 locks height %d.\n", lock + 1); lock++
    :: head < lock -> printf("Replica 0 certifies height %d.\n", lock); head = lock
    :: isSilent -> printf("Replica 0 may speak again.\n"); isSilent = false
    :: maySend -> printf("Replica 0 announces all heights, and %d here.\n", head); announced = head; send(FULL, head, 0)
    :: maySend && number > 0 && head != announced -> printf("Replica 0 announces height %d.\n", head); announced = head; send(CHANGE, head, 0)
    :: maySend && number > 0 ->
        printf("Replica 0 says that it has left the order's view.\n");
        send(LEFT, (isListed -> NOTHING : 0), (isSilent -> NOTHING : lock))
    :: start == 0 -> printf("Replica 0 restarts.\n"); restart()
    :: !hasLost -> printf("Replica 0 loses its disk.\n"); hasLost = true; isSilent = true; head = 0; lock = 0; restart()
    :: key == 0 -> printf("Replica 0 gets a new key.\n"); key = 1; isSilent = true; restart()
    :: !hasRecovered ->
        printf("Replica 0 follows a recovery, which gives up its batches.\n");
        hasRecovered = true;
        isSilent = true;
        head = 0;
        lock = 0
    fi
}

inline hear() {
#ifndef BUG_GAP_IGNORED
    isWhole = isWhole && itsStart == heardStart && itsNumber == heardNumber + 1;
#endif
    heardStart = itsStart;
    heardNumber = itsNumber;
    if
    :: kind == LEFT ->
        hasStatement = isWhole && itsHeight != NOTHING;
        truth = itsTruth
    :: else ->
#ifndef BUG_STATEMENT_OUTLIVES_A_FALL
        /* A height that has risen since the statement is still a bound. One that has fallen is not. */
        hasStatement = hasStatement && itsHeight >= heard;
#endif
        heard = itsHeight;
        isWhole = isWhole || kind == FULL
    fi
}

inline listen() {
    if
    :: len(lane) > 0 ->
        lane ? kind, itsKey, itsStart, itsNumber, itsHeight, itsTruth;
        if
        :: itsKey == knownKey -> printf("Replica 1 takes a message.\n"); hear()
        :: printf("Replica 1 misses a message.\n")
        fi
    /* Thieves of the old key can send anything until the listener has heard of the new one. What they state themselves is a liar's word. */
    :: key > knownKey && maySend ->
        printf("Replica 1 takes a forged heartbeat with height 0.\n");
        heard = 0;
        heardStart = start;
        heardNumber = (number > 0 -> number - 1 : 0);
        isWhole = true;
        hasStatement = false
    :: key > knownKey ->
        printf("Replica 1 learns of the new key.\n");
        knownKey = key;
#ifndef BUG_HEIGHTS_OUTLIVE_THEIR_KEY
        isWhole = false;
#endif
        hasStatement = false
    :: hasStatement ->
        printf("Replica 1 uses the partition, and derives height %d.\n", heard);
        heightIsTrue = heard >= truth;
        assert(heightIsTrue);
        milestone("risen-height", heard > truth);
        milestone("after-all-three", hasLost && knownKey && hasRecovered && heardStart == start && truth > 0)
    fi
}

active proctype pair() {
end:
    do
    :: atomic { speak() }
    :: atomic { listen(); kind = 0; itsKey = 0; itsStart = 0; itsNumber = 0; itsHeight = 0; itsTruth = 0 }
    od
}

#endif

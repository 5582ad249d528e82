/*
 * Seven members, of which two lie. A third seat's key has been retired, the change is complete, and the key has leaked. Two honest
 * replicas start, and one of them may have forgotten the change with its disk. The other three honest ones know of it.
 */
#define QUORUM 5
#define LIARS 2

typedef Replica {
    bool knows;         /* of the change */
    bool isVouchedFor;
    /* Whose surveys it counts. */
    bool thief;
    bool other;
    byte liars;
    byte informed
}
Replica replica[2];
byte r;
bool countsAtMostFLiars = true, takesNoForgery = true;

#define me replica[r]

/* Core.hears: a connection carries the change ahead of any other frame. ByKey.dropRetired */
inline learn() {
    me.knows = true;
#ifndef BUG_WORD_OUTLIVES_ITS_KEY
    me.thief = false
#endif
}

/* Core.honours, Partition.maySpeak */
#ifdef BUG_LOCK_BEFORE_SURVEYS
#define believes true
#else
#define believes me.isVouchedFor
#endif

active proctype group() {
#ifndef BUG_COMPLETE_AT_A_QUORUM
    replica[1].knows = true;
#endif
end:
    do
    :: atomic {
        select(r : 0 .. 1);
        if
        :: !me.knows -> me.thief = true; printf("Replica %d hears the thief.\n", r)
        :: me.liars < LIARS -> me.liars++; printf("Replica %d hears a liar.\n", r)
        :: me.informed < 3 -> learn(); me.informed++; printf("Replica %d hears an informed peer.\n", r)
        :: replica[1 - r].knows -> learn(); me.other = true; printf("Replica %d hears the other, who knows.\n", r)
        :: !replica[1 - r].knows -> me.other = true; printf("Replica %d hears the other, who is unaware.\n", r)
        :: !me.knows && believes -> takesNoForgery = false; printf("Replica %d takes a lock that the thief completes.\n", r)
        fi;
        /* Amnesia.onSurvey */
        if
        :: !me.isVouchedFor && me.thief + me.other + me.liars + me.informed >= QUORUM - 1 ->
            me.isVouchedFor = true;
            countsAtMostFLiars = !me.knows || me.thief + me.liars <= LIARS;
            c_code { puts("reached vouched-for"); }
        :: else
        fi;
        assert(countsAtMostFLiars);
        assert(takesNoForgery)
    }
    od
}

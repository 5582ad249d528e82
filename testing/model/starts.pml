/*
 * One node of four, with two disks, and whether it notices that the one it starts from is old. Of its three peers one lies, and the
 * other two keep the latest envelope that has reached them. Counters are left out, since a clock that ran ahead makes them useless.
 */
#define BOOTS 5
#define NUMBERS (BOOTS + 1)

typedef Disk {
    byte last;              /* the number of its latest start */
    byte settled;           /* it has no nonce up to here */
    byte nonce[NUMBERS];
    bool hasAmnesia;
    bool isOld              /* not on the disk: the node has since voted from the other, and both honest peers heard it */
}
Disk disk[2];
byte numberOf[NUMBERS];     /* by boot, the start that its envelopes name, or 0 */
byte stored[2];             /* by honest peer, the boot of the latest envelope */
byte boot, d, shown;
bool oldDiskIsNoticed = true;

/* Amnesia.begin, Amnesia.settleStartsUpTo */
inline settle(number) {
    disk[d].hasAmnesia = true;
    disk[d].last = (number > disk[d].last -> number : disk[d].last);
    disk[d].settled = disk[d].last
}

/* Amnesia.onSurvey */
inline survey(seen) {
    if
    :: numberOf[seen] > disk[d].settled && disk[d].nonce[numberOf[seen]] != seen -> settle(numberOf[seen])
    :: else
    fi
}

active proctype node() {
    do
    :: boot == BOOTS -> break
    :: boot < BOOTS -> atomic {
        boot++;
        select(d : 0 .. 1);
        printf("Replica starts from disk %d.\n", d);
        if
        :: settle(0); printf("Replica finds its journal damaged, or its amnesia unfinished.\n")
        :: !disk[d].hasAmnesia
        fi;
        /* The liar shows any envelope, and one honest peer answers. */
        shown = 0;
        do
        :: shown < boot - 1 -> shown++
        :: break
        od;
        survey(shown);
        if
        :: shown = stored[0]
        :: shown = stored[1]
        fi;
        survey(shown);
        oldDiskIsNoticed = !disk[d].isOld || disk[d].hasAmnesia;
        assert(oldDiskIsNoticed);
        if
        :: disk[d].isOld && disk[d].nonce[1] > 0 -> c_code { puts("reached returning-disk"); }
        :: else
        fi;

        /* GroupCommit.numberThisStart */
        disk[d].last++;
        disk[d].nonce[disk[d].last] = boot;
        numberOf[boot] = disk[d].last;
        printf("Replica signs as start %d.\n", disk[d].last);
        if
        :: stored[0] = boot
        :: skip
        fi;
        if
        :: stored[1] = boot
        :: skip
        fi;

        /* Amnesia.endIfRejoined */
        if
#ifdef BUG_AMNESIA_ENDS_UNHEARD
        :: disk[d].hasAmnesia ->
#else
        :: disk[d].hasAmnesia && numberOf[stored[0]] > disk[d].settled && numberOf[stored[1]] > disk[d].settled ->
#endif
            disk[d].hasAmnesia = false;
            disk[d].isOld = false;
            printf("Replica ends its amnesia.\n")
        :: skip
        fi;
        if
        :: stored[0] == boot && stored[1] == boot -> disk[1 - d].isOld = true; printf("Replica votes, and is heard.\n")
        :: skip
        fi
    }
    od
}

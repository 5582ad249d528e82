package org.tallystick.simulator;

/** What a random run may add to the plain storm. Each changes what a seed means, and they can be mixed. */
public enum Variant {
    /** With {@link RandomGovernance}, rights and retention change during the storm. */
    POLITICS,
    /** With {@link RandomRosterChanges}, keys and machines change too, and the liars get the retired keys. */
    ROSTERS,
    /** With {@link RandomFaults#beginAmnesia}, every storm loses disks, and does so while topics are being placed. */
    AMNESIA,
    /** The storm may leave the members' clocks nearly as far apart as P8 allows, for good. */
    CLOCKS_APART,
    /** More publishers use IDs that expire, as the library's default ones do, and some outages outlast those. */
    EXPIRING_IDS,
    /** Apps write registers, and other processes read each write back as soon as it is acknowledged. */
    REGISTERS,
    /** Each member has a distance of its own, and each link a width. */
    LINKS,
    /** With {@link RandomRecoveries}, any number of disks is lost that leaves one honest holder of each batch. */
    RECOVERIES,
    /** The same, but every honest disk may be lost, so that a recovery gives up certified batches. */
    LOSSES,
    /** With {@link RandomSecrets}, one topic is encrypted, and its readers change during the storm. */
    SECRETS,

    /** Topics gain partitions during the storm, also in other groups, and subscribers must find those by themselves. */
    GROWTH,

    /** With {@link RandomColdHistory}, most members move history to object stores within seconds, and those fail too. */
    COLD,
    /** The same, and apps know mirrors of those stores and of copies with holes. Any number of the mirrors lie, stall, crawl or serve lost branches. */
    MIRRORS,

    /** With {@link RandomRosterChanges}, members join. Liars hide that, and more of them lie once the exchange can bear it. */
    RESIZES,

    /** With {@link RandomGuests}, guests gain and lose rights, expire, and ask about what is not theirs. */
    GUESTS
}

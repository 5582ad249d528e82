package org.tallystick.client.model;

import org.tallystick.ledger.governance.Topic;

/** @param countBefore how many partitions it had when the call began. That is the count asked for, if there was nothing to add */
public record TopicGrowth(Topic topic, int countBefore) {}

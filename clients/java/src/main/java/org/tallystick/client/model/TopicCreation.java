package org.tallystick.client.model;

import org.tallystick.ledger.governance.Topic;

/** @param alreadyExisted if so, the topic is an earlier one of this member, which has the terms asked for or was created with them */
public record TopicCreation(Topic topic, boolean alreadyExisted) {}

package org.tallystick.client.model;

import org.tallystick.ledger.governance.Topic;

/** @param alreadyExisted if so, the topic is the earlier one, whose partition count may differ from the one asked for */
public record TopicCreation(Topic topic, boolean alreadyExisted) {}

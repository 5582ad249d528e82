package org.tallystick.client.model;

import org.tallystick.ledger.governance.Topic;

/** @param alreadyExisted if so, the topic is the earlier one, whose owner and terms may differ from those asked for */
public record TopicCreation(Topic topic, boolean alreadyExisted) {}

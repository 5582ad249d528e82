package org.tallystick.client.model;

import java.util.List;
import org.tallystick.ledger.governance.Topic;

/** @param possiblyStale fewer than a quorum of members confirmed that there are no newer topics */
public record TopicList(List<Topic> topics, boolean possiblyStale) {}

/** The same load against seven Apache Kafka brokers. {@code KafkaSettings} holds every choice made on Kafka's behalf. */
package org.tallystick.bench.broker.kafka;

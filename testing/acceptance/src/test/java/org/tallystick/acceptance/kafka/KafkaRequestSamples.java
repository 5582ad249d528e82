package org.tallystick.acceptance.kafka;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.tallystick.gateway.wire.Apis;

/** Well-formed requests for the fuzzer to start from. */
final class KafkaRequestSamples {
    private KafkaRequestSamples() {}

    /** Every version that the gateway takes of every request, both empty and, where that reaches more code, filled in. */
    static List<byte[]> ofEveryKind(String topic) {
        var join = new JoinGroupRequestData()
                .setGroupId("fuzzed")
                .setProtocolType("consumer")
                .setSessionTimeoutMs(500);
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        var create = new CreateTopicsRequestData().setValidateOnly(true);
        create.topics().add(new CreatableTopic().setName(topic).setNumPartitions(1));
        var requests = new ArrayList<ApiMessage>(List.of(
                join,
                create,
                RawKafkaClient.batchOf(topic, RawKafkaClient.records(Compression.NONE, 5, 0, 0, "a")),
                fetchOf(topic),
                fetchOf("__receipts." + topic),
                new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic))),
                new ListOffsetsRequestData()
                        .setTopics(List.of(new ListOffsetsTopic()
                                .setName(topic)
                                .setPartitions(List.of(new ListOffsetsPartition())))),
                new OffsetCommitRequestData()
                        .setGroupId("alone")
                        .setTopics(List.of(new OffsetCommitRequestTopic()
                                .setName(topic)
                                .setPartitions(List.of(new OffsetCommitRequestPartition())))),
                new SyncGroupRequestData().setGroupId("fuzzed"),
                new DescribeGroupsRequestData().setGroups(List.of("fuzzed", "alone")),
                new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsResource()
                                .setResourceType(ConfigResource.Type.TOPIC.id())
                                .setResourceName(topic)))));
        Apis.all().forEach(api -> requests.add(api.messageType.newRequest()));
        return requests.stream()
                .flatMap(request -> ApiKeys.forId(request.apiKey()).allVersions().stream()
                        .filter(version -> Apis.takes(ApiKeys.forId(request.apiKey()), version))
                        .map(version -> RawKafkaClient.encode(request, version)))
                .toList();
    }

    private static FetchRequestData fetchOf(String topic) {
        return new FetchRequestData()
                .setTopics(List.of(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(999)))));
    }
}

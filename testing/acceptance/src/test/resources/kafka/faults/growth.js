// node growth.js PORT: a keyed record's answer is lost, and its topic grows before the connection closes or the request times out.
const { play, sleep, connect, remembering, Partitioners } = require('./rig')
const cases = []
for (const remedy of [false, true]) for (const how of ['closed', 'timeout']) cases.push(play(`remedy ${remedy}, ${how}`, {
  partitions: 2,
  client: { requestTimeout: 12000 },
  producer: remedy ? { createPartitioner: remembering(Partitioners.DefaultPartitioner) } : {},
}, async app => {
  const admin = connect('grower').admin(); await admin.connect()
  const at = (key, n) => Partitioners.DefaultPartitioner()({
    topic: 't', partitionMetadata: Array.from({ length: n }, (_, partitionId) => ({ partitionId, leader: 1 })), message: { key },
  })
  const key = [...'abcdefgh'].find(k => at(k, 7) > 1)
  app.once({ dropAnswer: true })
  const sent = app.send({ key, value: 'v' })
  await sleep(2000); await admin.createPartitions({ topicPartitions: [{ topic: app.topic, count: 7 }] }); await sleep(2000)
  if (how === 'closed') await app.hangUp()
  await sent
  return log => 'partitions ' + log.map(one => one.partition).sort()
}))
// One record can be led back to the first partition. Two are never dealt to the same one again.
for (const records of [1, 2]) cases.push(play(`no key, ${records} a send`, { partitions: 1 }, async app => {
  const admin = connect('grower').admin(); await admin.connect()
  app.once({ dropAnswer: true })
  const sent = app.send(...['v', 'w'].slice(0, records).map(value => ({ value })))
  while ((await admin.fetchTopicOffsets(app.topic))[0].high === '0') await sleep(100)
  await admin.createPartitions({ topicPartitions: [{ topic: app.topic, count: 7 }] })
  await app.hangUp()
  await sent
}))
Promise.all(cases).then(() => process.exit())

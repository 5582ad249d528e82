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
Promise.all(cases).then(() => process.exit())

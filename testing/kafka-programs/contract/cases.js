// node cases.js PORT: the stories of kafkajs that tools/kafka-contract adds to those of the acceptance tests.
const { play, sleep, createTopic } = require('../../acceptance/src/test/resources/kafka/faults/rig')
const order = log => `order ${log.filter(one => one.partition === 1).map(one => one.value)}`
const sendTwoUnawaited = app => Promise.all(['A', 'B'].map(value => app.send({ key: 'k', value, partition: 1 })))

Promise.all([
  play('no key, late tries with a question between them', { partitions: 12, client: { requestTimeout: 2500 } }, async app => {
    const other = `${app.topic}-other`
    await createTopic(other, 1)
    await app.send({ value: 'first' })
    app.once({ stallFor: 15000, cutAfter: 4000 })
    await Promise.all([
      app.send({ value: 'A' }), app.send({ value: 'B' }),
      sleep(1000).then(() => app.producer.send({ topic: other, messages: [{ key: 'k', value: 'C' }] })),
    ])
    await app.send({ value: 'further' }); await sleep(18000)
  }),
  play('no fault: connects anew, repeats a key elsewhere, and does not await it', {}, async app => {
    await app.send({ key: 'k', value: 'A', partition: 0 })
    await app.producer.disconnect(); await app.producer.connect()
    await sendTwoUnawaited(app)
    return order
  }),
  play('no fault: two sends that are not awaited', {}, async app => {
    await app.send({ key: 'k', value: 'first', partition: 0 })
    await sendTwoUnawaited(app)
    return order
  }),
]).then(() => process.exit())

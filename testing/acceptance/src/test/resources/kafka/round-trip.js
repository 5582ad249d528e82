// Usage: node round-trip.js BROKER TOPIC. Prints what it reads back, and then how much its group has committed.
const { Kafka, CompressionTypes } = require('kafkajs')

const [broker, topic] = process.argv.slice(2)
const COUNT = 200

async function main() {
  const kafka = new Kafka({ brokers: [broker] })
  const admin = kafka.admin()
  await admin.createTopics({ topics: [{ topic, numPartitions: 3 }] })

  const producer = kafka.producer()
  await producer.connect()
  const messages = Array.from({ length: COUNT }, (_, n) => ({ key: `key ${n}`, value: `message ${n}`, headers: { n: `${n}` } }))
  await producer.send({ topic, messages, compression: CompressionTypes.GZIP })
  await producer.disconnect()

  const consumer = kafka.consumer({ groupId: topic })
  await consumer.subscribe({ topic, fromBeginning: true })
  let left = COUNT
  await new Promise((done, fail) =>
    consumer
      .run({
        eachMessage: async ({ message }) => {
          console.log(`${message.value}` === `message ${message.headers.n}` ? `${message.value}` : 'a header is wrong')
          if (--left === 0) done()
        },
      })
      .catch(fail),
  )
  await consumer.disconnect()

  const [{ partitions }] = await admin.fetchOffsets({ groupId: topic, topics: [topic] })
  console.log(`committed ${partitions.reduce((sum, { offset }) => sum + Number(offset), 0)}`)
  await admin.disconnect()
}

main().catch(error => {
  console.error(error)
  process.exit(1)
})

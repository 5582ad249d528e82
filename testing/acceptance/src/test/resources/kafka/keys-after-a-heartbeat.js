// Usage: node keys-after-a-heartbeat.js BROKER TOPIC. Repeats a record without a key, and then begins six sends of one key together.
// Its partitioner gives that key to the sixth entry of the list of partitions.
const { Kafka, Partitioners, logLevel } = require('kafkajs')
const { setTimeout: sleep } = require('node:timers/promises')

const [broker, topic] = process.argv.slice(2)

function byPosition() {
  const stock = Partitioners.DefaultPartitioner()
  return choice => choice.message.key ? choice.partitionMetadata[5].partitionId : stock(choice)
}

async function main() {
  const kafka = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ idempotent: true, createPartitioner: byPosition })
  await producer.connect()
  for (let n = 0; n < 2; n++) {
    await sleep(1500 * n)
    await producer.send({ topic, messages: [{ value: 'ping' }] })
  }
  await Promise.all([0, 1, 2, 3, 4, 5].map(n => producer.send({ topic, messages: [{ key: 'abcd', value: `keyed ${n}` }] })))
  await producer.disconnect()
}

main().catch(error => {
  console.error(error)
  process.exit(1)
})

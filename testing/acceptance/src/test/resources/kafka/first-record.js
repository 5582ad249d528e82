// Usage: node first-record.js BROKER TOPIC. Prints the first record that the group of the topic's name is given.
const { Kafka, logLevel } = require('kafkajs')

const [broker, topic] = process.argv.slice(2)

async function main() {
  const consumer = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING }).consumer({ groupId: topic })
  await consumer.subscribe({ topic, fromBeginning: true })
  const value = await new Promise((done, fail) => {
    consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || fail(payload.error))
    consumer.run({ eachMessage: async ({ message }) => done(`${message.value}`) }).catch(fail)
  })
  console.log(value)
  await consumer.disconnect()
}

main().catch(error => {
  console.error(error)
  process.exit(1)
})

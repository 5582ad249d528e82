// Usage: node headers.js BROKER TOPIC COUNT. Prints the headers of the topic's first records, a line for each.
const { Kafka } = require('kafkajs')

const [broker, topic, count] = process.argv.slice(2)

async function main() {
  const consumer = new Kafka({ brokers: [broker] }).consumer({ groupId: topic })
  await consumer.subscribe({ topic, fromBeginning: true })
  let left = Number(count)
  await new Promise((done, fail) =>
    consumer
      .run({
        eachMessage: async ({ message }) => {
          console.log(Object.entries(message.headers).map(([name, value]) => `${name}=${value}`).join(','))
          if (--left === 0) done()
        },
      })
      .catch(fail),
  )
  await consumer.disconnect()
}

main().catch(error => {
  console.error(error)
  process.exit(1)
})

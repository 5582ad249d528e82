// Usage: node idempotent.js BROKER TOPIC. Sends each line of stdin by itself, with one idempotent producer.
const { Kafka, logLevel } = require('kafkajs')
const readline = require('node:readline')

const [broker, topic] = process.argv.slice(2)

async function main() {
  const producer = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING }).producer({ idempotent: true })
  await producer.connect()
  for await (const value of readline.createInterface({ input: process.stdin })) {
    await producer.send({ topic, messages: [{ value }] })
  }
  await producer.disconnect()
}

main().catch(error => {
  console.error(error)
  process.exit(1)
})

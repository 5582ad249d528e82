// Usage: node idempotent.js BROKERS TOPIC [patient]. Sends each line of stdin by itself, with one idempotent producer.
const { Kafka, logLevel } = require('kafkajs')
const readline = require('node:readline')

const [brokers, topic, patient] = process.argv.slice(2)

const retry = patient ? { retries: 1000, maxRetryTime: 1000 } : {}

async function main() {
  const producer = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING, retry }).producer({ idempotent: true })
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

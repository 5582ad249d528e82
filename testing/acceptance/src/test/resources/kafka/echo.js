// echo.js SERVERS TOPIC [USER]: sends the text of the file `step` five times a second, and prints what its group reads.
const fs = require('fs')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [servers, topic, username] = process.argv.slice(2)
const login = username && { ssl: { ca: [fs.readFileSync('cert.pem')] }, sasl: { mechanism: 'plain', username, password: 'secret' } }
const kafka = new Kafka({ brokers: servers.split(','), logLevel: logLevel.WARN, ...login })

async function main() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner })
  const consumer = kafka.consumer({ groupId: topic })
  await Promise.all([producer.connect(), consumer.connect()])
  await consumer.subscribe({ topic })
  await consumer.run({ eachMessage: async ({ message }) => console.log(`read ${message.value}`) })
  for (;;) {
    await producer.send({ topic, messages: [{ value: fs.readFileSync('step') }] }).catch(error => console.error(error.message))
    await new Promise(resolve => setTimeout(resolve, 200))
  }
}

main()

// unanswered.js SERVERS TOPIC [USER]: sends one record, waits for the file `go`, and then sends 0, 1, 2 and so on with acks=0.
const fs = require('fs')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [servers, topic, username] = process.argv.slice(2)
const login = username && { ssl: { ca: [fs.readFileSync('cert.pem')] }, sasl: { mechanism: 'plain', username, password: 'secret' } }
const kafka = new Kafka({ brokers: servers.split(','), logLevel: logLevel.WARN, connectionTimeout: 30000, ...login })
const pause = () => new Promise(resolve => setTimeout(resolve, 100))

async function main() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, metadataMaxAge: 3600000 })
  await producer.connect()
  await producer.send({ topic, messages: [{ value: 'first' }] })
  console.log('waiting')
  while (!fs.existsSync('go')) await pause()
  for (let n = 0; ; n++) {
    await producer.send({ topic, acks: 0, messages: [{ value: `${n}` }] }).catch(error => console.error(error.message))
    await pause()
  }
}

main()

// node topics.js ADDRESS...: prints the names of all topics.
const { Kafka, logLevel } = require('kafkajs')
const admin = new Kafka({ brokers: process.argv.slice(2), logLevel: logLevel.NOTHING }).admin()
admin.connect().then(() => admin.listTopics()).then(names => console.log(names.join('\n'))).then(() => admin.disconnect())

// node commit.js PORT JAVA CLASSPATH: a Java consumer's first commit arrives 5 s after its connection has closed.
const { faults, createTopic, port, OFFSET_COMMIT } = require('./rig')
const topic = `commits-${Date.now()}`

for (const id of ['assigned', 'subscribed']) faults.set(id, api => api === OFFSET_COMMIT && faults.delete(id) ? { lateBy: 5000 } : undefined)
createTopic(topic, 1).then(() => require('child_process')
  .spawn(process.argv[3], ['-Xmx256m', '-cp', process.argv[4], `${__dirname}/LateCommit.java`, `127.0.0.2:${port}`, topic], { stdio: ['ignore', 'inherit', 'ignore'] })
  .on('exit', process.exit))

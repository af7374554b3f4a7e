// Installs pg-boss's schema, and works off 200 jobs with a worker on each of PGPORTS.

const PgBoss = require('pg-boss')

const JOBS = 200

async function work (boss, failed) {
  while (await boss.getQueueSize('pay', { before: 'completed' }) > 0) {
    for (const { id, data } of await boss.fetch('pay', { batchSize: 5 })) {
      if (data.number % 20 === 0 && !failed.has(id)) {
        failed.add(id)
        await boss.fail('pay', id)
      } else {
        await boss.getDb().executeSql('INSERT INTO done VALUES ($1)', [data.number])
        await boss.complete('pay', id)
      }
    }
  }
}

async function main () {
  setTimeout(() => { throw new Error('the jobs took too long') }, 90000).unref()
  const bosses = process.env.PGPORTS.split(' ').map(port => new PgBoss({ port: Number(port) }))
  await Promise.all(bosses.map(boss => boss.start()))
  await bosses[0].createQueue('pay', { retryLimit: 1 })
  for (let number = 0; number < JOBS; number++) {
    await bosses[number % bosses.length].send('pay', { number }, { priority: number % 3 })
  }
  const failed = new Set()
  await Promise.all(bosses.map(boss => work(boss, failed)))
  await bosses[0].maintain()
  await Promise.all(bosses.map(boss => boss.stop({ graceful: false })))
}

main()

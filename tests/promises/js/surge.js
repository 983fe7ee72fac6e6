// Sends many short but costly reads at once, so that edges take more threads and shed calls.

const CALLERS = 800;
/** About as much work as an edge does on a loop, and not on a worker. */
const COUNT = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT max(i) FROM n";
const LEAST = 1500;

/** Each call has another answer than its neighbours. They are too many to record, so it counts them. */
export async function surge({ ledgers, seconds }, open) {
  const [end, counts] = [performance.now() + 1000 * seconds, { right: 0, wrong: 0, failed: 0 }];
  const work = async (_, number) => {
    const { name, token } = ledgers[number % ledgers.length];
    const { client } = open({ path: `${name}/`, token }, 1, "number");
    const judge = ({ rows }) => (rows[0]?.[0] === LEAST + number ? "right" : "wrong");
    while (performance.now() < end) {
      const reply = client.execute({ sql: COUNT, args: [BigInt(LEAST + number)] });
      counts[await reply.then(judge, () => "failed")]++;
    }
    client.close();
  };
  await Promise.all(Array.from({ length: CALLERS }, work));
  return counts;
}

// Reads back each of its writes, while two other readers share its bookmarks.
// The arguments are a gateway's host:port and a key.

import createClient from "openapi-fetch";
import { Bookmarks } from "./bookmarks";
import type { paths } from "./generated/openapi";

const WRITES = 20;

async function countMissedWrites(gateway: string, entity: string): Promise<number> {
  const db = createClient<paths>({ baseUrl: `http://${gateway}` });
  const bookmarks = new Bookmarks();

  async function read() {
    const { data, error } = await bookmarks.send(
      (bookmark) => db.POST("/v1/read", { body: { entities: [entity], bookmark, timeout_ms: 30_000 } }),
      (answer) => answer.data?.bookmark,
    );
    if (error) throw new Error(error.error.message);
    return data.entities[entity].scans?.value;
  }

  async function write(scans: number) {
    const { error } = await bookmarks.send(
      (bookmark) => db.POST("/v1/write", { body: { entity, set: { scans }, bookmark, timeout_ms: 30_000 } }),
      (answer) => answer.data?.bookmark,
    );
    if (error) throw new Error(error.error.message);
  }

  let missed = 0;
  for (let scans = 1; scans <= WRITES; scans++) {
    await Promise.all([read(), write(scans), read()]);
    if ((await read()) !== scans) missed++;
  }
  return missed;
}

countMissedWrites(process.argv[2], process.argv[3]).then((missed) => console.log(`missed ${missed}`));

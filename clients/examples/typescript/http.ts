// Gives a slot to a container, if it is free. The arguments are a gateway's host:port and a slot.

import { randomUUID } from "node:crypto";
import createClient from "openapi-fetch";
import type { paths } from "./generated/openapi";

async function claim(gateway: string, slot: string): Promise<void> {
  const db = createClient<paths>({ baseUrl: `http://${gateway}` });

  const read = await db.POST("/v1/read", { body: { entities: [slot], attributes: ["holder"] } });
  if (read.error) throw new Error(read.error.error.message);
  const { entities, position, bookmark, stamp } = read.data;
  if (entities[slot].holder) return console.log("taken");

  const body = {
    reads: [{ entity: slot, attributes: ["holder"], position }],
    writes: [{ entity: slot, set: { holder: "container/3" } }],
    id: { client: randomUUID(), sequence: 1, stamp },
    bookmark,
    timeout_ms: 30_000,
  };
  // If an answer is lost, send the very same request again. It gets the first outcome.
  for (let send = 0; send < 2; send++) {
    const { data, error } = await db.POST("/v1/transact", { body });
    if (data) console.log(`claimed at ${data.position}`);
    else if ("outcome" in error) console.log(`lost at ${error.position}`);
    else throw new Error(error.error.message);
  }
}

claim(process.argv[2], process.argv[3]);

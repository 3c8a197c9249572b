// Waits until a slot has a holder. The arguments are a gateway's host:port and a slot.

import { credentials, loadPackageDefinition } from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import type { WatchResponse__Output } from "./generated/meridian/v1/WatchResponse";
import type { ProtoGrpcType } from "./generated/service";

async function waitForHolder(gateway: string, slot: string): Promise<string> {
  const options = { includeDirs: ["../../../proto"], longs: String, defaults: true, oneofs: true };
  const loaded = loadPackageDefinition(loadSync("meridian/v1/service.proto", options));
  const { Meridian } = (loaded as unknown as ProtoGrpcType).meridian.v1;
  const db = new Meridian(gateway, credentials.createInsecure());

  const watch = db.watch({ filter: { entity: slot }, snapshot: true });
  for await (const { snapshot, events } of watch as AsyncIterable<WatchResponse__Output>) {
    const cells = snapshot?.entities.flatMap((entity) => entity.cells) ?? [];
    const sets = events?.entries.flatMap((entry) => entry.writes[0].set) ?? [];
    const holder = cells.find((it) => it.attribute === "holder") ?? sets.find((it) => it.name === "holder" && it.value);
    if (holder?.value?.string) {
      watch.on("error", () => db.close()).cancel();
      return holder.value.string;
    }
  }
  throw new Error("the watch ended");
}

waitForHolder(process.argv[2], process.argv[3]).then(console.log);

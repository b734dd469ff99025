/** Stories that a real cluster cannot be made to tell on cue. ../../cases.json has the rest. */

import { create, fromBinary, toBinary, type MessageInitShape } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import { createXXHash3 } from "hash-wasm";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { splitter } from "../src/connection.js";
import { Call, type Client, connect, type LockstepError, Read, Update } from "../src/index.js";
import * as pb from "../src/lockstep/v1/lockstep_pb.js";
import { build } from "../src/operation.js";
import { homePartition } from "../src/placement.js";
import { markToKeep } from "../src/routes.js";
import { THROTTLED, Throttles } from "../src/throttle.js";

type Fields = Omit<MessageInitShape<typeof pb.AnswerSchema>, "$typeName">;
/** An answer, a gRPC error, or none at all. */
type Reply = Fields | grpc.status | "silence";

const refusal = (code: string, retryable = true): Fields => ({
  status: pb.Status.REFUSED,
  reason: { code, retryable, retryAfterMs: 250 },
});
const COMMIT: Fields = { status: pb.Status.COMMITTED };
const SAVED: Fields = { status: pb.Status.SAVED };
const NO_TIME = refusal("clocks_disagree");
const HOT_KEY = refusal("hot_key");
const SLOW_DOWN = { ...refusal("overloaded"), slowDown: true };
const CRASH = grpc.status.UNAVAILABLE;
const CLAIM = new Call("shop.claim", [], { writes: ["{bob}/coins", "{drop}"] });

/** Tells a story with a client of three sequencers, and returns the copies that reached them. */
async function scripted(
  reply: (request: pb.Request, isBatched: boolean) => Reply,
  story: (client: Client, seen: pb.Request[]) => Promise<unknown>,
): Promise<pb.Request[]> {
  const seen: pb.Request[] = [];
  const cluster = create(pb.ClusterSchema, { requestTtlS: 600, logTimeMs: 10n });
  const status = create(pb.NodeStatusSchema, { serving: true });
  const server = new grpc.Server();
  const serve = (name: string, kind: string, handler: grpc.UntypedHandleCall) =>
    server.register(
      `/lockstep.v1.Lockstep/${name}`,
      handler,
      (bytes: Uint8Array) => Buffer.from(bytes),
      (bytes) => bytes,
      kind,
    );
  const unary = (name: string, handler: grpc.handleUnaryCall<Buffer, Uint8Array>) =>
    serve(name, "unary", handler);
  unary("Describe", (_, done) => done(null, toBinary(pb.ClusterSchema, cluster)));
  unary("GetStatus", (_, done) => done(null, toBinary(pb.NodeStatusSchema, status)));
  unary("Execute", (call, done) => {
    const request = fromBinary(pb.RequestSchema, call.request);
    seen.push(request);
    const answer = reply(request, false);
    if (typeof answer === "number") done({ code: answer });
    else if (answer !== "silence")
      done(null, toBinary(pb.AnswerSchema, create(pb.AnswerSchema, answer)));
  });
  serve("Pipeline", "serverStream", (call: grpc.ServerWritableStream<Buffer, Uint8Array>) => {
    for (const request of fromBinary(pb.RequestsSchema, call.request).requests.reverse()) {
      seen.push(request);
      const answer = reply(request, true);
      if (typeof answer !== "object") return void call.emit("error", { code: answer });
      const answers = [{ ...answer, sequence: request.sequence }];
      call.write(toBinary(pb.AnswersSchema, create(pb.AnswersSchema, { answers })));
    }
    call.end();
  });
  for (const zone of [0, 1, 2]) {
    const port = await promisify(server.bindAsync.bind(server))(
      "127.0.0.1:0",
      grpc.ServerCredentials.createInsecure(),
    );
    const node = { name: `seq-0-${zone}`, address: `127.0.0.1:${port}`, zone };
    cluster.nodes.push(create(pb.NodeSchema, { ...node, group: { case: "lane", value: 0 } }));
  }
  const client = await connect(cluster.nodes[0]?.address ?? "");
  try {
    await story(client, seen);
    return seen;
  } finally {
    client.close();
    server.forceShutdown();
  }
}

function ending(call: Promise<unknown>): Promise<string> {
  return call.then(
    () => "Committed",
    (error: Error) => error.name,
  );
}

function ids(requests: pb.Request[]): string[] {
  return [...new Set(requests.map(({ id }) => Buffer.from(id).toString()))];
}

function dates(requests: pb.Request[]): number[] {
  return ids(requests).map((id) => parseInt(/@t(.{12})/.exec(id)?.[1] ?? "0", 16));
}

const STORIES: [string, Reply[], string][] = [
  ["a hedge rescues a silent copy", ["silence", COMMIT], "Committed"],
  ["a passing refusal is retried", [refusal("no_leader"), CRASH, COMMIT], "Committed"],
  ["overload is not retried", [HOT_KEY, HOT_KEY, HOT_KEY], "Refused"],
  ["nor is a call that got no time", [NO_TIME, NO_TIME, NO_TIME], "Refused"],
  ["a refused hedge leaves a silent copy unsure", ["silence", HOT_KEY, HOT_KEY], "Unknown"],
  ["a refusal does not undo a lost connection", [CRASH, HOT_KEY, HOT_KEY, HOT_KEY], "Unknown"],
  ["a refusal does not undo a save", [SAVED, HOT_KEY, HOT_KEY, HOT_KEY], "Saved"],
];
for (const [name, script, expected] of STORIES) {
  await test(name, async () => {
    const seen = await scripted(
      () => script.shift() ?? COMMIT,
      async (client) =>
        assert.equal(await ending(client.execute(CLAIM, { timeoutMs: 3000 })), expected),
    );
    assert.match(ids(seen).join(), /^\{bob\}@t[0-9a-f]{44}$/);
  });
}

/** Sends crowds of calls until one has been batched. `reply` gets each call's number. */
async function batched(reply: (call: number, isBatched: boolean) => Reply): Promise<string[]> {
  let hasBatched = false;
  let endings: string[] = [];
  await scripted(
    ({ id }, isBatched) => {
      hasBatched ||= isBatched;
      return reply(Number(Buffer.from(id).toString()), isBatched);
    },
    async (client) => {
      const send = (id: number) =>
        client.execute(CLAIM, { id }).then(
          ({ result }) => result.toString(),
          ({ name, code }: LockstepError) => `${name} ${code}`,
        );
      for (let round = 0; !hasBatched; round++) {
        assert.ok(round < 500, "no calls were batched");
        endings = await Promise.all(CROWD.map(send));
      }
    },
  );
  return endings;
}
const CROWD = [...Array(60).keys()];

await test("each call in a batch gets its own answer", async () => {
  assert.deepEqual(
    await batched((call) => ({ ...COMMIT, result: Buffer.from(`${call}`) })),
    CROWD.map(String),
  );
});

await test("a batch that breaks is unknown, even if the token is then refused", async () => {
  const endings = await batched(() => grpc.status.UNAUTHENTICATED);
  assert.ok(endings.includes("Unknown disconnected"), endings.join());
});

await test("a batch with a lost history mark is refused", async () => {
  const endings = await batched((_, isBatched) =>
    isBatched ? grpc.status.FAILED_PRECONDITION : HOT_KEY,
  );
  assert.ok(
    endings.every((it) => it.startsWith("Refused")),
    endings.join(),
  );
});

await test("writes are dated by answers, and undated once a clock says that the time is old", async (t) => {
  const seen = await scripted(
    () => ({ ...COMMIT, position: {}, logTimeMs: 20n }),
    async (client) => {
      await client.execute(CLAIM);
      await client.execute(CLAIM);
      for (const clock of [Date, performance]) {
        const later = clock.now() + 61_000;
        const { mock } = t.mock.method(clock, "now", () => later);
        assert.doesNotMatch(client.newId("k").toString(), /@t/);
        mock.restore();
      }
    },
  );
  assert.deepEqual(dates(seen), [10, 20]);
});

/** Commits an id of the present time, and gives an older one the answer `late`. */
function anHourOn(late: Fields): (request: pb.Request) => Fields {
  return (request) => ({ ...(dates([request])[0] === 10 ? late : COMMIT), logTimeMs: 3_600_000n });
}

await test("an expired id is replaced only if its caller has not seen it", async () => {
  const seen = await scripted(anHourOn(refusal("expired", false)), async (client) => {
    const id = client.newId("bob");
    await client.execute(CLAIM);
    await assert.rejects(client.execute(CLAIM, { id }), { name: "Refused", code: "expired", id });
  });
  assert.deepEqual(dates(seen), [10, 3_600_000, 10]);
});

await test("an id that may have run is never replaced", async () => {
  const seen = await scripted(anHourOn({ reason: { code: "forgotten" } }), (client) =>
    assert.rejects(client.execute(CLAIM), { name: "Unknown", code: "forgotten" }),
  );
  assert.deepEqual(dates(seen), [10]);
});

await test("closing leaves a request in flight unknown, and refuses the next", async () => {
  await scripted(
    () => "silence",
    async (client, seen) => {
      const claim = ending(client.execute(CLAIM));
      while (seen.length === 0) await sleep(10);
      client.close();
      assert.deepEqual([await claim, await ending(client.execute(CLAIM))], ["Unknown", "Refused"]);
    },
  );
});

await test("a change to a module names its version, and is refused if it was never sent", async () => {
  const listing = { ...COMMIT, modules: [{ name: "shop", version: 4, disabled: ["buy"] }] };
  const seen = await scripted(
    ({ operation }) => (operation.case === "deploy" ? { reason: { code: "forgotten" } } : listing),
    async (client) => {
      await client.rollBack("shop");
      await client.disable("shop.buy");
      await client.enable("shop.buy");
      await assert.rejects(client.deploy("shop", Buffer.alloc(0)), { name: "Refused" });
    },
  );
  const changes = seen.flatMap(({ operation: { case: verb, value } }) =>
    value && "version" in value ? `${verb} ${value.version}` : [],
  );
  assert.deepEqual([...new Set(changes)], ["rollBack 5", "disable 4", "enable 5", "deploy 4"]);
});

await test("each outcome lets two more calls out, until the throttle ends", () => {
  const throttles = new Throttles();
  const learn = (answer: Fields) => throttles.learn("trade", create(pb.AnswerSchema, answer), 0);
  const sent = (callClass: string, nowMs: number) =>
    [...Array(1000).keys()].filter(() => !throttles.takeCredit(callClass, nowMs)).length;
  learn(SLOW_DOWN);
  assert.deepEqual([sent("trade", 0), sent("view", 0)], [64, 1000]);
  [SLOW_DOWN, COMMIT].forEach(learn);
  assert.deepEqual([sent("trade", 0), sent("trade", 100)], [2, 1000]);
});

await test("a client that is told to slow down holds calls back, with the cluster's advice", async () => {
  await scripted(
    () => SLOW_DOWN,
    async (client) => {
      for (let call = 0; call < 2000; call++) {
        const error = (await client.execute(CLAIM).catch((it: unknown) => it)) as LockstepError;
        assert.deepEqual([error.code, error.retryAfterMs], ["overloaded", 250]);
        if (error.message === THROTTLED) return;
      }
      assert.fail("every call was sent");
    },
  );
});

await test("a request is sent as it was when the call began", async () => {
  const value = Buffer.from("a");
  const update = new Update().put("k", value);
  const [seen] = await scripted(
    () => COMMIT,
    (client) => {
      const sending = client.execute(update);
      update.put("other", value.fill("b"));
      return sending;
    },
  );
  assert.ok(seen?.operation.case === "update");
  assert.deepEqual(
    seen.operation.value.mutations.map(({ change }) => String(change.value)),
    ["a"],
  );
});

await test("values that would be changed or dropped are refused before anything is sent", async () => {
  const seen = await scripted(
    () => COMMIT,
    async (client) => {
      for (const args of [
        "ab",
        new Set(["a"]),
        [1.5],
        [2 ** 53],
        [null],
        [undefined],
        ["\ud800"],
      ]) {
        assert.throws(() => new Call("m.p", args as never), TypeError);
      }
      assert.throws(() => new Read(["k"] as never), TypeError);
      assert.throws(() => new Update().add("k", "1" as never), TypeError);
      await assert.rejects(client.execute(new Update().add("k", 2n ** 63n)), /int64/);
      await assert.rejects(client.execute(CLAIM, { ID: "a" } as never), /no option named "ID"/);
      await assert.rejects(client.feed({ share: -1 }).next(), /uint32/);
    },
  );
  assert.deepEqual(seen, []);
});

await test("no argument is dropped, wherever it stands", async () => {
  const wrong = (value: unknown) => value as never;
  const seen = await scripted(
    () => COMMIT,
    async (client) => {
      const slips = [
        ...[17, 17n, true, "", [], new Map([["id", 17]]), Promise.resolve(17), CLAIM].flatMap(
          (it) => [
            () => client.execute(CLAIM, wrong(it)),
            () => client.save(CLAIM, wrong(it)),
            () => client.rollBack("shop", wrong(it)),
            () => client.deletePrefix("{a}", wrong(it)),
            () => client.feed(wrong(it)).next(),
            () => new Call("m.p", [], wrong(it)),
            () => new Read(wrong(it)),
          ],
        ),
        () => client.execute(CLAIM, {}, wrong({ id: 17 })),
        () => client.execute(CLAIM, { id: "" }),
        () => client.rollBack("shop", { to: 0 }),
        () => new Call("m.p", [], {}, wrong({ id: 17 })),
        () => new Call("m.p", [], { discover: wrong("false") }),
        () => new Update(wrong({ mutations: [] })),
        () => new Update().delete("a", wrong("b")),
      ];
      for (const slip of slips) {
        await assert.rejects(Promise.resolve().then<unknown>(slip), TypeError, String(slip));
      }
    },
  );
  assert.deepEqual(seen, []);
});

await test("a prefix that is partly deleted is not refused", async () => {
  const pages = [{ status: pb.Status.COMMITTED, result: Buffer.from("1000") }];
  const refusal = { status: pb.Status.REFUSED, reason: { code: "overloaded", retryable: true } };
  await scripted(
    () => pages.pop() ?? refusal,
    (client) =>
      assert.rejects(client.deletePrefix("{a}"), { name: "Unknown", code: "partly_deleted" }),
  );
});

await test("messages are found however their stream is cut", () => {
  const stream = Buffer.from("\0\0\0\0\x03abc\0\0\0\0\0\0\0\0\0\x01d");
  for (let size = 1; size <= stream.length; size++) {
    const messages: string[] = [];
    const split = splitter((message) => messages.push(message.toString()));
    for (let at = 0; at < stream.length; at += size) split(stream.subarray(at, at + size));
    assert.deepEqual(messages, ["abc", "", "d"]);
  }
});

interface Vector {
  name: string;
  request: { op: string; id?: string } & Partial<Record<string, string[]>>;
  partitions: number;
  partition?: number;
}

await test("requests are placed as the shared vectors say", async () => {
  const file = readFileSync(new URL("../../../placement.json", import.meta.url), "utf8");
  const xxh3 = await createXXHash3();
  for (const { name, request, partitions, partition } of JSON.parse(file) as Vector[]) {
    const { op, id, keys, prefixes, writes, reads, deposits } = request;
    const { write_prefixes: writePrefixes, read_prefixes: readPrefixes } = request;
    const update = new Update();
    request.mutations?.forEach((key) => update.delete(key));
    request.checks?.forEach((key) => update.exists(key));
    const call = new Call("m.p", [], { writes, writePrefixes, reads, readPrefixes, deposits });
    const operation = op === "read" ? new Read({ keys, prefixes }) : op === "call" ? call : update;
    assert.equal(
      homePartition(build(operation, id), { partitions, slotOwners: [] }, xxh3),
      partition,
      name,
    );
  }
});

await test("a late answer does not replace a mark that its sequencer has not checked", () => {
  const [first, lost, other] = ["0000000000000001-a", "0000000000000002-a", "0000000000000003-b"];
  assert.equal(markToKeep(first, lost, ""), lost);
  assert.equal(markToKeep(lost, other, first), lost);
  assert.equal(markToKeep(lost, other, lost), other);
});

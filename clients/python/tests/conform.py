"""Runs the shared cases through the Python client. clients/README.md describes its lines."""

import asyncio
import json
import sys
from collections.abc import AsyncIterator
from dataclasses import astuple
from pathlib import Path
from typing import Any

import lockstep

Json = dict[str, Any]
watches: dict[str, tuple[AsyncIterator[lockstep.WatchUpdate], dict[bytes, bytes]]] = {}


async def main() -> None:
    try:
        client = await lockstep.connect(sys.argv[1])
    except (lockstep.Error, ValueError) as error:
        print(json.dumps({"error": str(error)}))
        return
    print("{}", flush=True)
    async with client:
        while line := await asyncio.to_thread(sys.stdin.readline):
            answers = await asyncio.gather(*(run(client, **each) for each in json.loads(line)))
            print(json.dumps(answers), flush=True)


async def run(
    client: lockstep.Client,
    op: str,
    timeout_ms: int,
    id: str | None = None,
    saved_only: bool = False,
    **fields: Any,
) -> Json:
    timeout = timeout_ms / 1000
    try:
        if op == "deploy":
            code = Path(fields["file"]).read_bytes()
            module = await client.deploy(fields["name"], code, timeout=timeout)
            return {"status": "committed", "version": module.version}
        if op == "delete_prefix":
            deleted = await client.delete_prefix(fields["key"], timeout=timeout)
            return {"status": "committed", "deleted": deleted}
        if op == "new_id":
            return {"status": "committed", "id": client.new_id(fields["key"]).decode()}
        if op == "feed":
            fed, feed = 0, client.feed(fields["cursor"])
            while fed < fields["count"]:
                fed += len((await anext(feed)).transactions)
            return {"status": "committed", "fed": fed}
        if op == "follow":
            return await follow(client, **fields)
        if op == "look_up":
            found = await client.look_up(id or "", timeout=timeout)
            return {"status": "committed", "found": found and describe(found)}
        if saved_only:
            await client.save(operation(op, fields), id=id or None, timeout=timeout)
            return {"status": "saved"}
        return describe(await client.execute(operation(op, fields), id=id or None, timeout=timeout))
    except lockstep.Error as error:
        return describe(error)


async def follow(client: lockstep.Client, prefix: str, until: list[list[str]]) -> Json:
    updates, rows = watches.setdefault(prefix, (client.watch(prefix), {}))
    before: list[object] = []
    while True:
        (update := await anext(updates)).apply_to(rows)
        view = [[key.decode(), value.decode()] for key, value in sorted(rows.items())]
        if not update.stale and view == until:
            return {"status": "committed", "before": before}
        before.append("stale" if update.stale else view)


def operation(op: str, fields: Json) -> lockstep.Operation:
    if "ranges" in fields:
        fields = {**fields, "ranges": [lockstep.Range(**each) for each in fields["ranges"]]}
    if op == "read":
        max_age_ms = fields.pop("max_age_ms", None)
        return lockstep.Read(**fields, max_age=max_age_ms and max_age_ms / 1000)
    if op == "call":
        return lockstep.Call(**fields)
    update = lockstep.Update()
    for verb, *arguments in fields.get("checks", []) + fields.get("mutations", []):
        getattr(update, verb)(*arguments)
    return update


def describe(answer: lockstep.Committed | lockstep.Error) -> Json:
    position = answer.position and astuple(answer.position)
    head = {"status": type(answer).__name__.lower(), "position": position}
    if isinstance(answer, lockstep.Committed):
        rows = [(key.decode(), value.decode()) for key, value in answer.rows.items()]
        age_ms = round(1000 * answer.age)
        return {**head, "result": answer.result.decode(), "rows": rows, "age_ms": age_ms}
    reason = {"code": answer.code, "message": answer.message, "retryable": answer.retryable}
    return {**head, **reason, "id": (answer.id or b"").decode()}


if __name__ == "__main__":
    asyncio.run(main())

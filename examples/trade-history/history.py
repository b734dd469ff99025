"""Keeps the marketplace's trades in PostgreSQL, each exactly once.

A page's trades and its cursor are stored in one transaction. So whenever this program or
PostgreSQL stops, the stored cursor is just after the stored trades.
"""

import argparse
import asyncio
import sys
from datetime import UTC, datetime

import psycopg

import lockstep

SCHEMA = """
CREATE TABLE IF NOT EXISTS trades (
    epoch bigint, index bigint, PRIMARY KEY (epoch, index),
    request_id bytea, traded_at timestamptz NOT NULL,
    seller text NOT NULL, buyer text NOT NULL, item text NOT NULL, price bigint NOT NULL
);
CREATE INDEX IF NOT EXISTS sales ON trades (seller, traded_at);
CREATE INDEX IF NOT EXISTS purchases ON trades (buyer, traded_at);
CREATE TABLE IF NOT EXISTS feed_cursors (name text PRIMARY KEY, cursor text NOT NULL);
INSERT INTO feed_cursors VALUES ('trades', '') ON CONFLICT DO NOTHING;
"""


async def store(database: psycopg.AsyncConnection, cursor: str, page: lockstep.FeedPage) -> None:
    async with database.transaction(), database.cursor() as sql:
        advance = "UPDATE feed_cursors SET cursor = %s WHERE name = 'trades' AND cursor = %s"
        await sql.execute(advance, (page.cursor, cursor))
        if sql.rowcount != 1:
            raise RuntimeError("another copy of this program has moved the cursor")
        async with sql.copy("COPY trades FROM STDIN") as rows:
            for trade in page.transactions:
                at, time = trade.position, datetime.fromtimestamp(trade.time_ms / 1000, UTC)
                seller, buyer, item, price = (arg.decode() for arg in trade.args[:4])
                await rows.write_row(
                    (at.epoch, at.index, trade.id, time, seller, buyer, item, price)
                )


async def connect(endpoints: str) -> lockstep.Client:
    while True:
        try:
            return await lockstep.connect(endpoints)
        except lockstep.Refused as error:
            if not error.retryable:
                raise
            print(f"waiting for Lockstep: {error}", file=sys.stderr)
            await asyncio.sleep(1)


async def main(endpoints: str, postgres: str) -> None:
    async with (
        await psycopg.AsyncConnection.connect(postgres, autocommit=True) as database,
        await connect(endpoints) as client,
    ):
        await database.execute(SCHEMA)
        # The lock waits for the last commit of a copy that has just been killed.
        stored = "SELECT cursor FROM feed_cursors WHERE name = 'trades' FOR UPDATE"
        [(cursor,)] = await (await database.execute(stored)).fetchall()
        async for page in client.feed(cursor, procedures=["marketplace.trade"]):
            await store(database, cursor, page)
            cursor = page.cursor


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", help="HOST:PORT of any node")
    parser.add_argument("postgres", help="a connection string, such as dbname=shop")
    options = parser.parse_args()
    try:
        asyncio.run(main(options.endpoints, options.postgres))
    except (lockstep.Error, psycopg.OperationalError, RuntimeError) as error:
        sys.exit(f"error: {error}")

"""The bound on the requests in flight."""

import asyncio

from lockstep._room import Room


def test_no_place_is_lost_to_a_waiter_that_gives_up() -> None:
    async def story() -> None:
        room = Room(1)
        assert await room.enter(0) and not await room.enter(0.01)
        early, late, patient = (asyncio.create_task(room.enter(60)) for _ in range(3))
        await asyncio.sleep(0)
        early.cancel()
        room.leave()
        late.cancel()
        assert await patient and not await room.enter(0)
        room.leave()
        assert await room.enter(0)

    asyncio.run(story())

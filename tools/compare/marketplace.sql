-- The marketplace for PostgreSQL, in the shape that suits it best: a player is one row with room
-- to spare, so a trade is two updates that touch no index, in one round trip.

CREATE TABLE players (id int PRIMARY KEY, coins bigint NOT NULL, items bigint[] NOT NULL) WITH (fillfactor = 70);
CREATE TABLE drop_stock (sold bigint NOT NULL, takings bigint NOT NULL);

INSERT INTO players
SELECT id, 1000000000, ARRAY(SELECT generate_series(id * 8::bigint, id * 8::bigint + 7))
FROM generate_series(1, :players) AS id;
INSERT INTO drop_stock VALUES (0, 0);
VACUUM ANALYZE;

-- pgbench cannot know who owns what, so whichever of the two has an item sells it. If neither has,
-- nothing is written, and it still counts as a trade.
CREATE FUNCTION trade(one int, other int, price int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    low players;
    high players;
    seller players;
    buyer players;
BEGIN
    -- Locking in order of id rules out deadlocks.
    SELECT * INTO STRICT low FROM players WHERE id = least(one, other) FOR UPDATE;
    SELECT * INTO STRICT high FROM players WHERE id = greatest(one, other) FOR UPDATE;
    IF high.items = '{}' OR (one = low.id AND low.items <> '{}') THEN
        seller := low; buyer := high;
    ELSE
        seller := high; buyer := low;
    END IF;
    IF seller.items <> '{}' AND buyer.coins >= price THEN
        UPDATE players SET coins = coins + price, items = items[2:] WHERE id = seller.id;
        UPDATE players SET coins = coins - price, items = items || seller.items[1] WHERE id = buyer.id;
    END IF;
END $$;

-- Copy n of the drop is item -n.
CREATE FUNCTION claim(buyer int, price int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    copy bigint;
BEGIN
    UPDATE drop_stock SET sold = sold + 1, takings = takings + price RETURNING sold INTO copy;
    UPDATE players SET coins = coins - price, items = items || -copy WHERE id = buyer AND coins >= price;
    IF NOT FOUND THEN
        RAISE 'player % cannot pay', buyer;
    END IF;
END $$;

-- Coins are conserved, every item has one owner, and the copies sold are the claims acknowledged.
CREATE FUNCTION audit(claims bigint) RETURNS boolean LANGUAGE sql AS $$
    SELECT coins + takings = players * 1000000000 AND sold = claims AND owned = players * 8 + sold AND owned = kinds
    FROM drop_stock,
        (SELECT count(*) AS players, sum(coins) AS coins FROM players) AS wallets,
        (SELECT count(*) AS owned, count(DISTINCT item) AS kinds FROM players, unnest(items) AS item) AS items
$$;

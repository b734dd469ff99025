-- The exchange for PostgreSQL. It pays makers in the same transaction, and its offers never expire.
-- These run READ COMMITTED, which is quickest: a lock makes the book serial, and buyers skip each other's lots.

CREATE TABLE traders (id int PRIMARY KEY, coins bigint NOT NULL, goods bigint NOT NULL) WITH (fillfactor = 70);
INSERT INTO traders SELECT id, 1000000000, 1000000000 FROM generate_series(1, :players) AS id;
-- Shelf 0 has the bids, 1 the asks and 2 the lots.
CREATE TABLE offers (shelf int, rank int, turn bigserial, price int, count int, maker int, PRIMARY KEY (shelf, rank, turn));
CREATE TABLE fees (amount int);
VACUUM ANALYZE traders;

CREATE FUNCTION offer(trader int, onto int, cost int, units int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE traders SET coins = coins - (onto = 0)::int * cost * units, goods = goods - (onto > 0)::int * units WHERE id = trader;
    INSERT INTO offers (shelf, rank, price, count, maker) VALUES (onto, CASE onto WHEN 0 THEN -cost ELSE cost END, cost, units, trader);
END $$;

CREATE FUNCTION fill(taker int, o offers, units int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    worth int := units * o.price;
BEGIN
    IF units = o.count THEN
        DELETE FROM offers WHERE (shelf, rank, turn) = (o.shelf, o.rank, o.turn);
    ELSE
        UPDATE offers SET count = count - units WHERE (shelf, rank, turn) = (o.shelf, o.rank, o.turn);
    END IF;
    IF o.shelf = 0 THEN
        UPDATE traders SET coins = coins + worth - worth / 20, goods = goods - units WHERE id = taker;
        UPDATE traders SET goods = goods + units WHERE id = o.maker;
    ELSE
        UPDATE traders SET coins = coins - worth, goods = goods + units WHERE id = taker;
        UPDATE traders SET coins = coins + worth - worth / 20 WHERE id = o.maker;
    END IF;
    INSERT INTO fees VALUES (worth / 20);
END $$;

CREATE FUNCTION place(taker int, side int, cost int, wanted int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    o offers;
BEGIN
    PERFORM pg_advisory_xact_lock(1);
    FOR o IN SELECT * FROM offers WHERE shelf = 1 - side AND rank <= CASE side WHEN 0 THEN cost ELSE -cost END ORDER BY rank, turn LIMIT 8 LOOP
        PERFORM fill(taker, o, least(wanted, o.count));
        wanted := wanted - least(wanted, o.count);
        EXIT WHEN wanted = 0;
    END LOOP;
    IF wanted > 0 THEN
        PERFORM offer(taker, side, cost, wanted);
    END IF;
END $$;

CREATE FUNCTION buy_cheapest(taker int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    o offers;
BEGIN
    SELECT * INTO o FROM offers WHERE shelf = 2 ORDER BY rank, turn LIMIT 1 FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        PERFORM fill(taker, o, o.count);
    END IF;
END $$;

CREATE FUNCTION audit_exchange() RETURNS boolean LANGUAGE sql AS $$
    SELECT coins + bids + paid = start AND goods + offered = start
    FROM (SELECT count(*) * 1000000000 AS start, sum(coins) AS coins, sum(goods) AS goods FROM traders) AS wallets,
        (SELECT coalesce(sum((shelf = 0)::int * price * count), 0) AS bids, coalesce(sum((shelf > 0)::int * count), 0) AS offered FROM offers) AS escrow,
        (SELECT coalesce(sum(amount), 0) AS paid FROM fees) AS house
$$;

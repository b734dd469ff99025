// The marketplace: a few players who fight over a few items and listings, and a drop on one key.

package load

import (
	"fmt"

	. "lockstep/checker/history"
	. "lockstep/checker/model"
)

type market struct {
	players       int
	coins         int64 // few enough that buyers run short
	stock         int64 // small enough that it sells out near the world's end
	claimsPercent int
}

var (
	smallMarket = market{players: 4, coins: 40, stock: 40, claimsPercent: 6}
	dropMarket  = market{players: 30, coins: 150, stock: 1500, claimsPercent: 65}
)

const (
	traders  = 4 // the first players, who also act as the drop's bots
	items    = 4
	listings = 2
)

func playerName(world string, n int) string  { return fmt.Sprint(world, ".p", n) }
func listingName(world string, n int) string { return fmt.Sprint(world, ".l", n) }
func itemName(n int) string                  { return fmt.Sprint("item", n) }

func (m market) layout(world string) (rows []Row, audit Body) {
	rows = []Row{{Key: DropKey(world), Value: Drop{Left: m.stock, Price: 2}.String()}}
	audit.Keys = []string{DropKey(world)}
	for n := 0; n < m.players; n++ {
		rows = append(rows, Row{Key: CoinsKey(playerName(world, n)), Value: fmt.Sprint(m.coins)})
		audit.Prefixes = append(audit.Prefixes, "{"+playerName(world, n)+"}/")
	}
	for n := 0; n < items; n++ {
		rows = append(rows, Row{Key: ItemKey(playerName(world, n%traders), itemName(n)), Value: "sword"})
	}
	for n := 0; n < listings; n++ {
		audit.Keys = append(audit.Keys, ListingKey(listingName(world, n)))
	}
	return rows, audit
}

func call(procedure string, args []string, writes ...string) Request {
	return Request{Kind: Call, Body: Body{Procedure: "marketplace." + procedure, Args: args, Writes: writes}}
}

func (m market) step(c *client, w *world, _ int) {
	order := c.Perm(traders)
	ann, bob, cat := playerName(w.Name, order[0]), playerName(w.Name, order[1]), playerName(w.Name, order[2])
	anyone, nobody := playerName(w.Name, c.Intn(m.players)), playerName(w.Name, m.players)
	item, listing := itemName(c.Intn(items)), listingName(w.Name, c.Intn(listings))
	price := fmt.Sprint(1 + c.Intn(12))

	var request Request
	switch roll := c.Intn(100); {
	case c.chance(m.claimsPercent):
		buyer, edition := pick(c, ann, anyone, anyone), fmt.Sprint("copy", c.load.unique())
		request = call("claim", []string{buyer, w.Name, edition}, CoinsKey(buyer), ItemKey(buyer, edition), DropKey(w.Name))
	case roll < 25:
		request = call("trade", []string{ann, bob, item, price}, CoinsKey(ann), CoinsKey(bob), ItemKey(ann, item), ItemKey(bob, item))
		if c.chance(40) {
			request.Args = append(request.Args, cat, "1")
			declared := pick(c, &request.Writes, &request.Deposits, &request.Deposits)
			*declared = append(*declared, CoinsKey(cat))
		}
	case roll < 38:
		payee := pick(c, bob, bob, bob, nobody)
		request = call("transfer", []string{anyone, payee, price}, CoinsKey(anyone), CoinsKey(payee))
	case roll < 56:
		request = call("list", []string{ann, listing, item, price}, ItemKey(ann, item), ListingKey(listing))
	case roll < 62:
		request = call("cancel", []string{ann, listing}, ListingKey(listing))
		request.Discover = true
	case roll < 74:
		request = call("buy", []string{ann, listing, "10"})
		if c.chance(60) {
			request.Writes, request.Discover = []string{CoinsKey(ann), ListingKey(listing)}, true
		}
	case roll < 84:
		legs := []string{"coins", ann, bob, price, "item", bob, cat, item, "coins", cat, ann, "3"}
		request = call("swap", legs, CoinsKey(ann), CoinsKey(bob), CoinsKey(cat), ItemKey(bob, item), ItemKey(cat, item))
	case roll < 92:
		request = call("view", []string{ann, bob, cat, anyone, nobody})
		for _, player := range request.Args {
			request.Reads = append(request.Reads, CoinsKey(player))
		}
		c.read(w, "", request)
		return
	case roll < 97 || c.chance(m.claimsPercent):
		request = call("inventory", []string{anyone})
		request.ReadPrefixes = []string{ItemKey(anyone, "")}
		c.read(w, "", request)
		return
	default:
		c.read(w, Audit, w.audit)
		return
	}
	c.write(w, CoinsKey(request.Args[0]), request)
}

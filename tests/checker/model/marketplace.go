// The procedures of examples/marketplace/README.md, for well-formed arguments.

package model

import (
	"fmt"
	"strconv"
	"strings"
)

func CoinsKey(player string) string      { return "{" + player + "}/coins" }
func ItemKey(player, item string) string { return "{" + player + "}/i/" + item }
func DropKey(drop string) string         { return "{drop:" + drop + "}" }
func ListingKey(listing string) string   { return "{listing:" + listing + "}" }

// Amount is 0 for what is not a number.
func Amount(text string) int64 {
	amount, _ := strconv.ParseInt(text, 10, 64)
	return amount
}

// A Drop is the value of a drop's key.
type Drop struct{ Left, Sold, Price, Takings int64 }

// ParseDrop leaves 0 in what it cannot read.
func ParseDrop(value string) (drop Drop) {
	_, _ = fmt.Sscan(value, &drop.Left, &drop.Sold, &drop.Price, &drop.Takings)
	return drop
}

func (d Drop) String() string { return fmt.Sprint(d.Left, d.Sold, d.Price, d.Takings) }

// A Listing is the value of a listing's key.
type Listing struct {
	Seller, Item string
	Price        int64
	Data         string
}

// ParseListing is for items whose data is one word.
func ParseListing(value string) (listing Listing) {
	_, _ = fmt.Sscan(value, &listing.Seller, &listing.Item, &listing.Price, &listing.Data)
	return listing
}

func (t *transaction) marketplace(procedure string, args []string) {
	switch procedure {
	case "trade":
		t.pay(args[1], args[0], Amount(args[3]))
		t.give(args[0], args[1], args[2])
		if len(args) > 4 {
			t.charge(args[0], Amount(args[5]))
			t.deposit(CoinsKey(args[4]), Amount(args[5]))
		}
	case "transfer":
		t.pay(args[0], args[1], Amount(args[2]))
	case "claim":
		t.claim(args[0], args[1], args[2])
	case "list":
		t.require(!t.has(ListingKey(args[1])), "listing is open")
		data := t.take(args[0], args[2])
		t.put(ListingKey(args[1]), strings.Join([]string{args[0], args[2], args[3], data}, " "))
	case "cancel":
		if listing, open := t.close(args[1]); open {
			t.require(listing.Seller == args[0], "not the seller")
			t.receive(args[0], listing.Item, listing.Data)
			t.Result = listing.Item
		}
	case "buy":
		if listing, open := t.close(args[1]); open {
			t.require(listing.Price <= Amount(args[2]), "too dear")
			t.pay(args[0], listing.Seller, listing.Price)
			t.receive(args[0], listing.Item, listing.Data)
			t.Result = fmt.Sprintf("%s %s %d", listing.Seller, listing.Item, listing.Price)
		}
	case "swap":
		for leg := args; len(leg) > 0 && !t.aborted(); leg = leg[4:] {
			if leg[0] == "coins" {
				t.pay(leg[1], leg[2], Amount(leg[3]))
			} else {
				t.give(leg[1], leg[2], leg[3])
			}
		}
	case "view":
		var balances []string
		for _, player := range args {
			balance, known := t.get(CoinsKey(player))
			if !known {
				balance = "-"
			}
			balances = append(balances, balance)
		}
		t.Result = strings.Join(balances, " ")
	case "inventory":
		var items []string
		prefix := ItemKey(args[0], "")
		for _, row := range t.scan(nil, []string{prefix}) {
			items = append(items, strings.TrimPrefix(row.Key, prefix))
		}
		t.Result = strings.Join(items, " ")
	default:
		panic("no model of marketplace." + procedure)
	}
}

func (t *transaction) charge(player string, amount int64) {
	if t.require(t.has(CoinsKey(player)), "unknown player") {
		t.require(t.number(CoinsKey(player)) >= amount, "not enough coins")
		t.add(CoinsKey(player), -amount)
	}
}

func (t *transaction) pay(from, to string, amount int64) {
	t.require(from != to, "same player")
	t.require(t.has(CoinsKey(to)), "unknown player")
	t.charge(from, amount)
	t.add(CoinsKey(to), amount)
}

func (t *transaction) take(player, item string) string {
	data, owned := t.get(ItemKey(player, item))
	t.require(owned, "no such item")
	t.remove(ItemKey(player, item))
	return data
}

func (t *transaction) receive(player, item, data string) {
	t.require(t.has(CoinsKey(player)), "unknown player")
	t.require(!t.has(ItemKey(player, item)), "item exists")
	t.put(ItemKey(player, item), data)
}

func (t *transaction) give(from, to, item string) {
	t.require(from != to, "same player")
	t.receive(to, item, t.take(from, item))
}

func (t *transaction) close(name string) (Listing, bool) {
	value, open := t.get(ListingKey(name))
	t.remove(ListingKey(name))
	return ParseListing(value), t.require(open, "listing is not open")
}

func (t *transaction) claim(buyer, name, item string) {
	value, known := t.get(DropKey(name))
	if !t.require(known, "unknown drop") {
		return
	}
	drop := ParseDrop(value)
	t.require(drop.Left > 0, "sold out")
	t.charge(buyer, drop.Price)
	drop.Left, drop.Sold, drop.Takings = drop.Left-1, drop.Sold+1, drop.Takings+drop.Price
	t.put(DropKey(name), drop.String())
	t.receive(buyer, item, fmt.Sprint(name, "#", drop.Sold))
	t.Result = fmt.Sprint(drop.Sold)
}

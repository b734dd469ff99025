// The marketplace's invariants, on every read of a whole market. They do not rest on the model of
// the procedures, nor on positions.

package check

import (
	"fmt"
	"strings"

	. "lockstep/checker/history"
	"lockstep/checker/model"
)

// holdings is all that a market has at one moment.
type holdings struct {
	coins   int64
	debtors int
	drop    model.Drop
	owners  map[string]int // by item, counting a listing as an owner
	copies  map[string]int // by data
}

func count(rows []Row) holdings {
	h := holdings{owners: map[string]int{}, copies: map[string]int{}}
	for _, row := range rows {
		if _, item, ok := strings.Cut(row.Key, "}/i/"); ok {
			h.owners[item]++
			h.copies[row.Value]++
		} else if strings.HasPrefix(row.Key, "{listing:") {
			h.owners[model.ParseListing(row.Value).Item]++
		} else if strings.HasPrefix(row.Key, "{drop:") {
			h.drop = model.ParseDrop(row.Value)
			h.coins += h.drop.Takings
		} else if balance := model.Amount(row.Value); balance < 0 {
			h.debtors++
		} else {
			h.coins += balance
		}
	}
	return h
}

func (h holdings) flawSince(start holdings, drop string) string {
	switch {
	case h.debtors > 0:
		return "a balance is negative"
	case h.coins != start.coins:
		return fmt.Sprintf("%d coins have become %d", start.coins, h.coins)
	case h.drop.Left < 0 || h.drop.Left+h.drop.Sold != start.drop.Left:
		return fmt.Sprintf("a stock of %d has become %+v", start.drop.Left, h.drop)
	case int64(len(h.owners)-len(start.owners)) != h.drop.Sold:
		return fmt.Sprintf("%d items and %d sold have become %d", len(start.owners), h.drop.Sold, len(h.owners))
	}
	for item, owners := range h.owners {
		if owners != 1 {
			return fmt.Sprintf("%s has %d owners", item, owners)
		}
	}
	for number := int64(1); number <= h.drop.Sold; number++ {
		if copies := h.copies[fmt.Sprint(drop, "#", number)]; copies != 1 {
			return fmt.Sprintf("%d copies have the number %d", copies, number)
		}
	}
	return ""
}

func market(r *record, v *Verdict) {
	audits, claims := 0, 0
	for _, w := range r.worlds {
		if !w.Market {
			continue
		}
		setUp := w.last(SetUp)
		if setUp == nil {
			v.fail("market %s was never set up", w.Name)
			continue
		}
		var rows []Row
		for _, mutation := range setUp.Request.Mutations {
			rows = append(rows, Row{Key: mutation.Key, Value: *mutation.Put})
		}
		start, told := count(rows), map[string]int{}
		for _, t := range w.ran() {
			if t.Purpose == Audit && t.Request.ID != "" && t.outcome.Code() == "too_large" {
				continue // The replay holds this to the exact size of the market.
			}
			if t.Purpose == Audit || t.Purpose == Final {
				audits++
				if flaw := count(t.outcome.Rows).flawSince(start, w.Name); flaw != "" {
					v.fail("%s in %v", flaw, t)
				}
			} else if t.Request.Procedure == "marketplace.claim" && t.outcome.Status == Committed {
				told[t.outcome.Result]++
				claims++
			}
		}
		for number := 1; number <= len(told); number++ {
			if buyers := told[fmt.Sprint(number)]; buyers != 1 {
				v.fail("%d buyers were told that they have copy %d of %s", buyers, number, w.Name)
			}
		}
	}
	v.cover("%d audits and %d numbered copies", audits, claims)
}

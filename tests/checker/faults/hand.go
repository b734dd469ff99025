// The deck is longer than ids are remembered on a slow machine, so it is dealt in hands. Each hand
// gets a cluster and a history of its own.

package faults

import "math/rand"

// maxCards is a count and not a time, so that a seed means the same on every machine.
const maxCards = 30

// A finale leaves a node outside the proxy, so it comes last in its round and ends its hand.
var isFinale = map[string]bool{"power-cut-and-replace": true, "roll-back-and-replace": true, "return-and-replace": true}

// privileged needs root. It has a hand of its own, so that the other hands are the same for everyone.
const privileged = "roll-back-zone-other-user"

type card struct {
	name string
	seed int64
}

// A Hand is the faults that one cluster is dealt, in order.
type Hand struct {
	startSeed int64
	cards     []card
}

// NeedsRoot tells whether only root can deal this hand.
func (h Hand) NeedsRoot() bool { return len(h.cards) > 0 && h.cards[0].name == privileged }

// Shuffle deals each named fault once a round, into hands of about one size.
func Shuffle(seed int64, faults []string, rounds int) (hands []Hand) {
	var names, slow, contended []string
	for _, name := range faults {
		if stutters[name] != nil {
			slow = append(slow, name)
		} else if contentionFaults[name] != nil {
			contended = append(contended, name)
		} else if name != privileged {
			names = append(names, name)
		}
	}
	order := rand.New(rand.NewSource(seed))
	startSeed := order.Int63()
	var cards []card
	divide := func() {
		for left := (len(cards) + maxCards - 1) / maxCards; left > 0; left-- {
			size := len(cards) / left
			hands, cards = append(hands, Hand{startSeed, cards[:size:size]}), cards[size:]
		}
	}
	for round := 0; round < rounds; round++ {
		var finales []card
		for _, i := range order.Perm(len(names)) {
			if next := (card{names[i], order.Int63()}); isFinale[next.name] {
				finales = append(finales, next)
			} else {
				cards = append(cards, next)
			}
		}
		for i, last := range finales {
			share := len(cards) / (len(finales) - i)
			rest := cards[share:]
			cards = append(cards[:share:share], last)
			divide()
			cards = rest
		}
	}
	divide()
	for left := rounds * (len(faults) - len(names) - len(slow) - len(contended)); left > 0; left-- {
		cards = append(cards, card{privileged, order.Int63()})
	}
	divide()
	// The stutters and the faults of contended sets are drawn last, into hands of their own, so a seed
	// deals the other hands the same with them or without.
	for _, group := range [][]string{slow, contended} {
		for round := 0; round < rounds; round++ {
			for _, i := range order.Perm(len(group)) {
				cards = append(cards, card{group[i], order.Int63()})
			}
		}
	}
	divide()
	if len(hands) == 0 {
		return []Hand{{startSeed: startSeed}} // A run without faults still has something to check.
	}
	return hands
}

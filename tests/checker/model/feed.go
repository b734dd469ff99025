// What docs/feed.md says that the feed shows of a transaction.

package model

import (
	"encoding/json"
	"math/big"
	"sort"

	. "lockstep/checker/history"
)

// InFeed is nil if the feed leaves the transaction out. The state is the one before it.
func (e Effect) InFeed(state State, request Request, position Position) *FeedTransaction {
	if len(e.Aborts) > 0 || len(e.writes) == 0 && request.Kind != Update || request.Kind.ChangesModule() {
		return nil
	}
	shown := &FeedTransaction{Position: position, TimeMs: request.NowMs, Timer: request.Procedure == Auctions+".close",
		ID: request.ID, Procedure: request.Procedure, Args: request.Args}
	if request.Kind == Call {
		shown.Result = e.Result
	}
	for key, after := range e.writes {
		write := FeedWrite{Key: key, After: after}
		if amount := e.blindDeposit(request, key); amount != nil {
			write = FeedWrite{Key: key, Deposit: json.Number(amount.String())}
		} else if before, exists := state[key]; exists {
			write.Before = &before
		}
		shown.Writes = append(shown.Writes, write)
	}
	sort.Slice(shown.Writes, func(i, j int) bool { return shown.Writes[i].Key < shown.Writes[j].Key })
	return shown
}

// blindDeposit is the sum of the deposits into a written key, or nil if the transaction could see its value.
func (e Effect) blindDeposit(request Request, key string) *big.Int {
	for _, seen := range append(append([]string{}, e.seen...), request.Writes...) {
		if seen == key {
			return nil
		}
	}
	sum := new(big.Int)
	for _, deposit := range e.deposits {
		if deposit.Key == key {
			sum.Add(sum, big.NewInt(*deposit.Deposit))
		}
	}
	return sum
}

package faults

import (
	"reflect"
	"testing"
)

func TestHandsHoldTheWholeDeck(t *testing.T) {
	for rounds := 1; rounds <= 3; rounds++ {
		dealt := map[string]int{}
		for _, hand := range Shuffle(int64(rounds), Names(), rounds) {
			if size := len(hand.cards); size > maxCards || size < maxCards/2 && !hand.NeedsRoot() && stutters[hand.cards[0].name] == nil {
				t.Errorf("a hand of %d", size)
			}
			for i, card := range hand.cards {
				dealt[card.name]++
				if isFinale[card.name] && i != len(hand.cards)-1 {
					t.Errorf("%s follows %s", hand.cards[i+1].name, card.name)
				}
			}
		}
		for name := range deck {
			if dealt[name] != rounds {
				t.Errorf("%s is dealt %d times in %d rounds", name, dealt[name], rounds)
			}
		}
	}
}

func TestAFewFaultsShareOneCluster(t *testing.T) {
	if hands := Shuffle(1, []string{"kill-all", "storm"}, 5); len(hands) != 1 || len(hands[0].cards) != 10 {
		t.Errorf("dealt %v", hands)
	}
}

func TestTheLastFaultsLeaveTheOtherHandsAlone(t *testing.T) {
	var others []string
	for _, name := range Names() {
		if stutters[name] == nil && contentionFaults[name] == nil {
			others = append(others, name)
		}
	}
	with, without := Shuffle(1, Names(), 2), Shuffle(1, others, 2)
	if !reflect.DeepEqual(with[:len(with)-1], without) {
		t.Errorf("dealt %v, and without the last faults %v", with, without)
	}
}

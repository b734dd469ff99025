// The rows that the administrator loads before the run, and their keys.
//
// Checkout's players are the tags p0000000, p0000001 and so on. Each partition also has one tag for
// the attacker. Attacks write only under those tags and to the attacker's own wallets.

package main

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand"
	"strconv"
	"strings"
)

const (
	playersPerPartition = 200_000
	startingCoins       = 1_000_000

	maxValueBytes = 256 << 10
	maxDeclared   = 4096
	chunkRows     = 31     // the most rows of the largest size that one transaction may read or write
	deepRows      = 16_000 // with keys of deepKeyBytes, just within both limits on a read
	deepKeyBytes  = 480
	chainLinks    = 64
	wallets       = 4000
)

// A dataset says what is loaded.
type dataset struct {
	Partitions int
	ColdChunks int // in each partition, of nearly 8 MiB each
}

// partitionOf places a tag as docs/api.md says. It has only xxh3's case for 4 to 8 bytes.
func (d dataset) partitionOf(tag string) int {
	if len(tag) < 4 || len(tag) > 8 {
		panic("a tag must have 4 to 8 bytes: " + tag)
	}
	const secret, prime = 0x1cad21f72c81017c ^ 0xdb979083e96dd4de, 0x9fb21c651e98df25
	first, last := binary.LittleEndian.Uint32([]byte(tag)), binary.LittleEndian.Uint32([]byte(tag[len(tag)-4:]))
	h := (uint64(first)<<32 | uint64(last)) ^ secret
	h = (h ^ bits.RotateLeft64(h, 49) ^ bits.RotateLeft64(h, 24)) * prime
	h = (h ^ (h>>35 + uint64(len(tag)))) * prime
	return int((h^h>>28)%16384) % d.Partitions
}

func (d dataset) players() int { return d.Partitions * playersPerPartition }

func playerName(player int) string     { return fmt.Sprintf("p%07d", player) }
func walletName(wallet int) string     { return fmt.Sprintf("w%04d", wallet) }
func itemName(item int) string         { return strconv.Itoa(item) }
func coinsKey(name string) string      { return "{" + name + "}/coins" }
func itemKey(name, item string) string { return "{" + name + "}/i/" + item }

// own gives a key under the attacker's tag in a partition. Partitions wrap around.
func (d dataset) own(partition int, rest string) string {
	for n := 0; ; n++ {
		if tag := "evil" + strconv.Itoa(n); d.partitionOf(tag) == partition%d.Partitions {
			return "{" + tag + "}/" + rest
		}
	}
}

// shortTags gives tags of a partition that hold no rows.
func (d dataset) shortTags(partition, count int) (keys []string) {
	for n := 0; len(keys) < count; n++ {
		if tag := fmt.Sprintf("t%06d", n); d.partitionOf(tag) == partition%d.Partitions {
			keys = append(keys, "{"+tag+"}")
		}
	}
	return keys
}

func (d dataset) coldChunk(partition, chunk int) string {
	return d.own(partition, fmt.Sprintf("cold/%d/", chunk%d.ColdChunks))
}

// deepPrefix is shared by deepRows keys, so each of its own prefixes covers them all.
func (d dataset) deepPrefix(partition int) string {
	return d.own(partition, strings.Repeat("d", deepKeyBytes))
}

// chainLink is a row whose value is the key of the next link, in the next partition.
func (d dataset) chainLink(link int) string { return d.own(link, "chain/"+strconv.Itoa(link)) }

func randomBytes(random *rand.Rand, length int) []byte {
	b := make([]byte, length)
	random.Read(b)
	return b
}

// load writes every row, one transaction at a time.
func (d dataset) load(c *cluster, random *rand.Rand) (err error) {
	var batch []map[string]any
	flush := func() {
		if err == nil && len(batch) > 0 {
			_, err = c.insist("/v1/update", map[string]any{"mutations": batch})
		}
		batch = nil
	}
	put := func(key string, value any) {
		if batch = append(batch, map[string]any{"key": key, "put": value}); len(batch) == maxDeclared {
			flush()
		}
	}
	for partition := 0; partition < d.Partitions; partition++ {
		for chunk := 0; chunk < d.ColdChunks && err == nil; chunk++ {
			for row := 0; row < chunkRows; row++ {
				put(d.coldChunk(partition, chunk)+strconv.Itoa(row), map[string][]byte{"base64": randomBytes(random, maxValueBytes)})
			}
			flush()
		}
		for row, prefix := 0, d.deepPrefix(partition); row < deepRows; row++ {
			put(prefix+strconv.Itoa(row), "x")
		}
		for player := 0; player < d.players(); player++ {
			if name := playerName(player); d.partitionOf(name) == partition {
				put(coinsKey(name), startingCoins)
				put(itemKey(name, itemName(player)), "sword")
			}
		}
		flush()
	}
	for link := 0; link < chainLinks; link++ {
		put(d.chainLink(link), d.chainLink(link+1))
	}
	for wallet := 0; wallet < wallets; wallet++ {
		put(coinsKey(walletName(wallet)), startingCoins)
	}
	flush()
	return err
}

// Making request ids, and keeping the log time with which they are dated.
//
// The time comes from answers and from the statuses that the client polls anyway, so no write waits
// for it. A time is as old as the question that brought it, since an answer can lie unread. Without a
// recent time the client makes an undated id, which is just as safe but leaves a receipt.

package lockstep

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"sync"
	"time"
)

const (
	maxIDBytes       = 256
	datedSuffixBytes = 46
	// A new id has at least three quarters of its window left, and has lost a minute at most.
	maxTimeAge    = time.Minute
	windowDivisor = 4
)

type recentTime struct {
	maxAge time.Duration

	mu        sync.Mutex
	logTimeMs uint64
	asked     time.Time
}

func newRecentTime(requestTTLSeconds uint32) *recentTime {
	window := time.Duration(requestTTLSeconds) * time.Second
	return &recentTime{maxAge: clamp(window/windowDivisor, 0, maxTimeAge)}
}

// hear believes the answer to the latest question even if its time is earlier, since the cluster may
// have been rebuilt. 0 is no time.
func (t *recentTime) hear(logTimeMs uint64, asked time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if logTimeMs > 0 && !asked.Before(t.asked) {
		t.logTimeMs, t.asked = logTimeMs, asked
	} else if logTimeMs > t.logTimeMs {
		t.logTimeMs = logTimeMs
	}
}

// get gives 0 if the time is too old by either clock. The monotonic one stands still while a machine
// is suspended.
func (t *recentTime) get() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now := time.Now(); now.Sub(t.asked) < t.maxAge && now.Round(0).Sub(t.asked) < t.maxAge {
		return t.logTimeMs
	}
	return 0
}

// NewID returns a fresh id in the partition of key, to store with an order before it is sent. It is
// dated, so send it soon: after request_ttl_s it can no longer run, and is refused as expired if it
// never did. A client that has no recent time gives an undated id instead.
func (c *Client) NewID(key string) string {
	return string(freshID([]byte(key), c.routes.time.get()))
}

// NewID returns a fresh, undated id in the partition of key. It never expires, and leaves a receipt
// on disk for ever. [Client.NewID] gives one that does not.
func NewID(key string) string {
	return string(freshID([]byte(key), 0))
}

// freshID gives an undated id if dateMs is 0.
func freshID(key []byte, dateMs uint64) (id []byte) {
	var random [12]byte
	if _, err := rand.Read(random[:]); err != nil {
		panic(err)
	}
	if tag := tagOf(key); len(tag) > 0 && len(tag)+2+datedSuffixBytes <= maxIDBytes {
		id = fmt.Appendf(id, "{%s}", tag)
	}
	if dateMs == 0 {
		return append(id, base64.RawURLEncoding.EncodeToString(random[:])...)
	}
	id = fmt.Appendf(id, "@t%012x%x", dateMs, random)
	return fmt.Appendf(id, "%08x", crc32.ChecksumIEEE(id))
}

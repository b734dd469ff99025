// The reader of the change feed. It follows docs/feed.md: ask any sequencer, with the last page's cursor.

package load

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	. "lockstep/checker/history"
)

// feedTimeout is well past the second for which a call waits if there is nothing new.
const feedTimeout = 5 * time.Second

// A feedReader is used by one goroutine at a time.
type feedReader struct {
	*client
	cursor string
	next   Position
	// Whether it has had an answer after which no reader may go on.
	failed bool
}

// readPage records the next page. If the error is nil, it has done that or recorded an incident.
func (f *feedReader) readPage() error {
	if f.failed {
		return nil
	}
	l := f.load
	node := l.sequencers[f.sequencer]
	path := "/v1/changes?from=" + url.QueryEscape(f.cursor)
	status, text, err := exchange(http.MethodGet, node.Address, path, nil, feedTimeout, func(http.Header) {})
	if err == nil && (status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests) {
		err = fmt.Errorf("%s: %d %s", node.Name, status, text)
	}
	if err != nil || f.chance(20) {
		f.move()
	}
	if err != nil {
		return err
	}
	page := FeedPage{Node: node.Name, ReadNs: l.recorder.NowNs()}
	page.StartedAtMs = time.Now().Add(-time.Duration(page.ReadNs)).UnixMilli()
	if status == http.StatusOK && json.Unmarshal(text, &page) == nil {
		if _, err := fmt.Sscanf(page.Cursor, "%d.%d@", &page.Next.Epoch, &page.Next.Index); err == nil {
			f.cursor, f.next, page.Transactions = page.Cursor, page.Next, l.own(page.Transactions)
			l.recorder.Record(Event{FeedPage: &page})
			return nil
		}
	}
	f.failed = true
	l.recorder.Incident("%s answered the feed's reader at %q with %d %.600s", node.Name, f.cursor, status, text)
	return nil
}

// own leaves out the transactions of other loads, and the filler of large values.
func (l *Load) own(transactions []FeedTransaction) (kept []FeedTransaction) {
	for _, t := range transactions {
		isOwn := strings.Contains(t.ID, l.name) || t.ID == "" && len(t.Writes) == 0
		for _, write := range t.Writes {
			isOwn = isOwn || strings.Contains(write.Key, l.name)
			unpadValue(write.Before)
			unpadValue(write.After)
		}
		if isOwn {
			kept = append(kept, t)
		}
	}
	return kept
}

// readThrough reads until the reader has passed an epoch.
func (f *feedReader) readThrough(epoch uint64) error {
	return Await(func() error {
		if err := f.readPage(); err != nil || f.failed || f.next.Epoch > epoch {
			return err
		}
		return fmt.Errorf("it is at %v, and clients have seen epoch %d", f.next, epoch)
	})
}

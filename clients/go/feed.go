// Reading the change feed.

package lockstep

import (
	"context"
	"math/big"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	// A sequencer itself waits for a second if there is nothing new, and longer for a silent partition.
	feedPageTimeout    = 8 * time.Second
	feedPageTimeoutMax = 10 * time.Minute
	feedRetryPause     = 50 * time.Millisecond
)

var feedRefusals = map[codes.Code]string{
	codes.OutOfRange:         "changes_gone",
	codes.FailedPrecondition: "history_changed",
	codes.InvalidArgument:    "invalid",
	codes.PermissionDenied:   "forbidden",
	codes.Unauthenticated:    "unauthenticated",
}

// A FeedFilter lets through the transactions that pass each part that is set. They come whole.
type FeedFilter struct {
	// Prefixes: it wrote a key that begins with one of these.
	Prefixes []string
	// Procedures: it called one of these, each MODULE.PROCEDURE or MODULE.*.
	Procedures []string
	// Each transaction belongs to one of Shares readers, which are numbered from 0.
	Share, Shares uint32
}

// A Feed gives each committed transaction once and in order. One goroutine may use it at a time.
type Feed struct {
	routes  *routes
	route   *route
	failed  *route
	request *pb.FeedRequest
	// Four times what the last page took. A slow link must also carry the rest of a page that was given up.
	timeout time.Duration
}

// A FeedPage is the next part of the feed.
type FeedPage struct {
	Transactions []FeedTransaction
	// Cursor is where the next page begins. Store it with what you made of this one.
	Cursor string
}

// A FeedTransaction is a committed transaction.
type FeedTransaction struct {
	Position Position
	// ID is empty if its caller gave none.
	ID   string
	Time time.Time
	// Procedure is MODULE.PROCEDURE. It and the next three are empty for an update.
	Procedure     string
	ModuleVersion uint32
	Args          []string
	Result        []byte
	Writes        []FeedWrite
	// Timer says whether a timer made the call.
	Timer bool
}

// A FeedWrite has either a Deposit, or values that are nil where the key does not exist.
type FeedWrite struct {
	Key           string
	Before, After []byte
	Deposit       *big.Int
}

// Feed follows the changes from a page's cursor, or from a position written EPOCH.INDEX. If cursor is
// empty, the feed begins with the first call of [Feed.Next], which then gives only a cursor.
func (c *Client) Feed(cursor string, filter FeedFilter) *Feed {
	wanted := &pb.FeedFilter{Share: filter.Share, Shares: filter.Shares}
	wanted.Procedures = append(wanted.Procedures, filter.Procedures...)
	for _, prefix := range filter.Prefixes {
		wanted.Prefixes = append(wanted.Prefixes, []byte(prefix))
	}
	return &Feed{routes: c.routes, timeout: feedPageTimeout, request: &pb.FeedRequest{Cursor: cursor, Filter: wanted}}
}

// Next gives the next page, which is empty if nothing has happened for a second. It waits out
// failures until ctx ends, and then returns the error of ctx. It is refused as changes_gone or
// history_changed if the feed cannot go on from the cursor. After any error, the feed stays where it was.
func (f *Feed) Next(ctx context.Context) (*FeedPage, error) {
	for {
		if f.routes.open.Err() != nil {
			return nil, failure(verdict(pb.Status_STATUS_REFUSED, "closed", "the client has been closed", false), nil)
		}
		if f.route = f.routes.forFeed(f.route, f.failed); f.route != nil {
			page, err := f.read(ctx)
			if err == nil {
				return page, nil
			}
			if code, isFinal := feedRefusals[status.Code(err)]; isFinal {
				return nil, failure(verdict(pb.Status_STATUS_REFUSED, code, status.Convert(err).Message(), false), nil)
			}
		}
		if refusal := f.routes.refusalOfHistory(); refusal != nil && f.routes.isLost() {
			return nil, failure(refusal, nil)
		}
		// A caller whose contexts are short must leave a hung sequencer too.
		f.failed, f.route = f.route, nil
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(feedRetryPause):
		}
	}
}

func (f *Feed) read(ctx context.Context) (*FeedPage, error) {
	call, checked := f.routes.marked(f.routes.named(ctx, f.route.node.Name))
	attempt, cancel := context.WithTimeout(call, f.timeout)
	defer cancel()
	asked := time.Now()
	page, err := pb.NewFeedClient(f.route.conn).ReadFeed(attempt, f.request)
	if err == nil || status.Code(err) == codes.DeadlineExceeded {
		f.timeout = clamp(4*time.Since(asked), feedPageTimeout, feedPageTimeoutMax)
	}
	if err != nil {
		return nil, err
	}
	f.routes.hearMark(page.History, checked)
	if count := len(page.Transactions); count > 0 {
		f.routes.replicas.see(page.Transactions[count-1].Position)
	}
	f.request.Cursor = page.Cursor
	return feedPage(page), nil
}

// forFeed keeps the current route while that is usable. Otherwise it picks a usable one at random,
// and if possible one that serves and has not just failed.
func (rs *routes) forFeed(current, failed *route) (chosen *route) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if current != nil && current.isUsable() {
		return current
	}
	for _, r := range rs.all {
		if !r.isUsable() {
			continue
		}
		if chosen = r; r != failed && !r.behind {
			break
		}
	}
	return chosen
}

func feedPage(page *pb.FeedPage) *FeedPage {
	result := &FeedPage{make([]FeedTransaction, len(page.Transactions)), page.Cursor}
	for i, it := range page.Transactions {
		transaction := FeedTransaction{
			Position: position(it.Position), ID: string(it.Id), Time: time.UnixMilli(int64(it.TimeMs)),
			Procedure: it.Procedure, ModuleVersion: it.ModuleVersion, Result: it.Result, Timer: it.Timer,
		}
		for _, arg := range it.Args {
			transaction.Args = append(transaction.Args, string(arg))
		}
		for _, row := range it.Writes {
			write := FeedWrite{Key: string(row.Key), Before: row.Before, After: row.After}
			if row.Deposit != nil {
				write.Deposit, _ = new(big.Int).SetString(*row.Deposit, 10)
			}
			transaction.Writes = append(transaction.Writes, write)
		}
		result.Transactions[i] = transaction
	}
	return result
}
